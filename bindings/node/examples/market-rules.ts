// The rules of a market with claims and sealed auctions. `market.ts` is its screen.

import { type Context, Game, Illegal } from "murmuration-peer";

export default class Market extends Game {
  static moves = { claim: ["integer"], auction: ["integer"] };
  static tables = ["coins", "land"];
  coins: Record<string, number> = {};
  land: Record<number, string> = {};
  forSale: Record<number, boolean> = {};
  /** For each auction, who has paid a deposit. */
  bidders: Record<string, string[]> = {};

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
    ctx.showdown({ name: String(plot), commitMs: 4000, revealMs: 4000, deposit: true }, "close", plot);
    ctx.tell(`plot ${plot} is for sale`);
  }

  committed(ctx: Context, plot: string): void {
    if (this.coins[ctx.account] < 5) throw new Illegal("a bid takes a deposit of 5");
    this.coins[ctx.account] -= 5;
    (this.bidders[plot] ??= []).push(ctx.account);
  }

  close(ctx: Context, plot: number): void {
    for (const who of this.bidders[plot] ?? []) this.coins[ctx.revealed!.withheld.includes(who) ? this.land[plot] : who] += 5;
    delete this.bidders[plot];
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
