// The rules in `native`, as a module. The tests fill in the topics, and more.

import { Game, Illegal } from "murmuration-peer";

export default class Market extends Game {
  static topics = [/* topics */];
  static tables = ["land", "bids"];
  /* more */
  static moves = { claim: ["integer"], count: [] };
  land = {};
  bids = {};
  counted = 0;
  expired = [];
  odd = {};

  claim(ctx, plot) {
    if (plot in this.land) throw new Illegal("taken");
    this.land[plot] = ctx.account;
  }

  expire(ctx, plots) {
    const [plot] = [plots].flat();
    delete this.land[plot];
    this.expired.push(plot);
  }

  close(ctx) {
    Object.assign(this.bids, ctx.revealed.values);
  }

  count() {
    this.counted++;
  }
}
