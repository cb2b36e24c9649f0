/** Every event in one order, checked in the page. A `Client` follows a world, and a `Session` plays a `Game` on one. */

export { Client, type ClientOptions, type PublishOptions } from "./client.js";
export type { Transports } from "./dial.js";
export { MurmurationError, Refused, Stopped, Unknown } from "./errors.js";
export { type Context, Game, type GameClass, Illegal, type Reveal } from "./rules.js";
export { type Moves, type News, type Outcome, Session } from "./session.js";
export { type KeyOptions, playerId, playerKey } from "./storage.js";
export type { Event, Item, LostGap, Presence, Receipt, Snapshot, State, Status, Time } from "./types.js";
