/**
 * Every event, at every peer, in one order. `Peer` runs a peer inside this program. `Client` talks
 * to one started with `murmuration run`.
 */

export { Client, type ClientOptions } from "./client.js";
export { createWorld, Peer, type PeerOptions, repair } from "./peer.js";
export type { Event, Fate, Item, LateGap, LostGap, Place, Receipt, Roll, Snapshot, Status } from "./types.js";
export { GivenUp, MurmurationError, Refused, Stopped, Unknown } from "./types.js";
