// A player of `run.py`: `player.mjs TICKET FOLDER LISTEN ADVERTISE`.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";

import { Peer, Session } from "../../bindings/node/dist/src/index.js";

const [ticket, dataDir, listen, advertise] = process.argv.slice(2);
const game = new Session(await Peer.start({ ticket, dataDir, listen, advertise }));
await game.until(() => game.isReady);
console.log("ready");
for await (const _ of createInterface(process.stdin)) {
  const start = performance.now();
  assert((await game.play("buy", 7, false)).ok);
  console.log(String(performance.now() - start));
}
process.exit();
