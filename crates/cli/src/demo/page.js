// Draws the demo's state, which it asks for five times a second.

const STRIPES = 22;
const MAP_WIDTH = 12;
const GLYPHS = { timber: "▲", ore: "■", crystal: "◆" };

const $ = (selector, within = document) => within.querySelector(selector);
const count = (number) => number.toLocaleString("en");
const peerColour = (index) => `oklch(0.76 0.12 ${(index * 137.5 + 250) % 360})`;
const hashColour = (hash) => `oklch(0.7 0.12 ${(parseInt(hash.slice(0, 4), 16) / 65536) * 360})`;
const hex = (id) => id.map?.((byte) => byte.toString(16).padStart(2, "0")).join("") ?? id;
const lastDay = (peer) => peer.days.at(-1)?.day ?? 0;
const stateOf = (peer) =>
  !peer.pid ? "dead" : peer.paused ? "paused" : (peer.report?.state ?? "joining");

/** The peer whose copy of the world is on the map, once someone has picked one. */
let picked;

function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

async function post(path) {
  const response = await fetch(path, { method: "POST" });
  $("#notice").textContent = await response.text();
}

function drawVerdict(tone, headline, detail) {
  $("#verdict").className = tone;
  if ($("#verdict strong").textContent !== headline) $("#verdict strong").textContent = headline;
  $("#verdict span").textContent = detail;
}

function judge({ peers, referee }) {
  const live = peers.filter((peer) => stateOf(peer) === "live").length;
  const detail = `${count(referee.compared)} hashes compared, ${count(referee.differed)} differed`;
  if (referee.differed > 0) drawVerdict("split", "The world has split", detail);
  else if (live === 0) drawVerdict("holding", "One world, waiting for peers", detail);
  else drawVerdict("one", `One world, ${live} of ${peers.length} peers live`, detail);
}

function newRow(peer, index) {
  const row = $("#peer").content.firstElementChild.cloneNode(true);
  row.style.setProperty("--peer", peerColour(index));
  Object.assign($(".name", row), { textContent: peer.name, onclick: () => (picked = index) });
  $(".stripes div", row).append(...Array.from({ length: STRIPES }, () => element("i")));
  return $("#peers").appendChild(row);
}

function drawPeer(peer, index, today, shown) {
  const row = $("#peers").children[index] ?? newRow(peer, index);
  const state = stateOf(peer);
  $(".name", row).ariaPressed = peer === shown;
  const label = { className: `state ${state}`, textContent: state.replace("_", " ") };
  const pill = Object.assign($(".state", row), label, { title: peer.report?.reason ?? "" });
  pill.dataset.note = peer.cut ? "cut off" : peer.pid ? (peer.report?.note ?? "") : "kill -9";
  $(".number", row).textContent = count(peer.report?.position ?? 0);

  row.querySelectorAll("i").forEach((stripe, column) => {
    const day = peer.days.find(({ day }) => day === today - STRIPES + 1 + column);
    stripe.style.background = day ? hashColour(day.hash) : "";
    stripe.className = day?.agrees === false ? "differs" : "";
    stripe.title = day ? `Day ${day.day}: ${day.hash}` : "";
  });
  const latest = peer.days.findLast(({ day }) => day <= today);
  $("code", row).textContent = latest?.hash.slice(0, 8) ?? "········";
  $("code", row).className =
    latest?.agrees === false ? "differs" : latest?.day === today ? "" : "old";

  const orders = [
    peer.pid ? ["kill", "Kill"] : ["restart", "Restart", "undo"],
    peer.paused ? ["resume", "Resume", "undo"] : ["pause", "Pause"],
    peer.cut ? ["reconnect", "Reconnect", "undo"] : ["cut", "Cut off"],
  ];
  orders.forEach(([order, textContent, className = ""], column) => {
    const button = $(".orders", row).children[column];
    if (button.textContent !== textContent) Object.assign(button, { textContent, className });
    button.disabled = order === "pause" && !peer.pid;
    button.onclick = () => post(`peers/${index}/${order}`);
  });
}

function layOutMap(islands) {
  const corners = "0,-20.5 17.8,-10.2 17.8,10.2 0,20.5 -17.8,10.2 -17.8,-10.2";
  const tiles = islands.map((_, index) => {
    const row = Math.floor(index / MAP_WIDTH);
    const [x, y] = [20 + (index % MAP_WIDTH) * 40 + (row % 2) * 20, 22 + row * 33.8];
    return `<g transform="translate(${x} ${y})"><polygon points="${corners}"/><text y="4.5"/></g>`;
  });
  $("#map").innerHTML = tiles.join("");
}

function describe(action, name) {
  if (!action) return "sends something that is not a move";
  return {
    claim: () => `claims island ${action.island}`,
    offer: () => `offers ${action.good} at ${action.price}`,
    buy: () => `buys ${action.amount} ${action.good} from ${name(action.seller)}`,
    auction: () => `auctions island ${action.island}`,
    bid: () => `bids ${action.coins} for island ${action.island}`,
  }[action.do]();
}

function drawWorld(peers, { name: viewer, report }) {
  const indexOf = (id) => peers.findIndex((peer) => peer.report && hex(peer.report.id) === hex(id));
  const name = (id) => peers[indexOf(id)]?.name ?? "a stranger";
  $("#viewer").textContent = `as ${viewer} sees it`;
  $("#day").textContent = `Day ${count(report.day)}`;

  if (!$("#map").firstChild) layOutMap(report.islands);
  report.islands.forEach(({ good, owner, auction }, index) => {
    const tile = $("#map").children[index];
    tile.setAttribute("class", auction ? "auction" : owner ? "" : "free");
    tile.style.setProperty("--peer", owner ? peerColour(indexOf(owner)) : "");
    tile.lastChild.textContent = auction?.coins ?? GLYPHS[good];
  });

  const { trades, auctions, claims } = report.tally;
  const tally = { Trades: trades, Auctions: auctions, Claims: claims, "Lost races": report.rejected };
  const figure = ([label, value]) =>
    element("div", {}, element("dt", {}, label), element("dd", {}, count(value)));
  $("#tally").replaceChildren(...Object.entries(tally).map(figure));

  const line = ({ position, player, action, rejected }) => {
    const who = element("b", { style: `--peer: ${peerColour(indexOf(player))}` }, name(player));
    const text = ` ${describe(action, name)}${rejected ? ", too late" : ""}`;
    return element(
      "li",
      { className: rejected ? "rejected" : "" },
      element("span", {}, count(position)),
      who,
      text,
    );
  };
  $("#moves").replaceChildren(...report.moves.map(line));
}

function draw(state) {
  const { peers } = state;
  // Reports come at different moments, so show the last day that all who keep up have ended.
  const newest = Math.max(...peers.map(lastDay));
  const keepsUp = (peer) =>
    stateOf(peer) === "live" && !peer.cut && newest - lastDay(peer) < STRIPES;
  const today = Math.min(newest, ...peers.filter(keepsUp).map(lastDay));
  const shown = peers[picked] ?? peers.find(keepsUp) ?? peers[0];
  judge(state);
  peers.forEach((peer, index) => drawPeer(peer, index, today, shown));
  if (shown.report) drawWorld(peers, shown);
}

$("#add").onclick = () => post("peers");
for (;;) {
  const state = await fetch("state")
    .then((response) => response.json())
    .catch(() => undefined);
  if (state) draw(state);
  else drawVerdict("", "The demo has stopped", "Run murmuration demo to start another.");
  await new Promise((resolve) => setTimeout(resolve, state ? 200 : 2000));
}
