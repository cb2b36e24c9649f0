// Makes the folders beside this one, by playing real games with the last release that ran native rules.
//
//     OLD=/path/to/a/checkout/of/01a52e50 node make.mjs [CASE...]
//
// In that checkout, first copy `host.rs` to `crates/game/examples`, run `cargo build --workspace --bins --lib --examples`,
// build the packages for Node.js and browsers, and install that for Python. It takes a little over two minutes.
//
// Each host obeys lines, and answers each with one: `play MOVE NUMBER...` waits for the outcome, `commit NAME NUMBER`
// bids, and `unsent MOVE` leaves a move in the outbox. That for Node.js also has `publish`, `open TOPIC`, `link` and `contact`.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { rules } from "./market.mjs";

const { OLD } = process.env;
const [here, built, scratch] = [fileURLToPath(new URL(".", import.meta.url)), `${OLD}/target/debug`, mkdtempSync(join(tmpdir(), "stored-"))];
const harness = await import(`${OLD}/bindings/browser/test/harness.js`);
const NODE = ["node", `${here}host.mjs`];

function csharp() {
  const sources = `${OLD}/bindings/csharp/Runtime`;
  execFileSync("mcs", ["-unsafe", "-nowarn:1691", `-recurse:${sources}/*.cs`, `${here}Host.cs`, `-out:${scratch}/host.exe`]);
  return ["mono", `${scratch}/host.exe`];
}

/** The host of a world with an account has presence too. */
function found(name, hasAccount) {
  const cwd = join(scratch, name);
  mkdirSync(cwd);
  const run = (...words) => execFileSync(`${built}/murmuration`, words, { cwd, encoding: "utf8", stdio: "pipe" }).trim();
  run("world", "new", "--out", "world", "--round-ms", "200", ...(hasAccount ? ["--certified", "--presence"] : []));
  if (!hasAccount) return cwd;
  const player = run("id", "--data", "peer");
  writeFileSync(`${cwd}/peer/certificate`, run("world", "certify", "--world", "world", "--player", player, "--days", "400", "--account", "Ann"));
  return cwd;
}

function start(cwd, [program, ...words], env) {
  const child = spawn(program, words, { cwd, stdio: ["pipe", "pipe", "inherit"], env: { ...process.env, LD_LIBRARY_PATH: built, ...env } });
  const [exit, answers] = [once(child, "exit"), createInterface(child.stdout)[Symbol.asyncIterator]()];
  async function tell(...lines) {
    let answer;
    for (const line of lines) {
      child.stdin.write(`${line}\n`);
      if (!(answer = (await answers.next()).value)) throw new Error(`${cwd} has ended at: ${line}`);
    }
    return answer;
  }
  return { tell, stop: () => (child.stdin.end(), exit) };
}

/** The first event after a minute brings a snapshot. A lease and an auction end a few seconds after that. */
async function story({ tell }, { verb = "play", auctions = true, meanwhile } = {}) {
  const moves = (...lines) => tell(...lines.map((it) => `${verb} ${it}`));
  await moves("claim 1");
  const [nearly, minute] = [sleep(51_000), sleep(60_500)];
  await moves("claim 2", "claim 2", "claim 10");
  await meanwhile?.();
  await nearly;
  await moves("lease 2 16000");
  if (auctions) await moves("auction 1 4000 12000", "auction 2 3600000 1000");
  if (auctions && verb === "play") await tell("commit 1 42", "commit 2 7");
  await minute;
  await moves("count");
  await sleep(2500);
}

/** A page claims a plot, and leaves a move in its outbox. */
async function visit(cwd, { tell }, topics) {
  const page = await (await harness.openBrowser()).tab();
  const play = async ([link, rules, topics]) => {
    const game = new m.Session(await m.Client.join(link, topics.length > 0 ? { topics: [topics[1]] } : {}), eval(rules)(m, topics));
    await game.moves.claim(77);
    game.moves.count();
    game.peer.close();
    return { ...localStorage };
  };
  writeFileSync(`${cwd}/localStorage.json`, JSON.stringify(await page.evaluate(play, [await tell("link"), String(rules), topics]), null, 2) + "\n");
}

async function finish(name, cwd, host, unsent = ["unsent count"]) {
  await host.tell(...unsent);
  await host.stop();
  rmSync(`${here}../${name}`, { recursive: true, force: true });
  cpSync(cwd, `${here}../${name}`, { recursive: true });
}

const plain = (command, options) => async (name) => {
  const cwd = found(name, !options);
  const host = start(cwd, command());
  await story(host, options);
  await finish(name, cwd, host);
};

const cases = {
  rust: plain(() => [`${built}/examples/host`]),
  python: plain(() => ["python3", `${here}host.py`]),
  csharp: plain(csharp),
  node: plain(() => NODE),
  // A game stays in the first edition until a session sends an event.
  "first-edition": plain(() => NODE, { verb: "publish", auctions: false }),
  "first-edition-auction": plain(() => NODE, { verb: "publish" }),
  async page(name) {
    const cwd = found(name);
    const host = start(cwd, NODE);
    await story(host, { meanwhile: () => visit(cwd, host, []) });
    await finish(name, cwd, host);
  },
  async topics(name) {
    const [cwd, topics] = [found(name), ["north", "south"]];
    const host = start(cwd, [...NODE, ...topics]);
    const meanwhile = async () => {
      await visit(cwd, host, topics);
      await host.tell("open south", "play claim 5", "play lease 5 66000", "unsent count", "open north");
    };
    await story(host, { meanwhile });
    await finish(name, cwd, host);
  },
  // One guest goes before the snapshot, and the other after it. Each has claimed a plot.
  async guests(name) {
    const cwd = found(name);
    const host = start(cwd, NODE);
    let late;
    const meanwhile = async () => {
      const CONTACT = await host.tell("contact");
      const early = start(cwd, NODE, { GUEST: "early", CONTACT });
      late = start(cwd, NODE, { GUEST: "late", CONTACT });
      await Promise.all([early.tell("play claim 71", "unsent count").then(early.stop), late.tell("play claim 72")]);
    };
    await story(host, { meanwhile });
    await late.tell("unsent count").then(late.stop);
    await finish(name, cwd, host);
  },
  // A move follows the snapshot.
  async behind(name) {
    const cwd = found(name, true);
    const host = start(cwd, NODE);
    await story(host);
    await host.tell("play claim 3");
    await finish(name, cwd, host);
  },
  // The same, after the refusal's advice.
  async advised(name) {
    const cwd = found(name, true);
    const first = start(cwd, NODE);
    await story(first);
    await first.tell("play claim 3", "unsent count").then(first.stop);
    const host = start(cwd, NODE);
    await sleep(61_000);
    await host.tell("play claim 3");
    await sleep(2500);
    await finish(name, cwd, host, []);
  },
};

const names = process.argv.length > 2 ? process.argv.slice(2) : Object.keys(cases);
await Promise.all(names.map((name) => cases[name](name)));
await harness.endAll();
rmSync(scratch, { recursive: true });
