// The Node.js publisher of `run.py`. It repeats whatever is refused, or unknown.

import { setTimeout as sleep } from "node:timers/promises";

import { Client, Peer, Refused, Unknown } from "../../bindings/node/dist/src/index.js";

const [kind, contact] = process.argv.slice(2);
const [rate, seconds] = process.argv.slice(4).map(Number);
const counts = { sent: 0, refused: 0, unknown: 0 };
let open = 0;

async function start() {
  const options = { world: "world", dataDir: "data", join: [contact], listen: "127.0.0.1:0" };
  const peer = kind === "client" ? Client.fromDataDir("data") : await Peer.start(options);
  while ((await peer.status()).state !== "live") await sleep(100);
  return peer;
}

async function publish(number) {
  open++;
  for (let key; ; await sleep(100)) {
    try {
      await (await peer).publish(String(number).padStart(100, "0"), key);
      return open--;
    } catch (error) {
      if (!(error instanceof Refused || error instanceof Unknown)) throw error;
      counts[error instanceof Refused ? "refused" : "unknown"]++;
      key = error.key;
    }
  }
}

let peer = await start();
await sleep(10_000);
console.log("started");
const began = performance.now();
while (counts.sent < rate * seconds) {
  await sleep(10);
  while (counts.sent < rate * Math.min((performance.now() - began) / 1000, seconds)) publish(counts.sent++);
}
const steady = { open_at_crash: open, refused_before: counts.refused };
console.log("crash");
if (kind === "peer") peer = peer.stop().then(start);
while (open > 0) await sleep(100);
console.log(JSON.stringify({ ...counts, ...steady }));
