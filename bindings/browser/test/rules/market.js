import { Game, Illegal } from "murmuration-client";

export default class Market extends Game {
  static moves = { claim: ["integer"], auction: ["integer"] };
  static tables = ["land"];
  coins = {};
  land = {};
  forSale = {};

  joined(ctx) {
    this.coins[ctx.account] ??= 100;
  }

  claim(ctx, plot) {
    if (plot in this.land || this.coins[ctx.account] < 10) throw new Illegal("that plot is taken, or too dear");
    this.coins[ctx.account] -= 10;
    this.land[plot] = ctx.account;
  }

  auction(ctx, plot) {
    if (this.land[plot] !== ctx.account || this.forSale[plot]) throw new Illegal("that plot is not yours to sell");
    this.forSale[plot] = true;
    ctx.showdown({ name: String(plot), commitMs: 5000, revealMs: 5000 }, "close", plot);
  }

  close(ctx, plot) {
    delete this.forSale[plot];
    const isSound = ([who, bid]) => Number.isInteger(bid) && bid > 0 && bid <= this.coins[who];
    const bids = Object.entries(ctx.revealed.values).filter(isSound);
    if (bids.length === 0) return;
    const [winner, bid] = bids.reduce((best, it) => (it[1] > best[1] ? it : best));
    this.coins[winner] -= bid;
    this.coins[this.land[plot]] += bid;
    this.land[plot] = winner;
  }
}
