/** A peer inside this program. */

import { randomUUID } from "node:crypto";
import { createRequire } from "node:module";

import { commitReveal, type Players, type Revealed, type Showdown, type Stream, withWakeUps } from "./game.js";
import type { Fate, Item, Place, Receipt, Roll, Snapshot, Status } from "./types.js";
import { GivenUp, Lost, parseItem, parsePlace, Refused, Stopped, Unknown } from "./types.js";

/** How to run a peer. A first run needs `found` or `join`; a restart needs neither. */
export interface PeerOptions {
  /** The path of the world's file. */
  world: string;
  /** This peer's own directory, for its key and its log. */
  dataDir: string;
  /** The rules that this game plays by. If the world names others, it fails as `other_rules`. */
  rules?: string;
  /** Whether this is the world's first peer. */
  found?: boolean;
  /** The `contact` of some members. */
  join?: string[];
  /** Take `dataDir` for the latest there is, although it is a copy: for one start, after a move. */
  trustFolder?: boolean;
  /** A small file on another volume, by which to notice that `dataDir` was rolled back. */
  counterFile?: string;
  /** A member's `checkpoint`, to start from if this peer cannot follow the history. */
  trust?: string;
  /** Publish and deliver, but never sit on the council: for a weak line or machine. */
  followOnly?: boolean;
  /** The UDP address to use, as `IP:PORT`. Any, by default. */
  listen?: string;
  /** The address that others should dial, when a forwarded port makes it differ from `listen`. */
  advertise?: string;
  /** Never ask the home router to forward a port. */
  noPortMapping?: boolean;
  /** The owner's certificate for this peer's key, if the world asks for one. */
  certificate?: string;
  /** How much log to keep. 1 GiB by default. */
  retentionBytes?: number;
  /** How much to carry for players behind NAT. Nothing by default. */
  relayBytesPerS?: number;
}

/**
 * Writes the file of a new world, and its owner's key beside it. It never overwrites. `settings`
 * are those of `murmuration world new`, such as `{ roundMs: 10 }` for a LAN.
 */
export async function createWorld(
  path: string,
  settings: Record<string, number | boolean | string> = {},
): Promise<void> {
  await openBridge()({ call: "create_world", path, settings: snakeCase(settings) });
}

/**
 * Drops from a stopped peer all that the owner's recovery gave up, so that it can join again. It
 * resolves to the last position that stands, unless there was nothing to drop.
 */
export async function repair(dataDir: string): Promise<number | undefined> {
  return (await openBridge()({ call: "repair", data_dir: dataDir })).ok?.stands;
}

/** A peer on threads of its own. Like a server, it keeps the program alive until it is stopped. */
export class Peer {
  /** Resolves when the peer has stopped, with a sentence that says why. */
  readonly stopped: Promise<string>;
  readonly #call: Call;
  #streams = 0;
  #ending = false;

  private constructor(
    call: Call,
    /** Its public key, which is the `broadcaster` of its events. */
    readonly id: string,
  ) {
    this.#call = call;
    this.stopped = call({ call: "stopped" }).then(({ ok }) => {
      running.delete(this);
      return ok;
    });
    running.add(this);
  }

  /** Resolves once the log is recovered. The peer then joins by itself. */
  static async start(options: PeerOptions): Promise<Peer> {
    const call = openBridge();
    return new Peer(call, (await call({ call: "start", options: snakeCase(options) })).ok);
  }

  /** What the peer is doing. */
  async status(): Promise<Status> {
    return (await this.#call({ call: "status" })).ok;
  }

  /** Resolves once the peer can publish. */
  async live(): Promise<void> {
    await this.#call({ call: "live" });
  }

  /**
   * Publishes one event, and resolves when it has its place in the order. Events keep the order of
   * these calls. A peer that is not live, or is over its share of a busy world, throws `Refused`.
   * Give a `key` of your own if the call might be repeated after this program restarts.
   */
  async publish(payload: Uint8Array | string, key?: string): Promise<Receipt> {
    const data = typeof payload === "string" ? Buffer.from(payload) : payload;
    const keyed = { key: key ?? randomUUID(), is_key_new: key === undefined };
    return (await this.#call({ call: "publish", ...keyed }, data)).ok;
  }

  /** What became of `key`, which was first used after position `after`. Publishes nothing. */
  async lookUp(key: string, after = 0): Promise<Fate> {
    return (await this.#call({ call: "look_up", key, after })).ok;
  }

  /**
   * Everything after a place: nothing twice, and nothing skipped. It ends on `signal` or
   * when the game stops its peer, and throws `Stopped` if anything else does. It throws `GivenUp` if
   * the owner's recovery has given up what was read.
   */
  events(place: Place = 0, signal?: AbortSignal): Stream {
    return withWakeUps(this.#items(place, signal));
  }

  async *#items(place: Place, signal?: AbortSignal): AsyncGenerator<Item, void> {
    const { position: after, history } = parsePlace(place);
    const stream = this.#streams++;
    let giveUp = () => {};
    const onAbort = () => giveUp();
    signal?.addEventListener("abort", onAbort);
    try {
      while (!signal?.aborted) {
        const { ok } = await new Promise<{ ok: unknown[] }>((resolve, reject) => {
          giveUp = () => resolve({ ok: [] });
          this.#call({ call: "read", stream, after, history }).then(resolve, reject);
        });
        for (const item of ok.map(parseItem)) if (item && !signal?.aborted) yield item;
      }
    } catch (error) {
      if (!(error instanceof Stopped && this.#ending)) throw error;
    } finally {
      signal?.removeEventListener("abort", onAbort);
      await this.#call({ call: "forget", stream });
    }
  }

  /** Stores the game's state, and offers it to newcomers. All must pick the same positions. */
  async putSnapshot(position: number, data: Uint8Array): Promise<void> {
    await this.#call({ call: "put_snapshot", position }, data);
  }

  /** This game's newest snapshot from `atLeast` on, or else one that the world has sealed. */
  async snapshot(atLeast = 0): Promise<Snapshot | undefined> {
    const { ok, data } = await this.#call({ call: "snapshot", at_least: atLeast });
    return ok === null ? undefined : { position: ok, data };
  }

  /** Who is in the world. Show this list, and let the game's rules go by `presence` items alone. */
  async players(): Promise<Players> {
    return (await this.#call({ call: "players" })).ok;
  }

  /**
   * Follows a showdown, for dice and sealed bids. Every copy of the game calls this when its rules open
   * one, and awaits the result when its stream wakes it at `revealByMs`. With a `value` this peer also
   * takes part; for a die, pass an empty one. It may be called again, as when a player decides to bid.
   * A player's first commitment counts, and any call reveals it. It may throw `Lost`.
   */
  commitReveal(terms: Showdown, value?: Uint8Array | string): Promise<Revealed> {
    return commitReveal(terms, value, async (showdown) => {
      return (await this.#call({ call: "commit_reveal", showdown })).ok;
    });
  }

  /** Gives the running peer other contacts, or a checkpoint to trust, when its status asks for one. */
  async setRoots(roots: { join?: string[]; trust?: string; lastingContacts?: string[] }): Promise<void> {
    const { join, trust, lastingContacts } = roots;
    await this.#call({ call: "set_roots", roots: { join, trust, lasting_contacts: lastingContacts } });
  }

  /** Asks who is there and what a recovery would lose. It takes a few seconds. */
  async callRoll(): Promise<Roll> {
    return (await this.#call({ call: "call_roll" })).ok;
  }

  /**
   * Goes on without those missing from `roll`, given the path of the owner's key. It can lose
   * accepted events, so first show the owner `roll.summary`.
   */
  async recover(roll: Roll, ownerKey: string): Promise<void> {
    await this.#call({ call: "recover", roll, owner_key: ownerKey });
  }

  /** Leaves the world gracefully, which takes up to 10 s, and frees the port and directory. */
  async leave(): Promise<void> {
    this.#ending = true;
    await this.#call({ call: "leave" });
  }

  /** Stops at once, without telling the world, and frees the port and directory. */
  async stop(): Promise<void> {
    this.#ending = true;
    await this.#call({ call: "stop" });
  }
}

/** A peer whose bridge is garbage-collected stops, so running ones are kept here. */
const running = new Set<Peer>();

type Call = (
  request: Record<string, unknown>,
  data?: Uint8Array,
) => Promise<{ ok: any; data: Buffer }>;

/** Loads the native half only now, so that `Client` works on a platform that has none. */
function openBridge(): Call {
  const file = `../native/${process.platform}-${process.arch}.node`;
  const bridge = new (createRequire(import.meta.url)(file).Bridge)();
  return async (request, bytes = new Uint8Array()) => {
    const [json, data] = await bridge.call(JSON.stringify(request), bytes);
    const { ok, error, message, stands, through } = JSON.parse(json);
    if (error === "given_up") throw new GivenUp(message, stands);
    if (error === "lost") throw new Lost(message, through);
    if (error === "unknown") throw Object.assign(new Unknown(error, message), { key: request.key });
    if (error) throw new (error === "stopped" ? Stopped : Refused)(error, message);
    return { ok, data };
  };
}

function snakeCase(fields: object): object {
  const rename = (name: string) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
  return Object.fromEntries(Object.entries(fields).map(([name, value]) => [rename(name), value]));
}
