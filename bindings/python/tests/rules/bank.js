// The rules that the tests of Python, C# and C play.

import { Game, Illegal } from "murmuration-peer";

export default class Bank extends Game {
  static moves = { pay: ["integer"], keep: ["string", "any"], fill: ["integer"], misbehave: ["string"], auction: ["integer"] };
  static tables = ["purses", "kept"];
  purses = {};
  kept = {};
  other = null;

  pay(ctx, coins) {
    (this.purses[ctx.account] ??= { paid: [] }).paid.push(coins);
    ctx.tell(coins);
  }

  keep(ctx, key, value) {
    if (value === null) delete this.kept[key];
    else this.kept[key] = value;
    this.other = value;
  }

  fill(ctx, rows) {
    for (let row = 0; row < rows; row++) this.kept[row] = row * row;
  }

  misbehave(ctx, code) {
    this.pay(ctx, 666);
    ctx.after(5, "ring");
    if (code === "illegal") throw new Illegal("no");
    this.other = eval(code);
  }

  ring(ctx) {
    this.other = ctx.now;
  }

  auction(ctx, ms) {
    ctx.showdown({ name: "lot", commitMs: ms, revealMs: ms }, "close");
  }

  close(ctx) {
    this.other = { bids: Object.values(ctx.revealed.values) };
  }
}
