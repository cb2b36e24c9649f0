/** A connection to a gateway, by any transport. */

import type { Bytes } from "./wasm.js";

export interface Pipe {
  send(bytes: Bytes): void;
  close(): void;
}

/** Is given the bytes that come, and then nothing once the pipe has ended. */
export type Receive = (bytes?: Uint8Array) => void;
