/** Wake-ups, the list of players, and showdowns. */

import { type Item, parsePlace, type Place } from "./types.js";

/** One reader of a peer's stream. */
export interface Stream extends AsyncGenerator<Item, void> {
  /**
   * Asks for one `time` item at a world time, even if nobody publishes. At every peer it comes after
   * all that is earlier, and before all that is not. It takes no position, so save the game only
   * straight after an item that has one.
   */
  wakeAt(timeMs: number): void;
}

/** How to read a stream. A signal alone stands for `{ signal }`. */
export interface StreamOptions {
  /** Ends the stream. */
  signal?: AbortSignal;
  /** Read on past a `lost` gap, for a reader that needs no whole history. Otherwise the next read throws `Lost`. */
  allowGaps?: boolean;
}

/** Reads a peer's items. `place` gives that of the last one which the game has had, to connect again. */
type Read = (place: () => Place, options: StreamOptions) => AsyncGenerator<Item, void>;

/** A place with the time that its reader has been told since, which follows its `~`. */
function withTime(given: Place, timeMs: number): string {
  const { place, history, checksum } = parsePlace(given);
  const [start, told = 0] = String(place).split("~");
  return `${start}${history == null ? "" : `@${history}`}${checksum ? `:${checksum}` : ""}~${Math.max(Number(told), Math.floor(timeMs))}`;
}

/** Places the game's wake-ups among the peer's items, whose own `time` items only move the clock. */
export function withWakeUps(place: Place, how: AbortSignal | StreamOptions, read: Read): Stream {
  const items = read(() => place, "aborted" in how ? { signal: how } : how);
  const wakeUps: number[] = [];
  let now = 0;
  function* due(): Generator<Item> {
    while (wakeUps[0] <= now) yield { type: "time", place: (place = withTime(place, wakeUps[0])), time_ms: wakeUps.shift()! };
  }
  async function* merged(): AsyncGenerator<Item, void> {
    for await (const item of items) {
      if ("time_ms" in item) now = Math.max(now, item.time_ms);
      for (const wakeUp of due()) yield wakeUp;
      if (item.type === "time") continue;
      if ("place" in item) place = item.place;
      yield item;
      for (const wakeUp of due()) yield wakeUp;
    }
  }
  function wakeAt(timeMs: number) {
    const before = wakeUps.findLastIndex((other) => other <= timeMs);
    if (wakeUps[before] !== timeMs) wakeUps.splice(before + 1, 0, timeMs);
  }
  return Object.assign(merged(), { wakeAt });
}

/** Who is in the world as of `position`, which may be ahead of the game's stream. */
export interface Players {
  position: number;
  ids: string[];
}

/** A showdown's own events start with this. A game skips them. */
export const SHOWDOWN_PREFIX = Buffer.from("\xffshowdown", "latin1");

/** The terms of one commit and reveal. Every copy of the game must derive the same from its state. */
export interface Showdown {
  name: string;
  /** The position that opened it. */
  after: number;
  commitByMs: number;
  revealByMs: number;
  /** Who may take part. With none, any member may. */
  players?: string[];
}

/** The result of a showdown, which is the same at every peer. */
export class Revealed {
  /** By player, what each committed to and revealed in time. */
  readonly values: Map<string, Buffer>;
  /** Those who committed and did not reveal. Make that no better than losing. */
  readonly withheld: string[];
  /** 32 random bytes, unless nobody revealed. */
  readonly seed?: Buffer;

  constructor(json: { values: Record<string, string>; withheld: string[]; seed: string | null }) {
    const bytes = (text: string) => Buffer.from(text, "base64");
    this.values = new Map(Object.entries(json.values).map(([id, value]) => [id, bytes(value)]));
    this.withheld = json.withheld;
    this.seed = json.seed === null ? undefined : bytes(json.seed);
  }

  /** A die's face, from 1 to `sides`. */
  roll(sides: number): number | undefined {
    return this.seed && this.seed.reduce((rest, byte) => (rest * 256 + byte) % sides, 0) + 1;
  }
}

/** Makes a showdown's call through `send`. */
export function commitReveal(
  { name, after, commitByMs, revealByMs, players }: Showdown,
  value: Uint8Array | string | undefined,
  send: (call: object) => Promise<any>,
): Promise<Revealed> {
  const base64 = value === undefined ? null : Buffer.from(value).toString("base64");
  const times = { commit_by_ms: commitByMs, reveal_by_ms: revealByMs };
  const result = send({ name, after, ...times, players, value: base64 }).then((it) => new Revealed(it));
  // A game awaits it only at its wake-up, and an earlier failure must not end the program.
  result.catch(() => {});
  return result;
}
