import Chat from "./chat.js";

export default class extends Chat {
  static version = 2;
  static moves = { ...Chat.moves, shout: ["string"] };
  shouts = 0;

  shout(ctx, text) {
    this.say(ctx, text.toUpperCase());
    this.shouts++;
  }
}
