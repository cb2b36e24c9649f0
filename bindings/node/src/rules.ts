/**
 * The types of a game's rules. Rules run only inside their module, where `crates/script/src/prelude.ts` stands in for
 * this file. A screen may import their class for its types and its helper methods.
 */

/** Throw it to refuse a move. Its message is the outcome's reason. */
export class Illegal extends Error {}

/**
 * A game's whole state, in its fields, and its rules. Each rule takes a `Context`. It has no clock, `Math.random` or files, and
 * whatever it changes outside the state is forgotten when it ends. One that throws leaves the state as it was.
 */
export class Game {
  /** The methods that any player may call, with their arguments' types: "integer", "number", "string", "boolean" or "any". */
  static moves: Record<string, readonly string[]> = {};
  /** The fields that are plain objects with many keys. A rule pays only for the rows that it touches, but for all of any other field. */
  static tables: readonly string[] = [];
  /** With topics, the world holds one copy of the game for each, and a session plays in one. They never change. */
  static topics: readonly string[] = [];
  /** Raise it in a patch that needs `migrate`. */
  static version = 1;
  /** The language of the native rules whose stored game these go on from. An activation says if it needs this. */
  static storedBy?: string;

  /** Runs once, at the world's beginning. */
  start(_ctx: Context): void {}
  /** Runs when a player joins a world with presence. */
  joined(_ctx: Context): void {}
  /** Runs when a player leaves a world with presence. */
  left(_ctx: Context): void {}
  /** Fills a new state from the fields of another version. By default it takes them all. */
  migrate(_ctx: Context, old: any, _from?: number): void {
    Object.assign(this, old);
  }
}

export type GameClass<G extends Game = Game> = (new () => G) & Pick<typeof Game, "moves" | "tables" | "topics">;

/** The result of a showdown or a draw. A draw has no `values`. */
export interface Reveal {
  /** What each account committed to. Check it as you would a move. */
  values: Record<string, unknown>;
  /** Those who committed and did not reveal. Make that no better than losing. In a draw, the dealers whose silence made it start again. */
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
  /** The result of a showdown or a draw, in the rule that ends it. */
  readonly revealed: Reveal | null;
  /** Runs the game's method named `rule` after `ms` of world time. */
  after(ms: number, rule: string, ...args: unknown[]): void;
  /** Runs `rule` about one delivery later, with a seed that the player can neither foresee nor choose. Take any price now. */
  draw(rule: string, ...args: unknown[]): void;
  /** The next random number, from 0 up to but not including 1. It throws unless a draw or a showdown has given this rule a seed. */
  random(): number;
  /** The next throw of a die, from 1 to `sides`. It needs a seed too. */
  roll(sides: number): number;
  /**
   * Takes sealed bids through `Session.commit`, from anyone or from the `players` with some keys, and then runs `rule`.
   * With `deposit`, the game's method `committed(ctx, name)` runs for each bid, which counts unless that throws.
   */
  showdown(terms: { name: string; commitMs: number; revealMs: number; players?: string[]; deposit?: boolean }, rule: string, ...args: unknown[]): void;
  /** Tells the player's screen what has happened, as news of the type "told". */
  tell(news: unknown): void;
}

/** Gives the value back, or throws if JSON would not. */
export function plain<T>(value: T): T {
  JSON.stringify(value, function (this: any, key: string): unknown {
    const it = this[key];
    if (it === null || Number.isFinite(it) || typeof it === "string" || typeof it === "boolean") return it;
    if (it === undefined && !Array.isArray(this)) return it;
    if (typeof it === "object" && (Array.isArray(it) || [Object.prototype, null].includes(Object.getPrototypeOf(it)))) return it;
    const what = typeof it === "object" ? `a ${it.constructor?.name}` : `the ${typeof it} ${String(it)}`;
    throw new TypeError(`a move cannot hold ${what}; use plain objects, arrays, strings, finite numbers, booleans and null`);
  });
  return value;
}
