/** Idempotency keys for the events that a game gives none. */

import { randomBytes } from "node:crypto";

/** Makes keys of the form `seq.RUN.N`, of which a peer takes any amount. */
export function numberedKeys(): () => string {
  const run = randomBytes(16).toString("hex");
  let count = 0;
  return () => `seq.${run}.${count++}`;
}
