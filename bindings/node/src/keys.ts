/** Idempotency keys for the events that a game gives none. */

import { randomBytes } from "node:crypto";

/** Makes keys of the form `seq.RUN.N`, of which a peer takes any amount. */
export class NumberedKeys {
  #run?: string;
  #count = 0;

  next(): string {
    return `seq.${(this.#run ??= randomBytes(16).toString("hex"))}.${this.#count++}`;
  }

  /** Takes a refusal's code. It begins a new run if a key was used before, as in a program that is resumed with old memory. */
  heed(code: unknown): void {
    if (code === "key_reused") [this.#run, this.#count] = [undefined, 0];
  }
}
