// Plots that are leased in any name, for so many milliseconds. `ledger.py` keeps their history.

import { Game, Illegal } from "murmuration-peer";

export default class Plots extends Game {
  static moves = { lease: ["integer", "string", "integer"] };
  static tables = ["land"];
  land = {};

  lease(ctx, plot, owner, ms) {
    if (plot in this.land) throw new Illegal("taken");
    this.land[plot] = { owner };
    ctx.after(ms, "expire", plot);
  }

  expire(ctx, plot) {
    delete this.land[plot];
  }
}
