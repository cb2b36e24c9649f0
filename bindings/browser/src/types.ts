/** What a client gives. */

interface Placed {
  /** Opaque. Save it with your state, and start after it, at a client or at a member. */
  place: string;
  /** World time: the length of the rounds before it. */
  time_ms: number;
}

/** An event in the order. `position` is the same at every client and member. */
export interface Event extends Placed {
  type: "event";
  position: number;
  id: string;
  broadcaster: string;
  topic: string | null;
  payload: Uint8Array;
}

/** The member `peer` joined or left. Only a world made with `presence` has these. */
export interface Presence extends Placed {
  type: "presence";
  position: number;
  peer: string;
  joined: boolean;
}

/** The world's time has moved on, or has gone back since rounds with no events were given up. It takes no position. */
export interface Time extends Placed {
  type: "time";
}

/** No gateway retains positions `after + 1` to `through`. The next read fails, unless gaps are allowed. */
export interface LostGap extends Placed {
  type: "gap";
  reason: "lost";
  after: number;
  through: number;
}

/** The game's state just after the event at `position`. It can only be a stream's first item. */
export interface Snapshot {
  type: "snapshot";
  position: number;
  place: string;
  /** All of it, unless the client takes only some topics. */
  data: Uint8Array;
  /** Otherwise the state of each of those that has any. */
  topics: Record<string, Uint8Array>;
}

export type Item = Event | Presence | Time | LostGap | Snapshot;

/** The proof that an event was accepted. */
export interface Receipt {
  id: string;
  position: number;
  place: string;
}

export type State = "joining" | "catching_up" | "live" | "holding" | "stopped";

export interface Status {
  state: State;
  /** Why, in a sentence for people. */
  reason: string;
  round: number;
  place: string;
  time_ms: number;
  /** The address of the gateway that serves it. */
  gateway: string | null;
  /** How often it has moved to another gateway. */
  moves: number;
  /** The last gateway that it left, and why. */
  last_fault: string | null;
}
