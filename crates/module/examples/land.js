// The rules of the benchmarks. `crates/rules/examples/land.rs` has the same in Rust.

import { Game, Illegal } from "murmuration-peer";

export default class Land extends Game {
  static moves = { fill: ["integer", "integer"], buy: ["integer", "integer"] };
  static tables = ["plots"];
  plots = {};

  fill(ctx, first, end) {
    for (let plot = first; plot < end; plot++) this.plots[plot] = { owner: "nobody", price: 0 };
  }

  buy(ctx, plot, isBad) {
    this.plots[plot].owner = ctx.account.slice(0, 8);
    this.plots[plot].price++;
    if (isBad) throw new Illegal("no");
  }
}
