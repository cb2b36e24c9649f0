/** A client in a page. Every decision is made in WebAssembly, and this gives it sockets, a timer and storage. */

import { dial, type Transports } from "./dial.js";
import { errorOf, Refused, Stopped, Unknown } from "./errors.js";
import { Outbox } from "./outbox.js";
import type { Pipe } from "./pipe.js";
import { keepSnapshot, loadSnapshot } from "./snapshot.js";
import { claim, type KeyOptions, random, Shelf } from "./storage.js";
import type { Item, Receipt, Status } from "./types.js";
import { UsedKeys } from "./retries.js";
import { encoder, instantiate, type Span, type Wasm } from "./wasm.js";

export interface ClientOptions extends KeyOptions {
  /** The only topics to take and to publish in. Without this it takes every event. */
  topics?: string[];
  /**
   * Where the stream begins: after a place or a position, or at "recent", which is quickest. By default it is
   * "snapshot": with the newest sealed one, or at the world's beginning if there is none.
   */
  start?: "snapshot" | "recent" | (string & {}) | number;
  /** The owner's certificate for `playerId()`, if the world asks for one. */
  certificate?: string;
  transports?: Transports;
  /** Read on past a `lost` gap. Otherwise the read after one ends the client with `lost`. */
  allowGaps?: boolean;
  /** The client ends with `given_up` if the world takes back the time of a `time` item, unless this is false. */
  heedTime?: boolean;
  /** How long `join` may go without a gateway, or without getting any further. By default those are 10 s and 30 s. */
  timeoutMs?: number;
}

export interface PublishOptions {
  topic?: string;
  /** Calls with the same key make one event. `docs/clients.md` has the limits for calls from another tab or visit. */
  key?: string;
}

/** What a `Session` asks of its client. */
export interface Call {
  (request: { call: string; seen: number }): Promise<void>;
  game(verb: string, request: unknown): any;
  /** A call that only reads. It still answers once the client has stopped. */
  read(request: unknown): any;
  /** Resolves once the last move is stored, or with the reason why it is dropped. */
  stored?(): Promise<Error | undefined> | undefined;
}

export let internals: (client: Client) => { call: Call; isEnding: boolean };
export let firstTopic: (client: Client) => string | undefined;

/** Follows a world through its gateways, and checks all that they send. */
export class Client implements AsyncDisposable, AsyncIterable<Item> {
  /** The player's public key, which is the `broadcaster` of its events. */
  readonly id: string;
  /** Resolves when the client has stopped, with the reason. */
  readonly stopped: Promise<Stopped>;
  readonly #wasm: Wasm;
  readonly #shelf: Shelf;
  readonly #usedKeys: UsedKeys;
  readonly #options: ClientOptions;
  readonly #givenLink: string;
  readonly #outboxName: string;
  readonly #outbox: Outbox;
  #openOutbox!: Awaited<ReturnType<Outbox["load"]>>;
  readonly #pipes = new Map<number, Pipe>();
  readonly #calls = new Map<number, { resolve(receipt: Receipt): void; reject(error: Error): void }>();
  /** Unlike a timer, a message is not delayed in a hidden tab. */
  readonly #bell = new MessageChannel();
  #isRinging = false;
  #timer?: number;
  #waiters: (() => void)[] = [];
  #items: Item[] = [];
  #reader?: "stream" | "game";
  #isOnlyTab = false;
  #isHolding = false;
  #unlock?: (value?: unknown) => void;
  #ended?: Stopped;
  #tellStopped!: (why: Stopped) => void;

  static {
    firstTopic = (client) => client.#options.topics?.[0];
    internals = (client) => {
      const changed = ({ seen }: { seen: number }): Promise<void> => {
        if (seen) client.#wake();
        return client.#nextTurn();
      };
      const call = Object.assign(changed, { game: client.#game.bind(client), read: client.#ask.bind(client), stored: () => client.#outbox.stored() });
      return { call, isEnding: client.#ended?.cause === "shut_down" };
    };
  }

  /** Joins with a link, a URL that contains one, or a ticket. It resolves once the client is up to date. */
  static async join(link: string, options: ClientOptions = {}): Promise<Client> {
    const shelf = new Shelf(options);
    const keepsSnapshot = !options.storage && !options.topics && (options.start ?? "snapshot") === "snapshot";
    const [wasm, key, older] = await Promise.all([instantiate(), shelf.key(options.key), keepsSnapshot && loadSnapshot()]);
    const client = new Client(wasm, shelf, key, link, options);
    try {
      if (older instanceof Uint8Array) wasm("build_on", older);
      client.#isOnlyTab = await claim(client.#outboxName, new Promise((resolve) => (client.#unlock = resolve)));
      client.#openOutbox = await client.#outbox.load();
      await client.#catchUp();
      const loaded = keepsSnapshot && wasm("last_snapshot");
      if (loaded && loaded.ok) void keepSnapshot(loaded.bytes(loaded.ok));
      return client;
    } catch (error) {
      client.close();
      throw error;
    }
  }

  private constructor(wasm: Wasm, shelf: Shelf, key: Uint8Array, given: string, options: ClientOptions) {
    [this.#wasm, this.#shelf, this.#usedKeys, this.#options, this.#givenLink] = [wasm, shelf, new UsedKeys(shelf), options, given];
    this.stopped = new Promise((resolve) => (this.#tellStopped = resolve));
    // The last visit's link names later trustees and more gateways.
    const [last, renewed] = JSON.parse(this.#shelf.get("link") || "[]");
    const { certificate, topics, start = "snapshot", heedTime = true, allowGaps } = options;
    const reading = { topics, start: String(start), heed_time: Boolean(heedTime), allow_gaps: Boolean(allowGaps) };
    const join = { link: last === given ? renewed : given, certificate, ...reading };
    const [id, world] = wasm({ join }, Uint8Array.of(...key, ...random())).ok;
    [this.id, this.#outboxName] = [id, [`outbox:${world}:${id}`, ...(topics ?? [])].join("\n")];
    this.#bell.port1.onmessage = () => this.#turn();
    this.#outbox = new Outbox(this.#outboxName, shelf.records(this.#outboxName), wasm, () => this.#turn());
    this.#wake();
  }

  /**
   * Publishes an event under the player's key, after those of earlier calls. It resolves once the event is final,
   * and rejects with `Refused` if it never will be, or after 30 s with `Unknown`.
   */
  async publish(payload: string | Uint8Array, { topic, key }: PublishOptions = {}): Promise<Receipt> {
    // A call with a key may be the retry of an event that is delivered.
    if (this.#ended) throw key == null ? this.#ended : new Unknown("unknown", this.#ended.message);
    const bytes = typeof payload === "string" ? encoder.encode(payload) : payload;
    if (!(bytes instanceof Uint8Array)) throw new TypeError("a payload is a string or a Uint8Array");
    const since = key == null ? null : this.#usedKeys.note(...(this.#wasm({ key_use: key }).ok as [string, number]));
    const ticket = this.#wasm({ publish: [topic, key, since] }, bytes).ok;
    this.#wake();
    return new Promise((resolve, reject) => this.#calls.set(ticket, { resolve, reject }));
  }

  /** The client's one stream, to be read at any pace. A later loop goes on where the last has stopped. */
  async *[Symbol.asyncIterator](): AsyncGenerator<Item, void> {
    if ((this.#reader ??= "stream") !== "stream") throw new Refused("bad_request", "a session reads this client's stream");
    this.#unlock?.();
    while (this.#ended?.cause !== "shut_down") {
      if (this.#items.length === 0) this.#items = this.#read();
      if (this.#items.length > 0) yield this.#items.shift()!;
      else if (this.#ended) throw this.#ended;
      else await this.#nextTurn();
    }
  }

  status(): Status {
    const status: Status = this.#wasm("status").ok;
    return this.#ended ? { ...status, state: "stopped", reason: this.#ended.message, gateway: null } : status;
  }

  /** An up-to-date link for friends. */
  link(): string {
    return this.#wasm("link").ok;
  }

  close(): void {
    this.#end(new Stopped("this client is closed", "shut_down"));
  }

  async [Symbol.asyncDispose](): Promise<void> {
    this.close();
  }

  #read(): Item[] {
    const { ok: items, bytes } = this.#wasm("read");
    for (const item of items) {
      if (item.type === "event") item.payload = bytes(item.payload);
      if (item.type !== "snapshot") continue;
      item.data = bytes(item.data);
      item.topics = Object.fromEntries(Object.entries<Span>(item.topics).map(([topic, it]) => [topic, bytes(it)]));
    }
    return items;
  }

  #ask(request: unknown): any {
    try {
      return this.#wasm("game", encoder.encode(JSON.stringify(request))).ok;
    } catch (error) {
      if (error instanceof Refused) throw error;
      // The WebAssembly half has trapped, as when a game's state outgrows the page's memory.
      this.#end(new Stopped(`the client has failed: ${error}`, "panicked"));
      throw this.#ended;
    }
  }

  #game(verb: string, request: unknown): unknown {
    if (verb === "close") return this.#ended ?? this.#outbox.close();
    if (this.#ended) throw this.#ended;
    if (verb === "open") {
      const { topics, start = "snapshot" } = this.#options;
      const { topic = null } = request as { topic?: string };
      if (JSON.stringify(topics ?? [null]) !== JSON.stringify([topic]) || start !== "snapshot" || this.#reader) {
        const wanted = topic === null ? "no `topics`" : `\`topics: ${JSON.stringify([topic])}\``;
        throw new Refused("bad_request", `this session needs a client of its own, with ${wanted} and no \`start\``);
      }
      if (!this.#isOnlyTab) throw new Refused("directory_in_use", "this player is in this world in another tab; close that first");
      const player = this.#openOutbox((outbox) => this.#wasm({ open: request }, new Uint8Array([...random(), ...outbox])));
      this.#reader = "game";
      return player;
    }
    const answer = this.#ask(request);
    if (answer?.news) answer.news.unshift(...this.#outbox.news.splice(0));
    else if (typeof request === "object") this.#outbox.save();
    if (typeof request === "object" || answer.news?.length > 0) queueMicrotask(() => this.#turn());
    return answer;
  }

  async #catchUp(): Promise<void> {
    const { timeoutMs } = this.#options;
    for (let [best, advanced, served] = [0, performance.now(), performance.now()]; ; await this.#nextTurn()) {
      if (this.#ended) throw this.#ended;
      const [{ state, gateway, reason }, headway, now] = [this.status(), this.#wasm("headway").ok, performance.now()];
      if (state === "live" || state === "holding") return;
      if (headway > best) [best, advanced] = [headway, now];
      if (gateway) served = now;
      if (now - served > (timeoutMs ?? 10_000) || now - advanced > (timeoutMs ?? 30_000)) this.#end(new Stopped(reason, "no_answer"));
    }
  }

  #nextTurn(): Promise<void> {
    return new Promise((resolve) => (this.#ended ? resolve() : this.#waiters.push(resolve)));
  }

  #wake(): void {
    if (!this.#isRinging) this.#bell.port2.postMessage(null);
    this.#isRinging = true;
  }

  #turn(): void {
    if (this.#ended) return;
    this.#isRinging = false;
    clearTimeout(this.#timer);
    try {
      const { ok, bytes } = this.#wasm({ turn: Date.now() });
      if (this.#reader === "game") this.#outbox.save();
      if (ok.wait_ms === 0) this.#wake();
      else if (ok.wait_ms) this.#timer = setTimeout(() => this.#turn(), Math.ceil(ok.wait_ms));
      for (const [kind, id, value] of ok.outputs) this.#carryOut(kind, id, kind === "send" ? bytes(value) : value);
    } catch (error) {
      this.#end(new Stopped(String(error), error instanceof DOMException ? "disk" : "panicked"));
    }
    for (const waiter of this.#waiters.splice(0)) waiter();
  }

  #carryOut(kind: string, id: number, value: any): void {
    if (kind === "dial") this.#pipes.set(id, dial(value, this.#options.transports ?? "both", (it) => this.#receive(id, it), () => this.#isHolding));
    if (kind === "send") this.#pipes.get(id)?.send(value);
    if (kind === "close") this.#pipes.get(id)?.close();
    if (kind === "close") this.#pipes.delete(id);
    if (kind === "accepted") this.#calls.get(id)?.resolve(value);
    if (kind === "failed") this.#calls.get(id)?.reject(errorOf(value));
    if (kind === "accepted" || kind === "failed") this.#calls.delete(id);
    if (kind === "state") this.#isHolding = value === "holding";
    if (kind === "state" && value === "live") this.#shelf.set("link", JSON.stringify([this.#givenLink, this.link()]));
    // The stored link may name trustees that a restored world never had. The page is told once.
    if (kind === "ended" && value.error === "unknown_history") {
      this.#shelf.set("link", JSON.stringify([this.#givenLink, this.#wasm({ with_gateways: this.#givenLink }).ok]));
    }
    if (kind === "ended") this.#end(new Stopped(value.message, value.error));
  }

  #receive(id: number, bytes?: Uint8Array): void {
    if (this.#ended) return;
    this.#wasm(bytes ? { bytes: id } : { closed: id }, bytes);
    // Whole rounds are checked faster in a long run. A head is checked by now, so another task would only cost time.
    if (this.#options.topics) this.#turn();
    else this.#wake();
  }

  #end(why: Stopped): void {
    if (this.#ended) return;
    this.#tellStopped((this.#ended = why));
    clearTimeout(this.#timer);
    this.#bell.port1.close();
    if (this.#reader === "game" && why.cause !== "panicked") this.#outbox.close();
    this.#unlock?.();
    for (const pipe of this.#pipes.values()) pipe.close();
    for (const call of this.#calls.values()) call.reject(new Unknown("unknown", why.message));
    for (const waiter of this.#waiters.splice(0)) waiter();
  }
}
