// The rules of the trials in `modules.py`, which has a model of them. Each patch raises the version.

import { Game, Illegal } from "murmuration-peer";

export default class Tally extends Game {
  static version = 1;
  static moves = { add: ["string"] };
  static tables = ["rows"];
  rows = {};
  count = 0;
  digest = 0;

  add(ctx, tag) {
    this.ring(ctx, tag);
    if (this.digest % 7 === 0) throw new Illegal("seven");
    if (this.digest % 31 === 0) throw new TypeError("a bug");
    ctx.after(1 + (this.digest % 3000), "ring", tag);
  }

  ring(ctx, tag) {
    for (const letter of `${tag} ${ctx.now} ${Tally.version}`) this.digest = (this.digest * 33 + letter.charCodeAt(0)) % 4294967291;
    if (this.digest % 5 === 0) delete this.rows[this.digest % 41];
    else this.rows[this.digest % 41] = tag;
    ctx.tell([++this.count, this.digest]);
  }

  migrate(ctx, old) {
    super.migrate(ctx, old);
    this.ring(ctx, "patch");
  }
}
