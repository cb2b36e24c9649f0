/** A peer inside this program. */

import { commitReveal, type Players, type Revealed, type Showdown, type Stream, type StreamOptions, withWakeUps } from "./game.js";
import { NumberedKeys } from "./keys.js";
import { loadNative } from "./native.js";
import type { Fate, Item, Place, PublishOptions, Receipt, Roll, Snapshot, State, Status } from "./types.js";
import { GivenUp, Lost, parseItem, parsePlace, Refused, Stopped, Unknown } from "./types.js";

/** The settings that can change later. `murmuration world set --help` explains each. */
export interface Settings {
  /** How many times the owner has changed them. */
  revision: number;
  certified: boolean;
  clientsReadOnly: boolean;
  publisherBytesPerS: number;
  capacityBytesPerS: number;
  liarsPercent: number;
  seats: number;
  rollbacks: number | null;
  epochRounds: number;
  lastingContacts: string[] | null;
}

/** A new world's settings. */
export interface WorldSettings {
  /** The path of the module with the game's rules, as `buildGame` or `murmuration game build` makes it. */
  game?: string;
  /** The game and the version of its rules, in at most 128 bytes. */
  rules?: string;
  /** Put joins and leaves in the stream, each at a position of its own. */
  presence?: boolean;
  /** The longest that a round lasts, 100 by default. A small world ends its rounds sooner by itself. */
  roundMs?: number;
  /** The only peers that may vote: public keys, or `"host"`. No other's vote is waited for, and they alone decide its rounds. */
  voters?: string[];
  /** Admit only players that the owner has certified. */
  certified?: boolean;
  /** The most that one peer may publish, with signatures and headers. 512 KiB by default. */
  publisherBytesPerS?: number;
  /** The most that all peers together may publish. 1.25 MiB by default. */
  capacityBytesPerS?: number;
  /** The share of the members that may lie, from 0 to 25. 10 by default. */
  liarsPercent?: number;
  /** The most members that sit on the council at once. 2,048 by default. */
  seats?: number;
  /** How many seats may come back from an outage with an old copy of their logs. By default a
   * council of up to 9 waits for every seat once most have been rebooted, and a larger one for over two thirds. */
  rollbacks?: number;
  /** About how many rounds a council sits for. 640 by default. */
  epochRounds?: number;
}

/** Ends the wait for a call, which then throws the signal's reason. What the call began goes on. */
export interface Abortable {
  signal?: AbortSignal;
}

/**
 * How to run a peer. Give one of `host`, `ticket` and `world`. With none of them, the peer comes back to
 * the world that it has hosted, or joined with a ticket.
 */
export interface PeerOptions extends Abortable {
  /** Host the world in `dataDir`. If there is none, it is created with these settings. One that exists must have them. */
  host?: WorldSettings;
  /** Join with this, from a member's `ticket()`. */
  ticket?: string;
  /** The path of the world's file. A first run then needs `found` or `join`. */
  world?: string;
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
  /** Declare that no game runs here. Where the voters do, most other members decide which snapshot is sealed. */
  noGame?: boolean;
  /** The UDP address to use, as `IP:PORT`. Any, by default. */
  listen?: string;
  /** The address that others should dial, when a forwarded port makes it differ from `listen`. */
  advertise?: string;
  /** A host name that leads to this peer's port, for its tickets and in place of `advertise`. */
  publicName?: string;
  /** Never ask the home router to forward a port. */
  noPortMapping?: boolean;
  /** Look for the world's peers on the local network. By default a peer does, unless it has a `world`. */
  searchLan?: boolean;
  /** Serve browsers and other clients on this UDP and TCP address, such as "0.0.0.0:0". */
  gateway?: string;
  /** What clients should dial, if a forwarded port or a proxy stands in front of `gateway`. */
  gatewayAddress?: string;
  /** The owner's certificate for this peer's key, if the world asks for one. */
  certificate?: string;
  /** How much log to keep. 1 GiB by default. */
  retentionBytes?: number;
  /** How much to carry for players behind NAT. By default 20 Mbit/s at a host, and else nothing. */
  relayBytesPerS?: number;
}

/** Writes the file of a new world, and its owner's key beside it. It never overwrites. */
export async function createWorld(path: string, settings: WorldSettings = {}): Promise<void> {
  await openBridge()({ call: "create_world", path, settings: snakeCase(settings) });
}

/** The public key of the peer in `dataDir`, for the owner to certify. It need not have run. */
export async function peerId(dataDir: string): Promise<string> {
  return (await openBridge()({ call: "owner", order: { peer_id: dataDir } })).ok;
}

/**
 * A certificate for the key `player`, given the paths of the world's file and its owner's key. It lifts
 * any earlier ban. One `account` may have several keys.
 */
export async function certify(
  world: string,
  ownerKey: string,
  player: string,
  { days = 90, account }: { days?: number; account?: string } = {},
): Promise<string> {
  const order = { certify: { world, owner_key: ownerKey, player, days, account } };
  return (await openBridge()({ call: "owner", order })).ok;
}

/**
 * Drops from a stopped peer all that the owner's recovery gave up, so that it can join again. It
 * resolves to the last position that stands, unless there was nothing to drop.
 */
export async function repair(dataDir: string): Promise<number | undefined> {
  return (await openBridge()({ call: "repair", data_dir: dataDir })).ok?.stands;
}

/** What a `Session` needs of its peer. */
export let internals: (peer: Peer) => { call: Call; isEnding: boolean };

/**
 * A peer on threads of its own. Like a server, it keeps the program alive until it is stopped. With
 * `await using`, it leaves the world at the end of the block.
 */
export class Peer implements AsyncDisposable {
  /** Resolves when the peer has stopped, with a sentence that says why. A session's repair is no stop. */
  readonly stopped: Promise<string>;
  readonly #call: Call;
  readonly #keys = new NumberedKeys();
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

  static {
    internals = (peer) => ({ call: peer.#call, isEnding: peer.#ending });
  }

  /** Resolves once the log is recovered. The peer then joins by itself. An aborted start leaves no peer running. */
  static async start({ signal, host, ...rest }: PeerOptions): Promise<Peer> {
    signal?.throwIfAborted();
    const [call, options] = [openBridge(), { ...snakeCase(rest), host: host && snakeCase(host) }];
    const peer = new Peer(call, (await call({ call: "start", options })).ok);
    if (signal?.aborted) await peer.stop();
    signal?.throwIfAborted();
    return peer;
  }

  /** A string with which a friend can join. Share it as you would a password, and see `reach` in the status. */
  async ticket(): Promise<string> {
    return (await this.#call({ call: "ticket" })).ok;
  }

  /** A string with which a client can join, unless this peer knows of no gateway. */
  async link(): Promise<string | null> {
    return (await this.#call({ call: "link" })).ok;
  }

  /** The present state, and then each change, until `signal` or the peer's stop. A slow reader skips some. */
  async *states(signal?: AbortSignal): AsyncGenerator<State, void> {
    try {
      for (let last; ; ) {
        const { ok }: { ok?: State } = await this.#call({ call: "next_state", last }, { signal });
        if (!ok) return;
        last = [ok.state, ok.cause];
        yield ok;
      }
    } catch (error) {
      if (!signal?.aborted) throw error;
    }
  }

  /** What the peer is doing. */
  async status(): Promise<Status> {
    return (await this.#call({ call: "status" })).ok;
  }

  /** Resolves once the peer can publish. */
  async live({ signal }: Abortable = {}): Promise<void> {
    await this.#call({ call: "live" }, { signal });
  }

  /**
   * Publishes one event, and resolves when it has its place in the order. Events keep the order of
   * these calls. A peer that is not live, or is over its share of a busy world, throws `Refused`.
   * Give a `key` of your own if the call might be repeated after this program restarts. If `signal` ends
   * the wait, the event is still on its way, so the call throws `Unknown` with its key.
   */
  async publish(payload: Uint8Array | string, how: string | (Abortable & PublishOptions) = {}): Promise<Receipt> {
    const { key, topic, after, signal }: Abortable & PublishOptions = typeof how === "string" ? { key: how } : how;
    signal?.throwIfAborted();
    const data = typeof payload === "string" ? Buffer.from(payload) : payload;
    const keyed = { key: key ?? this.#keys.next(), is_key_new: key === undefined };
    try {
      return (await this.#call({ call: "publish", topic, after, ...keyed }, { data, signal })).ok;
    } catch (error) {
      if (error instanceof Refused) this.#keys.heed(error.code);
      if (error !== signal?.reason) throw error;
      const unknown = new Unknown("unknown", "the wait was aborted, and the event is still on its way");
      throw Object.assign(unknown, { key: keyed.key, cause: error });
    }
  }

  /** What became of `key`, which was first used after position `after`. Publishes nothing. */
  async lookUp(key: string, after = 0): Promise<Fate> {
    return (await this.#call({ call: "look_up", key, after })).ok;
  }

  /**
   * Everything after a place: nothing twice, and nothing skipped. It ends on `signal` or
   * when the game stops its peer, and throws `Stopped` if anything else does. It throws `GivenUp` if
   * the owner's recovery has given up what was read, and `Lost` if it is read past a `lost` gap.
   */
  events(place: Place = 0, how?: AbortSignal | StreamOptions): Stream {
    return withWakeUps(place, how ?? {}, (_, options) => this.#items(place, options));
  }

  async *#items(place: Place, { signal, allowGaps }: StreamOptions): AsyncGenerator<Item, void> {
    const { place: after, history, checksum } = parsePlace(place);
    const stream = this.#streams++;
    try {
      while (!signal?.aborted) {
        const { ok } = await this.#call({ call: "read", stream, after, history, checksum, allow_gaps: Boolean(allowGaps) }, { signal });
        for (const item of (ok as unknown[]).map(parseItem)) if (item && !signal?.aborted) yield item;
      }
    } catch (error) {
      if (!(error instanceof Stopped && this.#ending) && !signal?.aborted) throw error;
    } finally {
      await this.#call({ call: "forget", stream });
    }
  }

  /** Stores the game's state after an item, and offers it to newcomers. All must pick the same positions. */
  async putSnapshot(place: Place, data: Uint8Array): Promise<void> {
    await this.#call({ call: "put_snapshot", ...parsePlace(place) }, { data });
  }

  /** This game's newest snapshot from `atLeast` on, or else one that the world has sealed. */
  async snapshot(atLeast = 0, { signal }: Abortable = {}): Promise<Snapshot | undefined> {
    const { ok, data } = await this.#call({ call: "snapshot", at_least: atLeast }, { signal });
    return ok === null ? undefined : { ...ok, checksum: ok.checksum ?? undefined, data };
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
  async callRoll({ signal }: Abortable = {}): Promise<Roll> {
    return (await this.#call({ call: "call_roll" }, { signal })).ok;
  }

  /**
   * Hands over its seat in about 2 s, so that the others play on while this machine sleeps. It rejects if it
   * could not. Either way it takes no event until `resume`.
   */
  async suspend(): Promise<void> {
    await this.#call({ call: "suspend" });
  }

  /** Has a suspended peer catch up and join again. */
  async resume(): Promise<void> {
    await this.#call({ call: "resume" });
  }

  /** Bans the key `player` and voids its certificates, given the path of the owner's key. */
  async ban(player: string, ownerKey: string): Promise<void> {
    await this.#call({ call: "owner", order: { ban: { player, owner_key: ownerKey } } });
  }

  /** Names the only peers that may vote, by their keys. It resolves once that is sealed. */
  async nameVoters(voters: string[], ownerKey: string): Promise<void> {
    await this.#call({ call: "owner", order: { name_voters: { voters, owner_key: ownerKey } } });
  }

  /**
   * Serves the HTTP API, the metrics and the status page until the peer stops. A bare port is on loopback,
   * and 0 picks a free one. It resolves to the page's address, which holds the token.
   */
  async serveApi(address: string | number = 0): Promise<string> {
    return (await this.#call({ call: "serve_api", address: String(address) })).ok;
  }

  /** The settings that the owner can change, as far as this peer has followed its world. */
  async settings(): Promise<Settings> {
    return parseSettings((await this.#call({ call: "owner", order: "settings" })).ok);
  }

  /** Changes some settings, given the path of the owner's key. It resolves once that is sealed. */
  async changeSettings(ownerKey: string, settings: Partial<Omit<Settings, "revision">>): Promise<Settings> {
    const order = { change_settings: { settings: snakeCase(settings), owner_key: ownerKey } };
    return parseSettings((await this.#call({ call: "owner", order })).ok);
  }

  /**
   * Goes on without those missing from `roll`, given the path of the owner's key. It can lose
   * accepted events, so first show the owner `roll.summary`.
   */
  async recover(roll: Roll, ownerKey: string): Promise<void> {
    await this.#call({ call: "recover", roll, owner_key: ownerKey });
  }

  /** Leaves the world gracefully, in about 2 s among friends and up to 10 s elsewhere, and frees the port and directory. `signal` stops the peer at once. */
  async leave({ signal }: Abortable = {}): Promise<void> {
    this.#ending = true;
    try {
      await this.#call({ call: "leave" }, { signal });
    } finally {
      await this.stop();
    }
  }

  async [Symbol.asyncDispose](): Promise<void> {
    try {
      if (!this.#ending && running.has(this)) await this.leave();
    } catch (error) {
      // It could not hand over its seat, or was being repaired. It has stopped all the same, and an error would hide the outcome of the block.
      if (!(error instanceof Stopped && ["holding", "shut_down"].includes(error.cause))) throw error;
      if (error.cause === "holding") process.emitWarning(error.message);
    }
    await this.stopped;
  }

  /** Stops at once, without telling the world, and frees the port and directory. */
  async stop(): Promise<void> {
    this.#ending = true;
    await this.#call({ call: "stop" });
  }
}

/** A peer whose bridge is garbage-collected stops, so running ones are kept here. */
const running = new Set<Peer>();

export interface Call {
  (request: Record<string, unknown>, extra?: Abortable & { data?: Uint8Array }): Promise<{ ok: any; data: Buffer }>;
  /** A call of the game layer. `crates/game/src/shell` lists them. */
  game(verb: string, request: unknown): any;
  /** One of those that only reads. It still answers once the session has ended. */
  read(request: unknown): any;
  /** Only a page has this, since a member stores a move within its call. */
  stored?(): Promise<Error | undefined> | undefined;
}

export function openBridge(): Call {
  const bridge = new (loadNative().Bridge)();
  const call: Call = async (request, { data: bytes = new Uint8Array(), signal } = {}) => {
    signal?.throwIfAborted();
    const [json, data] = await untilAborted(bridge.call(JSON.stringify(request), bytes), signal);
    return { ok: unpack(json, request.key), data };
  };
  call.game = (verb, request) => unpack(bridge.game(verb, JSON.stringify(request)));
  call.read = (request) => call.game("call", request);
  return call;
}

function unpack(json: string, key?: unknown): any {
  const { ok, error, message, stands, through, cause, retry_after_ms } = Object.setPrototypeOf(JSON.parse(json), null);
  if (error === "given_up") throw new GivenUp(message, stands);
  if (error === "lost") throw new Lost(message, through);
  if (error === "unknown") throw Object.assign(new Unknown(error, message), { key });
  if (error === "stopped") throw new Stopped(message, cause ?? "left");
  if (error) throw new Refused(error, message, retry_after_ms);
  return ok;
}

function untilAborted<T>(answer: Promise<T>, signal?: AbortSignal): Promise<T> {
  if (!signal) return answer;
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort);
    answer.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}

function parseSettings(fields: object): Settings {
  const rename = (name: string) => name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
  return Object.fromEntries(Object.entries(fields).map(([name, value]) => [rename(name), value])) as Settings;
}

function snakeCase(fields: object): object {
  const rename = (name: string) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
  return Object.fromEntries(Object.entries(fields).map(([name, value]) => [rename(name), value]));
}
