// An auction house that is a pure function of one topic, so every tab agrees on who has won.

const TOPIC = "auction";
const LOTS = ["a brass astrolabe", "a cloud anchor", "a storm in a jar", "a map of the low winds", "a roc's feather"];
const COINS = 1000;
const STEP = 10;
/** A lot is sold once nobody has bid for this much of the world's time. */
const CLOSING_MS = 8000;

const $ = (id) => document.getElementById(id);
const house = { lot: 0, best: null, spent: new Map() };
const purse = (player) => COINS - (house.spent.get(player) ?? 0);
const price = () => (house.best?.coins ?? 0) + STEP;
const lotName = () => LOTS[house.lot % LOTS.length];
let client;
const name = (player) => player.slice(0, 6) + (player === client.id ? " (you)" : "");

function log(text) {
  $("log").prepend(Object.assign(document.createElement("li"), { textContent: text }));
  $("log").children[12]?.remove();
}

/** Any player can publish any bytes. */
function readBid(payload) {
  const [, lot, coins] = /^bid (\d{1,9}) (\d{1,9})$/.exec(new TextDecoder().decode(payload)) ?? [];
  return lot && { lot: Number(lot), coins: Number(coins) };
}

function apply(item) {
  if (house.best && item.time_ms >= house.best.closes) {
    const { player, coins } = house.best;
    house.spent.set(player, COINS - purse(player) + coins);
    log(`Sold: ${lotName()} to ${name(player)} for ${coins}.`);
    [house.lot, house.best] = [house.lot + 1, null];
  }
  const bid = item.type === "event" && readBid(item.payload);
  if (!bid) return;
  const holds = bid.lot === house.lot && bid.coins >= price() && bid.coins <= purse(item.broadcaster);
  if (holds) house.best = { player: item.broadcaster, coins: bid.coins, closes: item.time_ms + CLOSING_MS };
  log(`Position ${item.position}: ${name(item.broadcaster)} bids ${bid.coins}${holds ? "" : ", too late"}.`);
}

function draw() {
  const { state, reason, gateway, time_ms } = client.status();
  $("lot").textContent = `Lot ${house.lot + 1}: ${lotName()}`;
  $("left").textContent = house.best ? `closes in ${Math.ceil((house.best.closes - time_ms) / 1000)} s` : "";
  $("best").textContent = house.best ? `${name(house.best.player)} leads with ${house.best.coins}.` : "No bids yet.";
  $("purse").textContent = `You have ${purse(client.id)} coins.`;
  $("bid").textContent = `Bid ${price()}`;
  $("bid").disabled = state !== "live" || price() > purse(client.id);
  $("status").textContent = state === "live" ? `Served by the peer at ${gateway}.` : `Waiting: ${reason}.`;
}

async function play() {
  const { Client } = await import("./client/index.js").catch(() => {
    throw new Error("The browser package is not built. Run `npm ci` in bindings/browser, and reload this page.");
  });
  const { peers } = await (await fetch("state")).json();
  const link = peers.find((it) => it.pid && !it.paused && it.report?.link)?.report.link;
  if (!link) throw new Error("No peer is running. Restart one, and reload this page.");
  client = await Client.join(link, { topics: [TOPIC], start: 0, storage: sessionStorage });
  $("bid").onclick = () => client.publish(`bid ${house.lot} ${price()}`, { topic: TOPIC }).catch(complain);
  setInterval(draw, 500);
  for await (const item of client) {
    if (item.type === "gap") throw new Error("The peers have dropped the first bids. Start the demo again.");
    apply(item);
    draw();
  }
}

function complain(error) {
  $("notice").textContent = error.message;
}

play().catch(complain);
