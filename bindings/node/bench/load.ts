// Times a session: `load.js PLOTS final|predicted`. `crates/game/examples/load.rs` describes the load.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

import { buildGame, Peer, Session } from "../src/index.js";

const [plots, predicts] = [Number(process.argv[2]), process.argv[3] === "predicted"];

const RULES = `import { Game, Illegal } from "murmuration-peer";
export default class extends Game {
  static moves = { buy: ["integer", "boolean"] };
  static tables = ["plots"];
  plots = {};

  start() {
    for (let plot = 0; plot < ${plots}; plot++) this.plots[plot] = { owner: "nobody", price: 0 };
  }

  buy(ctx, plot, isBad) {
    this.plots[plot].owner = ctx.account.slice(0, 8);
    this.plots[plot].price++;
    if (isBad) throw new Illegal("no");
  }
}`;

const dataDir = mkdtempSync(`${tmpdir()}/murmuration-`);
writeFileSync(`${dataDir}/land.js`, RULES);
const host = { game: buildGame(`${dataDir}/land.js`) };
const game = new Session(await Peer.start({ dataDir: `${dataDir}/host`, host, listen: "127.0.0.1:0" }));
await game.until(() => game.isReady && (!predicts || game.predicted));
const [start, frames] = [performance.now(), [] as number[]];
// The session updates itself, so a frame's work is the event loop's busy time.
const busy = () => performance.eventLoopUtilization().active;
for (let made = 0; made < 20_000 || game.unsettled > 0; ) {
  const [before, due] = [busy(), Math.min((performance.now() - start) * 2, 20_000)];
  for (; made < due; made++) game.moves.buy((made * 7919) % plots, made % 10 === 0);
  assert(!predicts || game.predicted);
  await sleep(Math.max(0, 16 - (busy() - before)));
  frames.push(busy() - before);
}
const seconds = ((performance.now() - start) / 1000).toFixed(1);
assert.equal(game.rows("plots", { limit: plots }).reduce((sum, [, it]) => sum + it.price, 0), 18_000);
frames.sort((a, b) => a - b);
const [each, p99, max] = [frames.reduce((a, b) => a + b) / 20, frames.at(frames.length * 0.99)!, frames.at(-1)!].map(Math.round);
console.log(`${each} us a move, frames p99 ${p99} ms, max ${max} ms, ${seconds} s`);
await game.peer.stop();
rmSync(dataDir, { recursive: true });
