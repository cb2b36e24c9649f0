// A market with claims and sealed auctions: `market.js FOLDER` hosts, `market.js FOLDER TICKET` joins.
// The host first runs `npx --no murmuration-build market-rules.ts --out market.wasm`.
// Type `claim PLOT`, `auction PLOT` or `bid PLOT COINS`.

import { createInterface } from "node:readline";

import { Peer, Session } from "murmuration-peer";

import Market from "./market-rules.js";

const [dataDir, ticket] = process.argv.slice(2);
const peer = await Peer.start(ticket ? { dataDir, ticket } : { dataDir, host: { game: "market.wasm", presence: true } });
await using game = new Session(peer, Market);
game.on("news", (news) => (news.type === "told" || news.type === "waiting") && console.log(news.value));
console.log("Friends join with", await peer.ticket());
for await (const line of createInterface(process.stdin)) {
  const [verb, ...words] = line.trim().split(/\s+/);
  try {
    if (verb === "bid") game.commit(words[0], Number(words[1]));
    else console.log(await game.play(verb, ...words.map(Number)));
  } catch (error) {
    console.log(String(error));
  }
}
