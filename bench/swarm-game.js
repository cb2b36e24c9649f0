// Rules for `murmuration-lab swarm --game`. Each move buys one of 100,000 plots.

import { Game } from "murmuration-peer";

const PLOTS = 100_000;

export default class Land extends Game {
  static moves = { put: ["string"] };
  static tables = ["plots"];
  plots = {};

  start() {
    for (let plot = 0; plot < PLOTS; plot++) this.plots[plot] = ["nobody", 0];
  }

  put(ctx, noise) {
    let plot = 0;
    for (let at = 0; at < 12; at++) plot = (plot * 131 + noise.charCodeAt(at)) % PLOTS;
    this.plots[plot] = [ctx.account.slice(0, 8), this.plots[plot][1] + 1];
  }
}
