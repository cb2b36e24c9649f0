// One market on each of three islands, which note when each rule ran.

import Market from "./market.js";

export default class Islands extends Market {
  static topics = ["north", "south", "west"];
  notes = [];

  start(ctx) {
    ctx.after(1500, "note");
  }

  note(ctx) {
    this.notes.push([ctx.topic, ctx.now, ctx.position]);
  }

  claim(ctx, plot) {
    super.claim(ctx, plot);
    this.note(ctx);
    ctx.after(300, "note");
  }

  auction(ctx, plot) {
    this.forSale[plot] = true;
    ctx.showdown({ name: String(plot), commitMs: 20_000, revealMs: 5000 }, "close", plot);
  }
}
