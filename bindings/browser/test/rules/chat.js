import { Game } from "murmuration-client";

export default class Chat extends Game {
  static moves = { say: ["string"], run: ["string"] };
  said = [];

  say(ctx, text) {
    this.said.push(text);
  }

  run(ctx, code) {
    this.said.push(eval(code));
  }
}
