/**
 * Every event, at every peer, in one order. `Peer` runs a peer inside this program. `Client` talks
 * to one started with `murmuration run`.
 */

export { Client, type ClientOptions } from "./client.js";
export { createWorld, Peer, type PeerOptions } from "./peer.js";
export type { Event, Fate, Item, LateGap, LostGap, Receipt, Roll, Snapshot, Status } from "./types.js";
export { MurmurationError, Refused, Stopped, Unknown } from "./types.js";
