/** A game on a peer. */

import { type Call, EventEmitter, firstTopic, internals, type Peer, soon, Stopped } from "./platform.js";
import { type Context, type Game, type GameClass, isMove, Shell } from "./rules.js";
import { adopt } from "./state.js";

/** What became of a move. `ok` is null if that is no longer known, as after restoring a backup of the folder. */
export interface Outcome {
  ok: boolean | null;
  reason: string | null;
}

/** One thing that has happened. `docs/game-layer.md` describes each type. */
export type News =
  | { type: "move"; position: number; event: string; account: string; value: unknown; outcome: Outcome }
  | { type: "tentative"; event: string; account: string; value: unknown }
  | { type: "withdrawn"; event: string }
  | { type: "settled"; id: number; value: unknown; outcome: Outcome }
  | { type: "joined" | "left"; account: string }
  | { type: "told"; value: any }
  | { type: "patched"; value: number }
  | { type: "unsaved"; value: string }
  | { type: "loaded"; position: number }
  | { type: "waiting"; cause: "joining" | "holding" | "gap" | "desync" | "recovery"; value: string }
  | { type: "ready" | "stored" };

/** A game's moves, as functions that take no `ctx`. */
export type Moves<G> = {
  [Name in keyof G]: G[Name] extends (ctx: Context, ...args: infer Args) => void
    ? (...args: Args) => Promise<Outcome>
    : never;
};

interface Waiter<T> {
  resolve(value: T): void;
  reject(error: unknown): void;
}

/**
 * One player's copy of a game. It goes on from its last snapshot, sends its outbox, and keeps its state up
 * to date between the program's own tasks. It emits "news", and "error" if it cannot go on. With
 * `await using`, its peer leaves the world at the end of the block.
 */
export class Session<G extends Game> extends EventEmitter<{ news: [News]; error: [Error] }> implements AsyncDisposable {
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
  readonly #shell: Shell;
  readonly #call: Call;
  readonly #open = new Map<number, Waiter<Outcome>>();
  readonly #waits = new Map<Waiter<void>, () => unknown>();
  #isReporting = false;
  #ended?: Error;

  /** A game with topics is played in one. By default that is its client's first, or else the game's. */
  constructor(
    readonly peer: Peer,
    game: GameClass<G>,
    { topic = firstTopic(peer) }: { topic?: string } = {},
  ) {
    super();
    [this.#shell, this.#call] = [new Shell(game, topic), internals(peer).call];
    const names = [...this.#shell.classes.values()].flatMap((it) => Object.keys(it.moves));
    this.moves = Object.fromEntries(names.map((name) => [name, this.play.bind(this, name)])) as Moves<G>;
    [this.account, this.unsettled] = this.#ask("open", [...this.#shell.versions, this.#shell.topic, this.#shell.topics]);
    soon(() => this.#follow());
  }

  /** The final state. Ask each time, since a snapshot or a patch replaces the object. */
  get state(): G {
    return this.#shell.states[0];
  }

  /** The state with the moves that are on their way, to draw. */
  get predicted(): G {
    return this.#shell.states[Number(this.#ask("call", "predict"))];
  }

  /** Predicts other players' moves too, from when they arrive. */
  showTentative(isWanted = true): void {
    this.#ask("call", { show_tentative: isWanted });
  }

  /** Makes the move of that name. */
  play(name: string, ...args: unknown[]): Promise<Outcome> {
    const call = adopt([name, ...args]);
    const fits = [...this.#shell.classes.values()].some((game) => isMove(game, call));
    if (!fits) throw new TypeError(`no move of this game fits ${JSON.stringify(call)}`);
    return this.#post({ play: call });
  }

  /** Commits this player to a secret value in the open showdown of that name. */
  commit(name: string, value: unknown = null): void {
    this.#ask("call", { commit: [name, adopt(value)] });
  }

  /** Has the whole world play by this game's newest rules, given the path of the owner's key. */
  activate(ownerKey: string): Promise<Outcome> {
    return this.#post({ activate: ownerKey });
  }

  /** Resolves once the condition holds. It is tried now, and after each update. */
  async until(condition: () => unknown): Promise<void> {
    if (condition()) return;
    if (this.#ended) throw this.#ended;
    return new Promise((resolve, reject) => this.#waits.set({ resolve, reject }, condition));
  }

  /** Ends the session, and leaves its peer running. Unsettled moves stay in the outbox, and their promises reject. */
  close(): void {
    this.#end(new Stopped("this session is closed", "shut_down"));
  }

  async [Symbol.asyncDispose](): Promise<void> {
    this.close();
    await this.peer[Symbol.asyncDispose]();
  }

  #ask(verb: string, request: unknown): any {
    if (this.#ended) throw this.#ended;
    return this.#call.game(verb, request, this.#shell.obey);
  }

  #post(request: object): Promise<Outcome> {
    const id = this.#ask("call", request);
    this.unsettled++;
    const outcome = new Promise<Outcome>((resolve, reject) => this.#open.set(id, { resolve, reject }));
    // A page's storage answers later, and may have no room.
    void this.#call.stored?.()?.then((failure) => failure && (this.#open.get(id)?.reject(failure), this.#open.delete(id)));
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
      ({ position: this.position, time_ms: this.timeMs, is_ready: this.isReady, unsettled: this.unsettled } = update);
      for (const news of update.news as News[]) {
        if (news.type !== "settled") continue;
        this.#open.get(news.id)?.resolve(news.outcome);
        this.#open.delete(news.id);
      }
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
    [this.#ended, this.isReady] = [why, false];
    for (const waiter of [...this.#open.values(), ...this.#waits.keys()]) waiter.reject(why);
  }
}
