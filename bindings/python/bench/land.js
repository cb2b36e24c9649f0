// The rules that the benchmarks of Python and C# play.

import { Game, Illegal } from "murmuration-peer";

export default class Land extends Game {
  static moves = { survey: ["integer", "integer"], buy: ["integer", "boolean"] };
  static tables = ["plots"];
  plots = {};

  survey(ctx, first, end) {
    for (let plot = first; plot < end; plot++) this.plots[plot] = { owner: "nobody", price: 0 };
  }

  buy(ctx, plot, isBad) {
    this.plots[plot].owner = ctx.account.slice(0, 8);
    this.plots[plot].price++;
    if (isBad) throw new Illegal("no");
  }
}
