// The rules of the trial in `chests.py`. Each move opens a chest, whose prize takes a draw.

import { Game } from "murmuration-peer";

export default class Chests extends Game {
  static moves = { add: ["string"] };
  static tables = ["prizes"];
  prizes = {};

  add(ctx, tag) {
    ctx.draw("opened", tag);
  }

  opened(ctx, tag) {
    this.prizes[tag] = [...(this.prizes[tag] ?? []), ctx.random()];
  }
}
