/** What a game's rules import, and the function that runs one rule on the host's state. */

/** `quickjs/main.c` has these. */
interface Host {
  /** Names the function that gets each rule's input, and the tables, as an object's keys. */
  serve(play: (...input: any[]) => void, tables: object): void;
  /** The state, whose fields are read as they are touched. */
  open(prototype: object): any;
  /** Writes what has changed in that state. */
  save(state: object): void;
  /** The value's JSON. It throws if that would not give the value back. */
  encode(value: unknown, holder: string): string;
  say(kind: Say, text: string): void;
  /** Such as "at market.ts:12", or nothing. */
  thrownFrom(): string;
  /** The same, for where one of the game's functions begins. */
  placeOf(it: unknown): string;
  /** Throws the error of a promise that was rejected while nothing listened, if there is one. */
  throwUnheard(): void;
  /** Whether a promise has a callback to run. */
  hasJobs(): boolean;
  /** Whether the old state is the bytes of a Rust game. */
  hasInherited(): boolean;
}

const enum Say {
  Manifest,
  Refused,
  Malformed,
  Failed,
  Timer,
  Tell,
  Log,
}

const globals = globalThis as any;
const { serve, open, save, encode, say, thrownFrom, placeOf, throwUnheard, hasJobs, hasInherited } = globals.murmurationHost as Host;
delete globals.murmurationHost;

export class Illegal extends Error {}

export class Game {
  static moves: Record<string, readonly string[]> = {};
  static tables: readonly string[] = [];
  static topics: readonly string[] = [];
  static version = 1;
  static storedBy?: string;

  start(_ctx: unknown): void {}
  joined(_ctx: unknown): void {}
  left(_ctx: unknown): void {}
  migrate(_ctx: unknown, old: object, _from: number): void {
    Object.assign(this, old);
    listsToTables(this);
  }
}

const TYPES: Record<string, (it: unknown) => boolean> = {
  integer: Number.isSafeInteger,
  number: Number.isFinite,
  string: (it) => typeof it === "string",
  boolean: (it) => typeof it === "boolean",
  any: () => true,
};

let game: typeof Game;
/** The game's prototype. */
let methods: any;
/** Its only instance, whose fields are the initial values. A constructor that ran again might give others. */
let fresh: any;
/** The rules that the host runs by their names. */
const HOOKS = ["start", "joined", "left", "migrate"];
/** For each move, a test of each argument. */
const moves: Record<string, ((it: unknown) => boolean)[]> = {};

const wellFormed = (text: unknown): string => (String(text) as any).toWellFormed();

const unending = (rule: string): TypeError =>
  new TypeError(`${rule} must run to its end at once, so it cannot be async or a generator; use \`ctx.after\` to go on later`);

/** The game's method of that name. It calls no getter. */
function method(name: string): any {
  for (let it = methods; it !== Object.prototype; it = Object.getPrototypeOf(it)) {
    const property = Object.getOwnPropertyDescriptor(it, name);
    if (property) return typeof property.value === "function" ? property.value : undefined;
  }
}

/** Only async functions and generators have such a tag. */
function requireEnding(rule: string): void {
  if (method(rule)?.[Symbol.toStringTag]) throw unending(rule);
}

function wholeMs(ms: number): number {
  if (!(ms >= 0 && ms <= Number.MAX_SAFE_INTEGER)) throw new RangeError(`${ms} is no delay`);
  return Math.floor(ms);
}

function setTimer(wish: object, rule: string, args: unknown[]): void {
  if (typeof rule !== "string" || !method(rule)) throw new TypeError("a timer takes the name of a method of the game");
  requireEnding(rule);
  say(Say.Timer, `[${JSON.stringify(wish)},${encode([rule, ...args], "a timer")}]`);
}

function after(ms: number, rule: string, ...args: unknown[]): void {
  setTimer({ after_ms: wholeMs(ms), showdown: null }, rule, args);
}

function showdown({ name, commitMs, revealMs, players = [], deposit = false }: any, rule: string, ...args: unknown[]): void {
  const areKeys = players.every((it: unknown) => typeof it === "string" && /^[0-9a-f]{64}$/.test(it));
  if (!areKeys) throw new TypeError("a showdown's players are given by `ctx.player`");
  if (deposit && !takesDeposits()) throw new TypeError("a showdown with a deposit needs the method `committed`, which must not be a move");
  const terms = { name: wellFormed(name), reveal_ms: wholeMs(revealMs), players, deposit: Boolean(deposit) };
  setTimer({ after_ms: wholeMs(commitMs), showdown: terms }, rule, args);
}

const takesDeposits = (): boolean => method("committed") !== undefined && !Object.hasOwn(moves, "committed");

function draw(rule: string, ...args: unknown[]): void {
  setTimer({ after_ms: 0, showdown: null, draw: true }, rule, args);
}

/** This rule's seed, and then the state of its generator, which is SFC32. Each rule starts with neither. */
let seed: string | undefined;
let dice: Uint32Array | undefined;

function nextWord(): number {
  if (!seed) return noChance();
  const it = (dice ??= Uint32Array.from([0, 8, 16, 24], (at) => parseInt(seed!.slice(at, at + 8), 16)));
  const word = (it[0] + it[1] + it[3]++) >>> 0;
  [it[0], it[1], it[2]] = [it[1] ^ (it[1] >>> 9), it[2] * 9, ((it[2] << 21) | (it[2] >>> 11)) + word];
  return word;
}

const random = (): number => ((nextWord() >>> 11) * 2 ** 32 + nextWord()) / 2 ** 53;

function roll(sides: number): number {
  if (!Number.isInteger(sides) || sides < 1 || sides >= 2 ** 32) throw new RangeError("a die has a whole number of sides, from 1 to 2 ** 32 - 1");
  return Math.floor(random() * sides) + 1;
}

const tell = (news: unknown): void => say(Say.Tell, encode(news, "news"));

function isMove(call: any): boolean {
  const tests = Array.isArray(call) && typeof call[0] === "string" && moves[call[0]];
  if (!tests || call.length !== tests.length + 1) return false;
  for (let at = 0; at < tests.length; at++) if (!tests[at](call[at + 1])) return false;
  return true;
}

/** Copies fields with no setter's help, as a constructor declares them. */
function define(state: object, fields: any, names = Object.keys(fields)): void {
  for (const name of names) Object.defineProperty(state, name, { value: fields[name] });
}

/** An array that has become a table has a row for each index. */
function listsToTables(state: any): void {
  for (const name of game.tables) if (Array.isArray(state[name])) state[name] = { ...state[name] };
}

function migrate(old: any, ctx: object, { from, deleted = [] }: { from: number; deleted?: string[] }): unknown {
  if (hasInherited()) throw new TypeError("this game was stored by rules in Rust, so its first module must be in Rust too");
  // What a rule has deleted is not new, so it gets no initial value.
  for (const name of deleted) game.tables.includes(name) ? (fresh[name] = {}) : delete fresh[name];
  // A state of this very version has been migrated already.
  if (from === game.version || methods.migrate === Game.prototype.migrate) {
    for (const [name, value] of Object.entries(fresh)) {
      // C# stored each table as an array.
      const isObject = typeof value === "object" && value !== null && !Array.isArray(value);
      if (isObject && !game.tables.includes(name) && Array.isArray(old[name])) {
        throw new TypeError(`the field ${name} was an array, so convert it in the \`migrate\` of a later version, or add \`static storedBy = "csharp"\` if it was a table of C#`);
      }
    }
    return define(old, fresh, Object.keys(fresh).filter((name) => !Object.hasOwn(old, name)));
  }
  const result = methods.migrate.call(fresh, ctx, old, from);
  if (result?.constructor === Object && !Object.values(fresh).includes(result)) {
    throw new TypeError("what `migrate` returns is not used; call `super.migrate(ctx, old)` and then change `this`");
  }
  listsToTables(fresh);
  requireFields();
  for (const name of Object.getOwnPropertyNames(old)) delete old[name];
  define(old, fresh);
  return result;
}

function play(rule: string, call: any, account: string, player: string, now: number, position: number, topic: unknown, revealed: any): void {
  if (rule === "move" && !isMove(call)) return say(Say.Malformed, "");
  const ctx = { account, player, topic, now, position, revealed, after, draw, random, roll, showdown, tell };
  seed = revealed?.seed;
  const state = open(rule === "migrate" ? Object.prototype : methods);
  let name = rule;
  try {
    let result;
    if (rule === "move" || rule === "timer") {
      name = call[0];
      call[0] = ctx;
      if (rule === "timer" && !method(name)) throw new TypeError("a timer names a method that these rules lack");
      result = methods[name].apply(state, call);
    } else if (rule === "committed") {
      if (!takesDeposits()) throw new TypeError("these rules lack the method `committed`");
      result = methods.committed.call(state, ctx, call);
    } else if (rule === "migrate") {
      result = migrate(state, ctx, call);
    } else if (rule === "try out") {
      // `save` encodes whatever has been read.
      call.reduce((it: any, name: string) => it?.[name], state);
    } else {
      if (rule === "start") define(state, fresh);
      result = method(rule)?.call(state, ctx);
    }
    if ((result !== undefined && result instanceof Promise) || hasJobs()) throw unending(name);
    throwUnheard();
    save(state);
  } catch (thrown) {
    if (thrown instanceof Illegal) return say(Say.Refused, wellFormed(thrown.message));
    // A rule may throw a player's value, which `String` need not take.
    const place = thrownFrom() || `(in ${name})`;
    const words = thrown instanceof Error ? thrown.message : typeof thrown === "string" ? thrown : "it threw no Error";
    say(Say.Failed, wellFormed(`${words} ${place}`));
  }
}

function requireNames(list: "tables" | "topics"): void {
  const names = game[list];
  if (!Array.isArray(names) || !names.every((it) => typeof it === "string")) throw new TypeError(`\`static ${list}\` must be an array of names`);
}

function readMoves(): void {
  for (const [name, types] of Object.entries(game.moves)) {
    if (HOOKS.includes(name) || name === "constructor") {
      throw new TypeError(`${name} cannot be a move, since it also runs by itself; rename the move ${placeOf(method(name))}`.trim());
    }
    const isSound = method(name) && Array.isArray(types) && types.every((it) => Object.hasOwn(TYPES, it));
    if (!isSound) throw new TypeError(`the move ${name} needs a method, and an array of types among ${Object.keys(TYPES).join(", ")}`);
    moves[name] = types.map((it) => TYPES[it]);
  }
}

/** Only a field's value is stored, so an instance's own getter would become a constant. */
function requireFields(): void {
  for (const [name, { get, set, enumerable }] of Object.entries(Object.getOwnPropertyDescriptors(fresh))) {
    if (get || set || !enumerable) throw new TypeError(`the state cannot hold the getter, setter or hidden property ${name} ${placeOf(get ?? set)}`.trim());
  }
}

/** The mistakes of a patch must not wait for its activation. */
function checkFields(): void {
  requireFields();
  for (const name of game.tables) {
    const base = typeof fresh[name] === "object" && fresh[name] !== null && Object.getPrototypeOf(fresh[name]);
    if (base !== Object.prototype && base !== null) throw new TypeError(`the table ${name} must be a field that is a plain object, such as \`${name} = {}\``);
  }
  encode({ ...fresh }, "the state");
}

/** What the check of a later patch needs to know of these rules. */
function declared(): object {
  const fields = Object.entries(fresh).flatMap(([name, value]) => (value === undefined ? [] : [name]));
  const names = new Set<string>();
  for (let it = methods; it !== Game.prototype; it = Object.getPrototypeOf(it)) {
    for (const name of Object.getOwnPropertyNames(it)) if (!Object.hasOwn(fresh, name) && !(name in Game.prototype)) names.add(name);
  }
  // FNV-1a.
  let hash = 0x811c9dc5;
  for (const letter of String(methods.migrate)) hash = Math.imul(hash ^ letter.codePointAt(0)!, 0x01000193) >>> 0;
  return { fields, methods: [...names], migration: methods.migrate === Game.prototype.migrate ? null : hash.toString(16) };
}

/** Checks the default export of the game's file, and says its manifest. */
export function $serve(exported: any, file: string): void {
  if (!(exported?.prototype instanceof Game)) throw new TypeError(`${file} must have a default export that extends Game`);
  [game, methods] = [exported, exported.prototype];
  const { version, tables, topics } = game;
  if (!Number.isInteger(version) || version < 1 || version >= 2 ** 32) throw new TypeError("`static version` must be a whole number from 1");
  requireNames("tables");
  requireNames("topics");
  readMoves();
  for (const name of [...Object.keys(moves), ...HOOKS]) requireEnding(name);
  fresh = new game();
  checkFields();
  serve(play, Object.setPrototypeOf(Object.fromEntries(tables.map((it) => [it, true])), null));
  say(Say.Manifest, JSON.stringify({ abi: 2, version, tables, topics, moves: game.moves, stored_by: game.storedBy, ...declared() }));
}

// The rest makes the globals fit for rules.

const absent = (what: string, advice: string) => (): never => {
  throw new TypeError(`rules have no ${what}; ${advice}`);
};
const noClock = absent("clock", "use `ctx.now`");
const noChance = absent("chance of their own", "call `ctx.draw`, and use `ctx.random()` in the rule that it runs");
const noWaiting = absent("event loop", "use `ctx.after`");

Math.random = noChance;
Date.now = noClock;
globals.performance = { now: noClock };
globals.Date = Date.prototype.constructor = new Proxy(Date, {
  apply: noClock,
  construct: (date, args, derived) => (args.length > 0 ? Reflect.construct(date, args, derived) : noClock()),
});
globals.crypto = { getRandomValues: noChance, randomUUID: noChance };
globals.setTimeout = globals.setInterval = globals.setImmediate = globals.queueMicrotask = noWaiting;

/** A value for the log. It never throws. */
function shown(it: unknown): string {
  const seen = new Set<unknown>();
  const tamed = (_: string, part: unknown): unknown => {
    if (typeof part !== "object" || part === null) return typeof part === "bigint" ? `${part}n` : part;
    return seen.has(part) ? "[again]" : (seen.add(part), part);
  };
  for (const replacer of [undefined, tamed]) {
    try {
      return wellFormed(typeof it === "object" && !(it instanceof Error) ? JSON.stringify(it, replacer) : it);
    } catch {}
  }
  return "[object]";
}

const log = (...parts: unknown[]): void => say(Say.Log, parts.map(shown).join(" "));
globals.console = { assert: (holds: unknown, ...parts: unknown[]): void => (holds ? undefined : log("Assertion failed:", ...parts)) };
for (const name of "log debug info warn error trace dir dirxml table group groupCollapsed count timeLog".split(" ")) globals.console[name] = log;
for (const name of "clear countReset groupEnd profile profileEnd time timeEnd timeStamp".split(" ")) globals.console[name] = (): void => {};

const ERRORS: Record<string, ErrorConstructor> = { EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError };
const UNCLONABLE = [Function, Promise, Symbol, WeakMap, WeakSet, globals.WeakRef, globals.Iterator];

globals.structuredClone = (value: unknown, options?: { transfer?: unknown[] }): unknown => {
  if (options?.transfer?.length) throw new TypeError("rules cannot transfer a buffer");
  const copies = new Map<unknown, any>();
  /** The copy of an object that has more than its properties. */
  function whole(it: any): object | undefined {
    if (it instanceof Date) return new Date(+it);
    if (it instanceof RegExp) return new RegExp(it.source, it.flags);
    if (it instanceof ArrayBuffer || it instanceof SharedArrayBuffer) return it.slice(0);
    if (ArrayBuffer.isView(it as unknown)) return new globals[it[Symbol.toStringTag]](clone(it.buffer), it.byteOffset, it.length ?? it.byteLength);
    if ([Boolean, Number, String, BigInt].some((kind) => it instanceof kind)) return Object(it.valueOf());
    if (it instanceof Error) return new (ERRORS[it.name] ?? Error)(it.message);
    if (UNCLONABLE.some((kind) => it instanceof kind)) throw new TypeError(`${Object.prototype.toString.call(it)} cannot be cloned`);
  }
  function clone(it: any): unknown {
    if (typeof it === "function" || typeof it === "symbol") throw new TypeError(`a ${typeof it} cannot be cloned`);
    if (typeof it !== "object" || it === null) return it;
    if (copies.has(it)) return copies.get(it);
    const plain = Array.isArray(it) ? new Array(it.length) : Object.getPrototypeOf(it) === Object.prototype ? {} : undefined;
    const special = plain ? undefined : it instanceof Map ? new Map() : it instanceof Set ? new Set() : whole(it);
    const copy: any = plain ?? special ?? {};
    copies.set(it, copy);
    if (!special) for (const key of Object.keys(it)) copy[key] = clone(it[key]);
    else if (it instanceof Map) it.forEach((member, key) => copy.set(clone(key), clone(member)));
    else if (it instanceof Set) it.forEach((member) => copy.add(clone(member)));
    else if (it instanceof Error && "cause" in it) Object.defineProperty(copy, "cause", { value: clone(it.cause), writable: true, configurable: true });
    return copy;
  }
  return clone(value);
};

// So "__proto__" is a key like any other.
delete (Object.prototype as any).__proto__;
// `thrownFrom` has the place, and a refusal should not pay for a trace.
(Error as any).stackTraceLimit = 0;
