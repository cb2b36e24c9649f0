// Times a session: `load.js PLOTS final|predicted|patch MODULE`. `bench/games.sh` runs it.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

import { Peer, Session } from "../src/index.js";

const [plots, predicts, module] = [Number(process.argv[2]), process.argv[3] === "predicted", process.argv[4]];

const dataDir = mkdtempSync(`${tmpdir()}/murmuration-`);
const game = new Session(await Peer.start({ dataDir, host: { game: module }, listen: "127.0.0.1:0" }));
let patch;
await game.until(() => game.isReady && (!predicts || game.predicted));
const [start, frames] = [performance.now(), [] as number[]];
// The session updates itself, so a frame's work is the event loop's busy time.
const busy = () => performance.eventLoopUtilization().active;
for (let made = 0; made < 20_000 || game.unsettled > 0; ) {
  const [before, due] = [busy(), Math.min((performance.now() - start) * 2, 20_000)];
  for (; made < due; made++) game.moves.buy((made * 7919) % plots, made % 10 === 0);
  if (made > 10_000 && process.argv[3] === "patch") patch ??= game.activate(`${dataDir}/world.toml.owner-key`, module);
  assert((predicts ? game.predicted : game.state).plots[(made * 7919) % plots].owner);
  await sleep(Math.max(0, 16 - (busy() - before)));
  frames.push(busy() - before);
}
const seconds = ((performance.now() - start) / 1000).toFixed(1);
assert(!patch || (await patch).ok);
assert.equal(game.rows("plots", { limit: plots }).reduce((sum, [, it]) => sum + it.price, 0), 18_000);
frames.sort((a, b) => a - b);
const [each, p99, max] = [frames.reduce((a, b) => a + b) / 20, frames.at(frames.length * 0.99)!, frames.at(-1)!].map(Math.round);
console.log(`${each} us a move, frames p99 ${p99} ms, max ${max} ms, ${seconds} s`);
await game.peer.stop();
rmSync(dataDir, { recursive: true });
