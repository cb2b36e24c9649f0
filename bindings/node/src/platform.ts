/** What the game layer's files need of Node.js. The browser package shares those files. */

export { EventEmitter } from "node:events";

export { type Call, internals, type Peer } from "./peer.js";
export { Refused, Stopped, Unknown } from "./types.js";

/** A member takes every topic. */
export const firstTopic = (_peer: unknown): string | undefined => undefined;
export const soon = (work: () => void): void => void setImmediate(work);
export const warn = (text: string): void => process.emitWarning(text);
