/**
 * Every event, at every peer, in one order. `Peer` runs a peer inside this program. `Client` talks
 * to one started with `murmuration run`. A `Session` plays a `Game` on a peer.
 */

export { type Checked, checkDeterminism, player, Script } from "./check.js";
export { Client, type ClientOptions } from "./client.js";
export type { Players, Revealed, Showdown, Stream, StreamOptions } from "./game.js";
export { SHOWDOWN_PREFIX } from "./game.js";
export type { Abortable, PeerOptions, Settings, WorldSettings } from "./peer.js";
export { certify, createWorld, Peer, peerId, repair } from "./peer.js";
export { type Context, Game, type GameClass, Illegal, type Reveal } from "./rules.js";
export { type Moves, type News, type Outcome, Session } from "./session.js";
export type { Desync, Event, Item, LateGap, LostGap, Presence, Time } from "./types.js";
export type { Bookmark, Cause, Fate, Place, PublishOptions, Reach, Receipt, Roll, Snapshot, State, Status } from "./types.js";
export { GivenUp, Lost, MurmurationError, Refused, Stopped, Unknown } from "./types.js";
