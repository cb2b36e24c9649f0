/** A game on a peer. */

import { type Call, EventEmitter, firstTopic, internals, type Peer, Refused, soon, Stopped, Unknown, warn } from "./platform.js";
import { type Context, type Game, type GameClass, plain } from "./rules.js";
import { type Entry, View } from "./view.js";

/** What became of a move. `ok` is null if that is no longer known, as after restoring a backup of the folder. */
export interface Outcome {
  ok: boolean | null;
  reason: string | null;
}

/** One thing that has happened. `docs/game-layer.md` describes each type. */
export type News =
  | { type: "move"; cursor: string; position: number; event: string; account: string; value: unknown; outcome: Outcome }
  | { type: "tentative"; event: string; account: string; value: unknown }
  | { type: "withdrawn"; event: string }
  | { type: "settled"; id: number; position: number; value: unknown; outcome: Outcome }
  | { type: "joined" | "left"; cursor: string; account: string }
  | { type: "told"; cursor: string; value: any }
  | { type: "changed"; entries: Entry[] }
  | { type: "patched"; cursor: string; value: number }
  | { type: "failed"; cursor: string; value: string }
  | { type: "logged" | "unsaved"; value: string }
  | { type: "loaded"; position: number }
  | { type: "waiting"; cause: "joining" | "holding" | "gap" | "desync" | "recovery" | "rules"; value: string }
  | { type: "ready" | "stored" };

export interface SessionOptions {
  /** A game with topics is played in one. By default that is its client's first, or else the game's. */
  topic?: string;
  /** The `cursor` of the last news that the program has handled. The session then gives exactly the news after that. */
  after?: string;
}

/** A game's moves, as functions that take no `ctx`. */
export type Moves<G> = 0 extends 1 & G
  ? Record<string, (...args: unknown[]) => Promise<Outcome>>
  : { [Name in keyof G]: G[Name] extends (ctx: Context, ...args: infer Args) => void ? (...args: Args) => Promise<Outcome> : never };

interface Waiter<T> {
  resolve(value: T): void;
  reject(error: unknown): void;
}

/** The last session of each peer, which is the only one whose state the peer still has. */
const latest = new WeakMap<Peer, object>();

/**
 * One player's copy of a game. It goes on from its last snapshot, sends its outbox, and keeps its state up
 * to date between the program's own tasks. It emits "news", and "error" if it cannot go on. With
 * `await using`, its peer leaves the world at the end of the block.
 */
export class Session<G extends Game = any> extends EventEmitter<{ news: [News]; error: [Error] }> implements AsyncDisposable {
  /** Each puts a move in the outbox. It has exactly one turn, after the player's earlier moves. */
  readonly moves: Moves<G>;
  /** This player's `ctx.account`. */
  readonly account: string;
  position = 0;
  /** The world's time, as far as the state has got. */
  timeMs = 0;
  /** Whether the state has caught up with the world, and moves are being sent. */
  isReady = false;
  /** How many moves are in the outbox. */
  unsettled: number;
  /** The version of the rules that the state is of. It is 0 until the first `loaded` news. */
  version = 0;
  readonly #final: View;
  readonly #predicted: View;
  #isPredictionStale = true;
  #isLoaded = false;
  readonly #call: Call;
  readonly #open = new Map<number, Waiter<Outcome>>();
  readonly #waits = new Map<Waiter<void>, () => unknown>();
  #isReporting = false;
  #ended?: Error;

  /** The world has the rules. Their class is optional, and gives the state its types, its helper methods and its first values. */
  constructor(peer: Peer, game?: GameClass<G>, options?: SessionOptions);
  constructor(peer: Peer, options: SessionOptions);
  constructor(
    readonly peer: Peer,
    gameOrOptions?: GameClass<G> | SessionOptions,
    options: SessionOptions = {},
  ) {
    super();
    const game = typeof gameOrOptions === "function" ? gameOrOptions : undefined;
    if (typeof gameOrOptions === "object") options = gameOrOptions;
    const { topic = firstTopic(peer) ?? game?.topics[0], after } = options;
    if (topic !== undefined && game?.topics.includes(topic) === false) {
      throw new Refused("bad_request", `${JSON.stringify(topic)} is not among this game's \`topics\``);
    }
    const [blank, tables] = [game ? new game() : {}, game?.tables ?? []];
    this.#call = internals(peer).call;
    this.#final = new View((verb, request) => this.#read({ [verb]: request }), blank, tables);
    this.#predicted = new View((verb, request) => this.#read({ [verb]: { ...request, predicted: true } }), blank, tables, () => this.#predict());
    const named = Object.fromEntries(Object.keys(game?.moves ?? {}).map((name) => [name, this.play.bind(this, name)]));
    // A patch may add moves. What `await` and JSON look for is none.
    const isName = (name: string | symbol): name is string => typeof name === "string" && name !== "then" && name !== "toJSON";
    this.moves = new Proxy(named, { get: (_, name) => (isName(name) ? this.play.bind(this, name) : undefined) }) as Moves<G>;
    [this.account, this.unsettled] = this.#ask("open", { topic, after });
    latest.set(peer, this);
    soon(() => this.#follow());
  }

  /** The final state, which is read as it is used. It and its tables stay up to date, and any other value in it is a frozen copy. */
  get state(): G {
    return this.#final.state as G;
  }

  /** The state with the moves that are on their way, to draw. */
  get predicted(): G {
    this.#predict();
    return this.#predicted.state as G;
  }

  /** The hash of the final state. It is the same at every peer at the same `position`. */
  get hash(): string {
    return this.#read("hash");
  }

  /** How many rows a table has. It reads none of them. */
  count(table: string, { predicted = false }: { predicted?: boolean } = {}): number {
    return this.#read({ count: { field: table, predicted } });
  }

  /** A page of a table's rows, each with its key. Whole numbers come first, in order, and then the other keys. */
  rows(table: string, { after, limit, predicted }: { after?: string | number; limit?: number; predicted?: boolean } = {}): [string, any][] {
    return this.#read({ rows: { field: table, after: after?.toString(), limit, predicted } });
  }

  /**
   * News counts as handled once its listeners have returned. A program that handles it later holds the `cursor` that it
   * has got to, so that the next session can still begin `after` that. Null lets go.
   */
  hold(cursor: string | null): void {
    this.#ask("call", { hold: cursor });
  }

  /** Predicts other players' moves too, from when they arrive. */
  showTentative(isWanted = true): void {
    this.#ask("call", { show_tentative: isWanted });
    this.#isPredictionStale = true;
  }

  /** Makes the move of that name. Once the rules are loaded, it throws if none of their moves fits. */
  play(name: string, ...args: unknown[]): Promise<Outcome> {
    return this.playJson([name, ...args]);
  }

  /** Makes a move of any shape, for rules in Rust. */
  playJson(move: unknown): Promise<Outcome> {
    try {
      return this.#post({ play: plain([move])[0] });
    } catch (error) {
      throw error instanceof Refused && error.message.startsWith("no move") ? new TypeError(error.message) : error;
    }
  }

  /** Blocks until every move so far is synced, so that not even a power cut loses it. A page cannot wait, and has `stored` news. */
  flush(): void {
    this.#ask("call", "flush");
  }

  /** Commits this player to a secret value in the open showdown of that name. */
  commit(name: string, value: unknown = null): void {
    this.#ask("call", { commit: [name, plain(value)] });
  }

  /**
   * Has the whole world play by the rules in a module, given its path and that of the owner's key. `rescue` is for a game
   * that is stuck, and gives up all events since then. `accept` names the harms that a refusal has listed, such as a dropped field.
   */
  activate(ownerKey: string, module: string, { rescue, accept }: { rescue?: boolean; accept?: readonly string[] } = {}): Promise<Outcome> {
    if (typeof module !== "string") throw new TypeError("`activate` takes the path of the owner's key, and then that of the built rules");
    return this.#post({ activate: { owner_key: ownerKey, module, rescue, accept } });
  }

  /** Resolves once the condition holds. It is tried now, and after each update. */
  async until(condition: () => unknown): Promise<void> {
    if (condition()) return;
    if (this.#ended) throw this.#ended;
    return new Promise((resolve, reject) => this.#waits.set({ resolve, reject }, condition));
  }

  /** Ends the session, and leaves its peer running. Unsettled moves stay in the outbox, and their promises reject with `Unknown`. */
  close(): void {
    this.#end(new Stopped("this session is closed", "shut_down"));
  }

  async [Symbol.asyncDispose](): Promise<void> {
    this.close();
    await this.peer[Symbol.asyncDispose]();
  }

  #ask(verb: string, request: unknown): any {
    if (this.#ended) throw this.#ended;
    return this.#call.game(verb, request);
  }

  #read(request: unknown): any {
    if (latest.get(this.peer) !== this) throw this.#ended;
    return this.#call.read(request);
  }

  #predict(): void {
    if (!this.#isPredictionStale || !this.#isLoaded) return;
    this.#predicted.forget(this.#ended ? null : this.#read("predict").entries);
    this.#isPredictionStale = false;
  }

  #heed(news: News): void {
    this.#isLoaded ||= news.type === "loaded";
    if (news.type === "changed") this.#final.forget(news.entries);
    // The words come from a stranger's module.
    if (news.type === "failed") warn(`a rule failed: ${news.value.replace(/\p{Cc}/gu, " ")}`);
    if (news.type === "loaded" || news.type === "patched") for (const view of [this.#final, this.#predicted]) view.forget(null);
    if (news.type === "settled") {
      this.#open.get(news.id)?.resolve(news.outcome);
      this.#open.delete(news.id);
    }
  }

  #post(request: object): Promise<Outcome> {
    const id = this.#ask("call", request);
    this.unsettled++;
    this.#isPredictionStale = true;
    const outcome = new Promise<Outcome>((resolve, reject) => this.#open.set(id, { resolve, reject }));
    // A page's storage answers later, and may have no room.
    void this.#call.stored?.()?.then((failure) => {
      this.#isPredictionStale = true;
      if (!failure) return;
      this.#open.get(id)?.reject(failure);
      this.#open.delete(id);
    });
    outcome.catch(() => {}); // a game need not wait for its moves
    return outcome;
  }

  async #follow(): Promise<void> {
    while (!this.#ended) {
      let update;
      try {
        update = this.#ask("call", "update");
      } catch (error) {
        this.#end(error as Error);
        if (!(error instanceof Stopped && internals(this.peer).isEnding)) this.emit("error", error as Error);
        return;
      }
      ({ position: this.position, time_ms: this.timeMs, is_ready: this.isReady, unsettled: this.unsettled, version: this.version } = update);
      this.#isPredictionStale = true;
      for (const news of update.news) this.#heed(news);
      this.#isReporting = true;
      for (const news of update.news) this.#report(news);
      this.#isReporting = false;
      for (const [waiter, condition] of this.#waits) {
        try {
          if (!condition()) continue;
          waiter.resolve();
        } catch (error) {
          waiter.reject(error);
        }
        this.#waits.delete(waiter);
      }
      await this.#call({ call: "game_changed", seen: update.seen });
    }
  }

  /** What a listener throws becomes an uncaught exception of its own, and the session goes on. */
  #report(news: News): void {
    try {
      this.emit("news", news);
    } catch (error) {
      queueMicrotask(() => {
        throw error;
      });
    }
  }

  #end(why: Error): void {
    if (this.#ended) return;
    // A listener that quits has not heard the rest of its update, so the next session reports those outcomes again.
    if (this.#isReporting) this.#ask("call", "keep_outcomes");
    this.#ask("close", null);
    [this.#ended, this.isReady, this.#isPredictionStale] = [why, false, true];
    // `why` is a refusal, which would say that the move has no effect.
    const unknown = new Unknown("unknown", `the session ended before this had its outcome, and a move in the outbox will still have its turn: ${why.message}`);
    for (const move of this.#open.values()) move.reject(Object.assign(unknown, { cause: why }));
    for (const waiter of this.#waits.keys()) waiter.reject(why);
  }
}
