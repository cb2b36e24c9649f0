// A market with claims and sealed auctions: `market.js FOLDER` hosts, `market.js FOLDER TICKET` joins.
// Type `claim PLOT`, `auction PLOT` or `bid PLOT COINS`.

import { createInterface } from "node:readline";

import { type Context, Game, Illegal, Peer, Session } from "../src/index.js";

class Market extends Game {
  static moves = { claim: ["integer"], auction: ["integer"] };
  coins: Record<string, number> = {};
  land: Record<number, string> = {};
  forSale: Record<number, boolean> = {};

  joined(ctx: Context): void {
    this.coins[ctx.account] ??= 100;
  }

  claim(ctx: Context, plot: number): void {
    if (plot in this.land || this.coins[ctx.account] < 10) throw new Illegal("that plot is taken, or too dear");
    this.coins[ctx.account] -= 10;
    this.land[plot] = ctx.account;
    ctx.tell(`${ctx.account.slice(0, 4)} claims plot ${plot}`);
  }

  auction(ctx: Context, plot: number): void {
    if (this.land[plot] !== ctx.account || this.forSale[plot]) throw new Illegal("that plot is not yours to sell");
    this.forSale[plot] = true;
    ctx.showdown({ name: String(plot), commitMs: 4000, revealMs: 4000 }, "close", plot);
    ctx.tell(`plot ${plot} is for sale`);
  }

  close(ctx: Context, plot: number): void {
    delete this.forSale[plot];
    const bids = Object.entries(ctx.revealed!.values) as [string, number][];
    const sound = bids.filter(([who, bid]) => Number.isInteger(bid) && bid > 0 && bid <= this.coins[who]);
    if (sound.length === 0) return;
    const [winner, bid] = sound.reduce((best, it) => (it[1] > best[1] ? it : best));
    this.coins[winner] -= bid;
    this.coins[this.land[plot]] += bid;
    this.land[plot] = winner;
    ctx.tell(`${winner.slice(0, 4)} buys plot ${plot} for ${bid}`);
  }
}

const [dataDir, ticket] = process.argv.slice(2);
const peer = await Peer.start(ticket ? { dataDir, ticket } : { dataDir, host: { presence: true } });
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
