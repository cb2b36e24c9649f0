import { Game } from "murmuration-client";

export default class Chests extends Game {
  static moves = { open: ["integer"] };
  static tables = ["loot"];
  loot = {};

  open(ctx, chest) {
    ctx.draw("opened", chest);
  }

  opened(ctx, chest) {
    this.loot[chest] = [ctx.random(), ctx.roll(6)];
  }
}
