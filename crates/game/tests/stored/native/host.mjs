// Obeys the lines that `make.mjs` describes.

import { createInterface } from "node:readline";
import { rules } from "./market.mjs";

const m = await import(`${process.env.OLD}/bindings/node/dist/src/index.js`);
const topics = process.argv.slice(2);
const Market = rules(m, topics);
const { GUEST, CONTACT } = process.env;
const role = GUEST ? { dataDir: GUEST, join: [CONTACT], followOnly: true } : { dataDir: "peer", found: true, gateway: "127.0.0.1:0" };
const peer = await m.Peer.start({ world: "world", listen: "127.0.0.1:0", noPortMapping: true, ...role });
let [topic, game] = [topics[0], new m.Session(peer, Market)];
for await (const line of createInterface(process.stdin)) {
  const [verb, name, ...words] = line.split(" ");
  const numbers = words.map(Number);
  if (verb === "play") await game.play(name, ...numbers);
  if (verb === "commit") game.commit(name, numbers[0]);
  if (verb === "publish") await peer.publish(JSON.stringify([name, ...numbers]));
  if (verb === "open" || verb === "unsent") {
    game.close();
    game = new m.Session(peer, Market, { topic: (topic = verb === "open" ? name : topic) });
  }
  if (verb === "unsent") game.play(name), game.close();
  console.log(verb === "link" ? await peer.link() : verb === "contact" ? (await peer.status()).contact : "done");
}
await peer[Symbol.asyncDispose]();
