// Polls the peer's API once a second and draws the answer. Text from the peer is never parsed as HTML.

const $ = (id) => document.getElementById(id);
const STATES = { joining: "Joining", catching_up: "Catching up", live: "Live", holding: "Holding", diverged: "Diverged", stopped: "Stopped", unreachable: "Unreachable" };
const SVG_TAGS = ["svg", "path", "line", "text"];

function element(tag, attributes, ...children) {
  const node = SVG_TAGS.includes(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** Leaves an unchanged text alone, so that it stays selected and is not read out again. */
function write(id, text) {
  if ($(id).textContent !== text) $(id).textContent = text;
}

const whole = (number) => number.toLocaleString("en");
const rounded = (number) => number.toLocaleString("en", number < 100 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });

function size(bytes) {
  const power = Math.min(3, Math.floor(Math.log2(bytes || 1) / 10));
  return `${rounded(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB"][power]}`;
}

function duration(seconds) {
  const [unit, length] = [["d", 86400], ["h", 3600], ["min", 60]].find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.floor(seconds / length)} ${unit}`;
}

/** One step for each pair of neighbouring samples, placed in seconds before the last. */
function toSteps(samples) {
  return samples.slice(1).map((now, index) => {
    const rise = (field) => now[field] - samples[index][field];
    const seconds = rise("uptime_ms") / 1000;
    const ago = (samples.at(-1).uptime_ms - now.uptime_ms) / 1000;
    return { ...now, ago, seconds, rise, rate: (field) => rise(field) / seconds };
  });
}

/** Each series is a name and a function from a step to its value, or to null where it has none. */
function plot(id, title, unit, steps, span, series, whenEmpty) {
  const [left, top, bottom, right] = [44, 8, 130, $(id).clientWidth - 38];
  const columns = series.map(([, value]) => steps.map(value));
  const peak = Math.max(0, ...columns.flat()) || 1;
  const decade = 10 ** Math.floor(Math.log10(peak));
  const ceiling = decade * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * decade >= peak);
  const x = (ago) => right - (ago / span) * (right - left);
  const y = (value) => bottom - (value / ceiling) * (bottom - top);
  const label = (x, y, anchor, text) => element("text", { x, y, "text-anchor": anchor }, text);

  const svg = element("svg", { viewBox: `0 0 ${right} 150`, role: "img", "aria-label": title });
  const empty = columns.flat().every((value) => value === null);
  for (const level of [0, ceiling / 2, ceiling]) {
    svg.append(element("line", { x1: left, x2: right, y1: y(level), y2: y(level) }));
    if (!empty) svg.append(label(left - 8, y(level) + 4, "end", rounded(level)));
  }
  svg.append(label(left, 147, "start", `${duration(span)} ago`), label(right, 147, "end", "now"));
  if (empty) svg.append(label((left + right) / 2, 58, "middle", whenEmpty));

  const caption = element("figcaption", {}, element("b", {}, title));
  columns.forEach((values, index) => {
    const style = `--colour: var(--${["first", "second"][index]})`;
    for (const run of runs(values.map((value, at) => (value === null ? null : [x(steps[at].ago), y(value)])))) {
      const curve = `M${run[0]} L${run.join(" ")}`;
      if (index === 0) svg.append(element("path", { class: "area", style, d: `${curve} V${bottom} H${run[0][0]} Z` }));
      svg.append(element("path", { class: run.length > 1 ? "curve" : "curve dot", style, d: curve }));
    }
    const last = values.at(-1) ?? null;
    caption.append(element("span", { style }, `${series[index][0]} ${last === null ? "–" : `${rounded(last)} ${unit}`}`));
  });
  $(id).replaceChildren(caption, svg);
}

/** The stretches of points between nulls. */
function runs(points) {
  const runs = [[]];
  for (const point of points) point ? runs.at(-1).push(point) : runs.push([]);
  return runs.filter((run) => run.length > 0);
}

function drawHistory(samples) {
  const all = toSteps(samples);
  const span = [30, 60, 120, 300].find((span) => span >= (all[0]?.ago ?? 0)) ?? 300;
  const steps = all.filter((step) => step.ago <= span);
  const ifAccepted = (value) => (step) => (step.rise("accepted") > 0 ? value(step) : null);
  plot("delivered", "Deliveries", "events/s", steps, span, [["", (step) => step.rate("position")]], "Just started");
  plot("latency", "From publish to accepted", "ms", steps, span, [
    ["mean", ifAccepted((step) => step.rise("accepted_total_ms") / step.rise("accepted"))],
    ["slowest", ifAccepted((step) => step.accepted_slowest_ms)],
  ], "Nothing was published through this API");
  plot("bandwidth", "Bandwidth", "kbit/s", steps, span, [
    ["up", (step) => step.rate("bytes_sent") / 125],
    ["down", (step) => step.rate("bytes_received") / 125],
  ], "Just started");
  plot("round-trip", "Round trip to links", "ms", steps, span, [["median", (step) => step.median_round_trip_ms]], "No link has been measured");
  const stretch = (step) => element("i", { "data-state": step.state, title: STATES[step.state], style: `width: ${(100 * step.seconds) / span}%` });
  $("timeline").replaceChildren(...steps.map(stretch));
}

let furthestBehind = 0;

function drawState(state, reason, behind = 0) {
  $("banner").dataset.state = state;
  write("state", STATES[state]);
  write("reason", reason.charAt(0).toUpperCase() + reason.slice(1));
  document.title = `${STATES[state]} · Murmuration`;
  furthestBehind = state === "catching_up" ? Math.max(furthestBehind, behind, 1) : 0;
  Object.assign($("progress"), { hidden: furthestBehind === 0, value: 1 - behind / (furthestBehind || 1) });
}

function drawList(id, items, whenEmpty) {
  $(id).replaceChildren(...(items.length > 0 ? items : [element("li", { class: "empty" }, whenEmpty)]));
}

function councilWarning(council) {
  if (council.equivocators.length > 0) return `These members signed two conflicting proofs: ${council.equivocators.join(" ")}`;
  return "";
}

function gameWarning(game) {
  const needsCare = ["stopped", "desync", "rules"].includes(game?.state);
  return needsCare ? `The game gives no outcomes: ${game.reason}.` : "";
}

function drawStatus(status) {
  const { council } = status;
  const alive = status.links.filter((link) => link.alive).length;
  const snapshot = status.snapshots.at(-1);
  drawState(status.state, status.reason, status.rounds_behind);
  for (const [id, text] of Object.entries({
    about: `peer ${status.contact.slice(0, 8)} · version ${status.version} · up ${duration(status.uptime_s)}`,
    position: whole(status.position),
    "position-note": `in round ${whole(status.round)}`,
    members: whole(status.members),
    "members-note": "this peer included",
    council: council.seats > 0 ? whole(council.seats) : "Unknown",
    "council-note": `quorum ${whole(council.quorum)}; this peer ${council.seated ? "sits" : "follows"}`,
    warning: councilWarning(council) || gameWarning(status.game),
    checkpoint: status.checkpoint ?? "None yet",
    behind: whole(status.rounds_behind),
    "behind-note": `a round is ${status.round_ms} ms`,
    log: size(status.retained_bytes),
    "log-note": `from position ${whole(status.retained_after + 1)}`,
    snapshot: snapshot ? size(snapshot.bytes) : "None",
    "snapshot-note": snapshot ? `at position ${whole(snapshot.position)}` : "the game has given none",
    "links-note": `${alive} alive of ${status.links.length}`,
    "gaps-note": `${whole(status.totals.late_events)} late events since the start`,
    contact: status.contact,
  })) write(id, text);
  $("browser").hidden = !status.game;
  $("warning").hidden = !$("warning").textContent;

  const trip = (link) => (!link.alive ? "quiet" : link.round_trip_ms === null ? "alive" : `${rounded(link.round_trip_ms)} ms`);
  drawList("links", status.links.map((link) =>
    element("li", { "data-state": link.alive ? "live" : "holding", title: link.peer }, element("code", {}, link.peer.slice(0, 8)), element("small", {}, trip(link))),
  ), "This peer talks to nobody.");
  drawList("gaps", status.gaps.toReversed().map((gap) =>
    element("li", { "data-state": gap.reason === "lost" ? "diverged" : "holding" }, element("b", {}, gap.reason), gap.message),
  ), "No stream has had a gap.");
}

function show(part) {
  $("login").hidden = part !== "login";
  document.querySelector("main").hidden = part !== "main";
}

// Gets a path, or null if what answers does not have the token. Anyone can take the port of a peer that is down,
// and pass a challenge on to the peer, so the token only signs the request.
async function get(token, path, patience = 3000) {
  const send = (headers) => fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(patience) });
  // Browsers give no cryptography to a page that came over plain HTTP from another machine.
  if (!crypto.subtle) return send({ Authorization: `Bearer ${token}` });
  const [challenge, bytes] = [crypto.randomUUID(), (text) => new TextEncoder().encode(text)];
  const hex = (buffer) => Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");
  const key = await crypto.subtle.importKey("raw", bytes(token), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const sign = async (text) => hex(await crypto.subtle.sign("HMAC", key, bytes(text)));
  // A refusal carries the proof too.
  const { headers } = await send({ "Murmuration-Challenge": challenge });
  const [port, code] = headers.get("Murmuration-Proof").split(" ");
  if (code !== (await sign(`peer ${port} ${challenge}`))) return null;
  const start = `${headers.get("Murmuration-Nonce")} ${hex(await crypto.subtle.digest("SHA-256", bytes("")))}`;
  return send({ Authorization: `Murmuration ${start} ${await sign(`request ${start} GET /${path}`)}` });
}

async function refresh() {
  // The token is kept for this tab alone, and leaves the address bar and the history.
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    sessionStorage.token = given;
    history.replaceState(null, "", location.pathname);
  }
  if (!sessionStorage.token) return show("login");
  try {
    const answers = await Promise.all(["v1/status", "v1/history"].map((path) => get(sessionStorage.token, path)));
    if (answers.includes(null) || (!crypto.subtle && answers[0].status === 401)) {
      sessionStorage.removeItem("token");
      $("refused").hidden = false;
      return show("login");
    }
    // A restart between a challenge and its request voids the nonce.
    if (answers.some((answer) => !answer.ok)) throw new Error("the peer refused");
    const [status, { samples }] = await Promise.all(answers.map((answer) => answer.json()));
    show("main");
    drawStatus(status);
    drawHistory(samples);
  } catch {
    show("main");
    drawState("unreachable", "the peer does not answer: it has stopped, or is paused. Still trying.");
  }
}

/** Keeps a card up to date while it is in view. Returns a function that has it ask again at once. */
function follow(id, everyMs, query, draw) {
  let [isInView, latest, timer] = [false, 0];
  async function ask() {
    clearTimeout(timer);
    const turn = ++latest;
    if (isInView && !document.hidden && sessionStorage.token) {
      const answer = await get(sessionStorage.token, query(), 15000).then((it) => it.json()).catch(() => null);
      if (turn !== latest) return;
      if (answer) draw(answer);
    }
    timer = setTimeout(ask, everyMs);
  }
  new IntersectionObserver((entries) => {
    isInView = entries.at(-1).isIntersecting;
    ask();
  }).observe($(id));
  return ask;
}

/** Leaves what has not changed alone, so that it stays selected and keeps the focus. */
function patch(old, fresh) {
  fresh.forEach((node, at) => {
    const own = old.childNodes[at];
    if (!own) old.append(node);
    else if (own.isEqualNode(node)) return;
    else if (own.nodeType === 1 && own.cloneNode().isEqualNode(node.cloneNode())) patch(own, [...node.childNodes]);
    else own.replaceWith(node);
  });
  while (old.childNodes.length > fresh.length) old.lastChild.remove();
}

const listed = (...words) => words.filter(Boolean).join(", ");
const GAMES = { ready: ["live", "Ready"], waiting: ["joining", "Waiting"], desync: ["diverged", "Desync"], rules: ["diverged", "Lacks the rules"] };

function memberRow({ id, role, named, standing, line, relayed, silent, says }) {
  const cell = (text, state) => element("td", state ? { "data-state": state } : {}, text || "–");
  const game = says?.game;
  return element("tr", {},
    cell(element("code", { title: id }, id)),
    cell(listed(role, named && "named", standing !== "member" && standing)),
    says ? cell(STATES[says.state], says.state) : cell(silent ? "Silent" : "Not asked", silent && "unreachable"),
    cell(says && listed(says.lag_ms < 2000 ? `${says.lag_ms} ms` : duration(says.lag_ms / 1000), says.positions_behind > 0 && `${whole(says.positions_behind)} behind`), says?.lag_ms >= 2000 && "holding"),
    cell(listed(says && `${rounded(says.uplink_bytes_per_s / 125e3)} Mbit/s`, line, relayed && "relayed")),
    cell(says && `${says.version}, ledger ${says.ledger_version}`),
    cell(game && listed(GAMES[game.state][1], game.version !== null && `version ${game.version}`), game && GAMES[game.state][0]),
  );
}

const askMembers = follow("roster", 3000, () => `v1/members?${new URLSearchParams({ from: $("roster-from").value, only_voters: $("only-voters").checked })}`, ({ members = [], next, message }) => {
  write("roster-note", message ?? `${members.length} shown`);
  patch($("roster-rows"), members.map(memberRow));
  Object.assign($("roster-next"), { hidden: !next, value: next });
});
for (const id of ["roster-from", "only-voters"]) $(id).addEventListener("change", askMembers);
$("roster-next").addEventListener("click", () => {
  $("roster-from").value = $("roster-next").value;
  askMembers();
});

// Values come as text, since a browser would round large numbers.
let place = { path: "" };
const askEntries = follow("browser", 1000, () => `v1/entries?${new URLSearchParams(place)}`, ({ position, entries = [], next, text, message }) => {
  const link = (path, name) => element("a", { href: "#", "data-path": path, title: name }, name);
  const names = place.path.split("/").slice(1);
  const crumb = (name, at) => [element("span", {}, " / "), link(`/${names.slice(0, at + 1).join("/")}`, name.replaceAll("~1", "/").replaceAll("~0", "~"))];
  const row = ({ name, rows, text }) => element("li", {},
    link(`${place.path}/${name.replaceAll("~", "~0").replaceAll("/", "~1")}`, name),
    text === null ? element("small", {}, `a table of ${whole(rows)} ${rows === 1 ? "row" : "rows"}`) : element("code", {}, text));
  const lone = text ? element("li", {}, element("code", {}, text)) : element("li", { class: "empty" }, message ?? "Nothing is here.");
  write("browser-note", message ? "" : `at position ${whole(position)}`);
  patch($("crumbs"), [link("", "All"), ...names.flatMap(crumb)]);
  patch($("entries"), entries.length > 0 ? entries.map(row) : [lone]);
  Object.assign($("browser-next"), { hidden: typeof next !== "string", value: next });
});
function browse(to) {
  place = to;
  askEntries();
}
$("browser").addEventListener("click", (event) => {
  const { path } = event.target.dataset;
  if (path === undefined) return;
  event.preventDefault();
  browse({ path });
});
$("browser-path").addEventListener("change", ({ target }) => browse({ path: target.value.trim().replace(/^\/?(?=.)/, "/").replace(/\/$/, "") }));
$("browser-next").addEventListener("click", () => browse({ path: place.path, after: $("browser-next").value }));

$("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  $("token").value = "";
  refresh();
});

for (;;) {
  await refresh();
  await new Promise((resume) => setTimeout(resume, 1000));
}
