// The rules that `games.sh` has Node.js, Python and C# play. It fills in the number of plots.

import { Game, Illegal } from "murmuration-peer";

const PLOTS = 100;

export default class Land extends Game {
  static moves = { buy: ["integer", "boolean"] };
  static tables = ["plots"];
  plots = {};

  start() {
    for (let plot = 0; plot < PLOTS; plot++) this.plots[plot] = { owner: "nobody", price: 0 };
  }

  buy(ctx, plot, isBad) {
    this.plots[plot].owner = ctx.account.slice(0, 8);
    this.plots[plot].price++;
    if (isBad) throw new Illegal("no");
  }
}
