/** What a game supplies, and the shell that runs it as the native game layer orders. */

import { markBuiltins } from "./builtins.js";
import { allowKeysIn } from "./loans.js";
import { warn } from "./platform.js";
import { adopt, adoptState, type Changes, isAccessor, migrate, rehearse, transact, undo, unwrap, wrap } from "./state.js";

/** Throw it to refuse a move. Its message is stored, so it must be the same at every peer. */
export class Illegal extends Error {}

const TYPES = {
  integer: Number.isSafeInteger,
  number: (it: unknown) => typeof it === "number",
  string: (it: unknown) => typeof it === "string",
  boolean: (it: unknown) => typeof it === "boolean",
  any: () => true,
};

/**
 * A game's whole state, in its fields, and its rules. Each rule takes a `Context`, and may use nothing
 * else: no clock, dice or outer variable. One that throws leaves the state as it was.
 */
export class Game {
  /** The methods that any player may call, with their arguments' types: "integer", "number", "string", "boolean" or "any". */
  static moves: Record<string, readonly string[]> = {};
  /** With topics, the world holds one copy of the game for each, and a session plays in one. They never change. */
  static topics: readonly string[] = [];
  static version = 1;
  /** The class of the version before, which plays until the owner activates this one. */
  static previous?: GameClass;

  /** Runs once, at the world's beginning. */
  start(_ctx: Context): void {}
  /** Runs when a player joins a world with presence. */
  joined(_ctx: Context): void {}
  /** Runs when a player leaves a world with presence. */
  left(_ctx: Context): void {}
  /** Fills a new state from the fields of the version before. By default it takes them all. */
  migrate(_ctx: Context, old: any): void {
    Object.assign(this, old);
  }
}

export type GameClass<G extends Game = Game> = (new () => G) & Pick<typeof Game, "moves" | "topics" | "version" | "previous">;

/** The result of a showdown that the rules opened. */
export interface Reveal {
  /** What each account committed to. Check it as you would a move. */
  values: Record<string, unknown>;
  /** Those who committed and did not reveal. Make that no better than losing. */
  withheld: string[];
  /** Random hex digits, unless nobody revealed. */
  seed: string | null;
}

/** All that a rule may use besides the state. What it asks for happens only if it succeeds. */
export interface Context {
  /** Whose move, join or leave this is. It is empty in other rules. */
  readonly account: string;
  /** The key of that player's peer. */
  readonly player: string;
  /** The topic whose copy of the game this is, if the game has topics. */
  readonly topic: string | null;
  /** The world's time in milliseconds. */
  readonly now: number;
  readonly position: number;
  /** The result of a showdown, in the rule that ends it. */
  readonly revealed: Reveal | null;
  /** Runs the game's method named `rule` after `ms` of world time. */
  after(ms: number, rule: string, ...args: unknown[]): void;
  /** Takes sealed bids or dice through `Session.commit`, from anyone or from the `players` with some keys, and then runs `rule`. */
  showdown(terms: { name: string; commitMs: number; revealMs: number; players?: string[] }, rule: string, ...args: unknown[]): void;
  /** Tells the player's screen what has happened, as news of the type "told". */
  tell(news: unknown): void;
}

export function isMove(game: GameClass, call: unknown): boolean {
  if (!Array.isArray(call) || typeof call[0] !== "string" || !Object.hasOwn(game.moves, call[0])) return false;
  const types = game.moves[call[0]] as (keyof typeof TYPES)[];
  return call.length === types.length + 1 && types.every((type, at) => TYPES[type](call[at + 1]));
}

function wholeMs(ms: number): number {
  if (!(ms >= 0 && ms <= Number.MAX_SAFE_INTEGER)) throw new RangeError(`${ms} is no delay`);
  return Math.floor(ms);
}

const unending = (rule: string) =>
  new TypeError(`${rule} must run to its end at once, so it cannot be async or a generator; use \`ctx.after\` to go on later`);

/** Only async functions and generators have such a tag. */
function requireEnding(game: GameClass, rule: string): void {
  if (!isAccessor(game.prototype, rule) && game.prototype[rule]?.[Symbol.toStringTag]) throw unending(rule);
}

/** A plain function can still return a promise, as an async one does once it is compiled for an older engine. */
function requireEnded(result: unknown): void {
  if (!(result instanceof Promise)) return;
  result.catch(() => {});
  throw unending("a rule");
}

/** Text with no half of a surrogate pair. */
const wellFormed = (text: string): string => String(text).replace(/\p{Surrogate}/gu, "\ufffd");

/** Holds the final state and the predicted one. `crates/game/src/shell` has the orders. */
export class Shell {
  readonly classes = new Map<number, GameClass>();
  readonly versions: [number, number];
  readonly topics: readonly string[];
  /** The topic of the first two states. The other topics' follow, at a member. */
  readonly topic: string | null;
  readonly states: any[] = [];
  readonly #games: GameClass[] = [];
  #guesses: { changes: Changes; state: unknown; game: GameClass }[] = [];

  constructor(newest: GameClass, topic?: string) {
    [this.topics, this.topic] = [newest.topics, topic ?? newest.topics[0] ?? null];
    for (let game: GameClass | undefined = newest; game; game = game.previous) {
      const version = newest.version - this.classes.size;
      if (game.version !== version) throw new TypeError(`the version of ${game.name} must be ${version}`);
      if (JSON.stringify(game.topics) !== JSON.stringify(this.topics)) throw new TypeError("every version must have the same topics");
      for (const [name, types] of Object.entries(game.moves)) {
        const isSound = typeof game.prototype[name] === "function" && types.every((it) => Object.hasOwn(TYPES, it));
        if (!isSound) throw new TypeError(`the move ${name} needs a method, and types among ${Object.keys(TYPES)}`);
      }
      for (const name of [...Object.keys(game.moves), "start", "joined", "left", "migrate"]) requireEnding(game, name);
      adoptState(new game()); // a later version's mistakes must not wait for its activation
      this.classes.set(version, game);
    }
    this.versions = [newest.version + 1 - this.classes.size, newest.version];
    this.#load(0, this.versions[0], null);
  }

  /** Takes the orders of one call of the layer. No other code of the program runs between those. */
  get obey(): (text: string) => string {
    let count = 0;
    return (text) => {
      if (count++ === 0) markBuiltins();
      return this.#obey(JSON.parse(text), text);
    };
  }

  #obey([order, index, ...rest]: any[], text: string): string {
    if (order === "run" || order === "guess") return this.#run(order === "guess", index, rest, text);
    if (order === "save") return JSON.stringify({ ...unwrap(this.states[index ?? 0]) });
    if (order === "load") this.#load(index, rest[0], rest[1]);
    for (const { changes, state, game } of order === "undo" ? this.#guesses.reverse() : []) {
      undo(changes);
      [this.states[1], this.#games[1]] = [state, game];
    }
    if (order === "undo" || index < 2) this.#guesses = [];
    return "";
  }

  #load(index: number, version: number, fields: object | null): void {
    const game = (this.#games[index] = this.classes.get(version)!);
    this.states[index] = wrap(Object.setPrototypeOf(fields ?? adoptState(new game()), game.prototype));
  }

  #run(isGuess: boolean, index: number, [rule, call, facts]: any[], text: string): string {
    const [state, game] = [this.states[index], this.#games[index]];
    if (rule === "move" && !isMove(game, call)) return '"malformed"';
    const next = rule === "migrate" ? this.classes.get(game.version + 1) : undefined;
    const asked = { timers: [], told: [] };
    const topic = this.topics[index - 2] ?? this.topic;
    const ctx = context(next ?? game, topic, facts, asked);
    try {
      const changes = transact(() => {
        const [name, ...args] = call ?? [rule];
        allowKeysIn(text);
        if (!next) return requireEnded(state[name](ctx, ...args));
        rehearse(state, new next(), (fresh, old) => requireEnded(fresh.migrate(context(next, topic, facts, { timers: [], told: [] }), old)));
        this.#load(index, next.version, migrate(state, new next(), (fresh, old) => requireEnded(fresh.migrate(ctx, old))));
      });
      if (isGuess) this.#guesses.push({ changes, state, game });
    } catch (thrown) {
      [this.states[index], this.#games[index]] = [state, game];
      // A rule may throw a player's value, which `String` need not take.
      const error = thrown instanceof Error ? thrown : new Error(typeof thrown === "string" ? thrown : "it threw no Error");
      if (error instanceof Illegal) return JSON.stringify({ illegal: wellFormed(error.message) });
      if (index !== 1) warn(`a rule failed: ${error.stack}`);
      return JSON.stringify({ failed: wellFormed(error.message) });
    }
    return index !== 1 && asked.timers.length + asked.told.length > 0 ? JSON.stringify({ asked }) : "";
  }
}

function context(game: GameClass, topic: string | null, facts: any[], asked: Record<"timers" | "told", unknown[]>): Context {
  const [account, player, now, position, revealed] = facts;
  const setTimer = (wish: object, rule: string, args: unknown[]) => {
    if (typeof rule !== "string" || typeof game.prototype[rule] !== "function") {
      throw new TypeError("a timer takes the name of a method of the game");
    }
    requireEnding(game, rule);
    asked.timers.push([wish, [rule, ...adopt(args)]]);
  };
  return {
    account,
    player,
    topic,
    now,
    position,
    revealed,
    after: (ms, rule, ...args) => setTimer({ after_ms: wholeMs(ms) }, rule, args),
    showdown({ name, commitMs, revealMs, players = [] }, rule, ...args) {
      const areKeys = players.every((it) => typeof it === "string" && /^[0-9a-f]{64}$/.test(it));
      if (!areKeys) throw new TypeError("a showdown's players are given by `ctx.player`");
      const showdown = { name: wellFormed(name), reveal_ms: wholeMs(revealMs), players: adopt(players) };
      setTimer({ after_ms: wholeMs(commitMs), showdown }, rule, args);
    },
    tell: (news) => void asked.told.push(adopt(news)),
  };
}
