/** What the peer answers. */

/** An event in the order. `position` is the same at every peer. */
export interface Event {
  type: "event";
  position: number;
  /** Opaque. Save it with your state, and resume after it. It holds the position and the next two. */
  place: string;
  history: number;
  checksum: number;
  id: string;
  timestamp: number;
  /** World time: the length of the rounds before it. */
  time_ms: number;
  broadcaster: string;
  topic?: string;
  payload: Buffer;
}

/** `count` events came after their place had passed. No peer has them: the world is intact. */
export interface LateGap {
  type: "gap";
  reason: "late";
  after: number;
  count: number;
}

/** This stream lacks positions `after + 1` to `through`. Load a snapshot, since the next read throws `Lost`. */
export interface LostGap {
  type: "gap";
  reason: "lost";
  after: number;
  through: number;
  place: string;
  history: number;
  checksum: number;
}

/** The player `peer` joined or left. Only a world made with `presence` has these. */
export interface Presence {
  type: "presence";
  position: number;
  place: string;
  history: number;
  checksum: number;
  time_ms: number;
  peer: string;
  joined: boolean;
}

/** The world's time has reached one that was given to `wakeAt`. It takes no position. */
export interface Time {
  type: "time";
  /** A stream that resumes after this throws `GivenUp` if an earlier event follows, as after a recovery. */
  place: string;
  time_ms: number;
}

/** This game's snapshot at `position` differs from other games'. Load a snapshot before going on. */
export interface Desync {
  type: "desync";
  position: number;
}

export type Item = Event | Presence | Time | Desync | LateGap | LostGap;

/**
 * A place in the stream: the `place` of an item, a receipt, a snapshot or a cursor, or that thing itself.
 * A bare position will do where it can mean only one event.
 */
export type Place = string | { place: string } | Bookmark | number;

/** A position, with what tells it from any other of that number. */
export interface Bookmark {
  position: number;
  history?: number;
  checksum?: number;
}

/** A place as the peer takes it. The peer puts the parts together. */
export function parsePlace(given: Place): { place: string | number; history?: number; checksum?: number } {
  if (typeof given !== "object") return { place: given };
  const { place, position, history, checksum } = given as Bookmark & { place?: string };
  // A copy of an item may have been given another position. A status has its checksum only in its place.
  const isStatus = checksum === undefined && parseInt(place ?? "") === position;
  return place !== undefined && (position === undefined || history === undefined || isStatus)
    ? { place }
    : { place: position, history, checksum };
}

/** An item from its JSON, unless this package does not know its kind. It may throw `Refused`. */
export function parseItem(it: any): Item | undefined {
  if (it.reason === "given_up") throw new GivenUp(it.message, it.stands);
  if (it.error === "lost") throw new Lost(it.message, it.through);
  if (it.type === "refusal") throw new Refused(it.error, it.message, it.retry_after_ms);
  if (it.type === "event") return { ...it, payload: Buffer.from(it.payload, "base64") };
  return ["presence", "time", "desync", "gap"].includes(it.type) ? it : undefined;
}

export interface PublishOptions {
  /** Calls with the same key make one event. */
  key?: string;
  /** For a retry after a restart: a position from before the key's first use. Even a late retry then makes no second event. */
  after?: number;
  topic?: string;
}

/** The proof that an event was accepted. */
export interface Receipt {
  id: string;
  position: number;
  place: string;
}

/** What became of a key. `never` holds until it is published again. */
export type Fate = ({ fate: "delivered" } & Receipt) | { fate: "pending" | "never" | "unknown" };

/** The game's state just after the event at `position`. It is also the `Place` to resume after. */
export interface Snapshot {
  position: number;
  place: string;
  checksum?: number;
  data: Buffer;
}

export type Cause =
  | "no_answer"
  | "fetching_roster"
  | "choosing_start"
  | "awaiting_place"
  | "rejoining"
  | "replaying"
  | "sitting_out"
  | "publishing"
  | "awaiting_seat"
  | "suspended"
  | "keys_unknown"
  | "throttled"
  | "outnumbered"
  | "stalled"
  | "resuming"
  | "folder_is_copy"
  | "folder_is_behind"
  | "disk_stalled"
  | "recoveries_unknown"
  | "given_checkpoint_gone"
  | "checkpoint_not_served"
  | "no_root"
  | "lasting_contacts_disagree"
  | "lasting_contacts_silent"
  | "contacts_disagree"
  | "contacts_silent"
  | "lone_contact"
  | "too_old"
  | "resting"
  | "delayed"
  | "conflicting_proofs"
  | "given_up"
  | "stopped";

export type Reach =
  | "public"
  | "port_opened"
  | "this_machine"
  | "not_asked"
  | "no_upnp"
  | "router_refused"
  | "double_nat"
  | "name_not_found"
  | "name_only"
  | "router_offline"
  | "small_mtu";

/** What the peer is doing, and why. It is no part of the order, so keep it out of the game's rules. */
export interface State {
  state: "joining" | "catching_up" | "live" | "holding" | "diverged" | "stopped";
  cause: Cause;
  /** The cause, for people. */
  reason: string;
}

/** A peer's account of itself. */
export interface Status extends State {
  /** From where others can dial it. */
  reach: Reach;
  /** The same, and what to do about it, for people. */
  reach_reason: string;
  contact: string;
  /** Its directory is a copy, and the world has not gone on with it yet. */
  is_copy: boolean;
  members: number;
  position: number;
  /** The place of that position. Read after it to get only what is new. */
  place: string;
  /** What another peer can be given to `trust`. */
  checkpoint: string | null;
  /** The world's time, as far as it has delivered. Show it, but keep it out of the game's rules. */
  time_ms: number;
  /** The rules that the world names, which may be empty. */
  rules: string;
}

/** Who answered a roll call. A recovery from it keeps every event up to `position`. */
export interface Roll {
  /** Who is needed and what could be lost, to show to the owner. */
  summary: string;
  position: number;
  /** The contacts of the members that did not answer. */
  missing: string[];
}

/** A call failed. `code` says why, such as `directory_in_use`; `docs/errors.md` lists them. */
export class MurmurationError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** The call had no effect, and never will. */
export class Refused extends MurmurationError {
  override name = "Refused";

  constructor(
    code: string,
    message: string,
    /** When the same call has a fair chance, if waiting can help. */
    readonly retryAfterMs?: number,
  ) {
    super(code, message);
  }
}

/** The embedded peer is no longer running. Start another on the same directory. */
export class Stopped extends Refused {
  override name = "Stopped";

  constructor(
    message: string,
    /** The code of what stopped it, such as `disk_full`. */
    override readonly cause: string,
  ) {
    super("stopped", message);
  }
}

/**
 * The owner's recovery gave up the events after position `stands`, so the stream has ended. Stop the
 * peer and `repair` it, then go on from a state that is no later than `stands`.
 */
export class GivenUp extends Refused {
  override name = "GivenUp";

  constructor(
    message: string,
    readonly stands: number,
  ) {
    super("given_up", message);
  }
}

/** A stream or a showdown lacks events. Load a snapshot from `through` on. */
export class Lost extends Refused {
  override name = "Lost";
  constructor(
    message: string,
    readonly through: number,
  ) {
    super("lost", message);
  }
}

/** The call may yet take effect. To settle a `publish`, repeat it with `key`. */
export class Unknown extends MurmurationError {
  override name = "Unknown";
  key?: string;
}
