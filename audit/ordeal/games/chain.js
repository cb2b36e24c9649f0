// The rules that `session.py` plays. The state is a checksum of every move and timer, which also decides whether a move is legal.

import { Game, Illegal } from "murmuration-peer";

export default class Chain extends Game {
  static moves = { add: ["string"] };
  digest = 0;

  add(ctx, tag) {
    this.ring(ctx, tag);
    if (this.digest % 7 === 0) throw new Illegal("seven");
    ctx.after(this.digest % 2000, "ring", tag);
    ctx.tell({ position: ctx.position, digest: this.digest });
  }

  ring(ctx, tag) {
    // CRC-32.
    let crc = ~this.digest;
    for (const letter of `${tag} ${ctx.account} ${ctx.now}`) {
      crc ^= letter.charCodeAt(0);
      for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
    }
    this.digest = ~crc >>> 0;
  }
}
