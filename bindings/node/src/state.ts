/**
 * A game's state: plain data behind proxies, which note how to undo each change.
 *
 * Undoing a rule thus costs what the rule changed, however large the state is. Whatever a rule stored is
 * copied when the rule ends, so no two parts of the state are one object, as after a snapshot.
 */

import { Mark, requireUnchanged } from "./builtins.js";
import { allowKey, borrow, giveBack, isBorrowed, isData, isHidden, restore, savedKeys, sortedCopy } from "./loans.js";
import { define, hole, isObject, namedKeys, proxies, requireKey, sortedKeys, targets, unwrap, withOwnProxies, withoutProxies } from "./values.js";

/** The levels of one value that a rule stores. */
const MAX_VALUE_DEPTH = 64;
/** The levels of a whole state. `JSON.stringify` runs out of stack at a few thousand. */
const MAX_STATE_DEPTH = 1000;
/** How deeply a game's methods may call each other. The engine's own limit differs from one run to the next. */
const MAX_CALL_DEPTH = 1000;
/** What `String.match` adds to its array, which a game does not mean to store. */
const MATCH_KEYS = ["index", "input", "groups", "indices"];
const ABSENT = Symbol();

/** For each object that has changed, what its changed keys held before. */
export type Changes = Map<any, Map<string, unknown>>;

interface Running {
  changes: Changes;
  /** How far below the root each object was when the rule began, of those that it has read. */
  depths: Map<unknown, number>;
  /** The game's class, once the rule has read `constructor`. */
  marks: Mark[];
  calls: number;
  /** A rehearsal's copy is thrown away, so it needs no `changes` or `depths`. */
  isRehearsal?: boolean;
}

let running: Running | undefined;

const read = (target: any, key: string): unknown => (Object.hasOwn(target, key) ? target[key] : ABSENT);

function write(target: any, key: string, value: unknown): void {
  if (value === ABSENT) delete target[key];
  else if (key !== "__proto__") target[key] = value;
  else define(target, key, value);
}

function change(target: any, key: string | symbol, value: unknown): true {
  if (!running) throw new TypeError("only a rule may change the state; make a move instead");
  requireKey(target, key, value);
  borrow(value);
  if (!running.isRehearsal) noteChange(running.changes, target, key, value);
  write(target, key, value === 0 ? 0 : unwrap(value)); // JSON has no minus zero
  return true;
}

function noteChange(changes: Changes, target: any, key: string, value: unknown): void {
  const before = changes.get(target) ?? new Map<string, unknown>();
  changes.set(target, before);
  const note = (it: string) => before.has(it) || before.set(it, read(target, it));
  if (Array.isArray(target)) {
    note("length");
    if (key === "length") target.slice(value as number).forEach((_, at) => note(String(Number(value) + at)));
  }
  note(key);
}

/** Whether the game's class has a getter or a setter of that name. */
export function isAccessor(target: object, key: string | symbol): boolean {
  for (let it = target; it && it !== Object.prototype; it = Object.getPrototypeOf(it)) {
    const property = Object.getOwnPropertyDescriptor(it, key);
    if (property) return !Object.hasOwn(property, "value");
  }
  return false;
}

/** Whether a class has a static method or getter, which may build a table at its first use. */
function hasStaticCode(game: object): boolean {
  if (game === Function.prototype) return false;
  const members = Object.entries(Object.getOwnPropertyDescriptors(game));
  return members.some(([key, it]) => it.get || (typeof it.value === "function" && key !== "previous")) || hasStaticCode(Object.getPrototypeOf(game));
}

/** A method of the game that counts its nested calls. */
function counted(method: (...args: unknown[]) => unknown): object {
  let found = proxies.get(method);
  if (found) return found;
  found = function (this: unknown, ...args: unknown[]): unknown {
    const rule = running ?? { calls: 0 };
    try {
      if (++rule.calls > MAX_CALL_DEPTH) throw new RangeError(`a rule may nest at most ${MAX_CALL_DEPTH} calls; use a loop`);
      return Reflect.apply(method, this, args);
    } finally {
      rule.calls--;
    }
  };
  proxies.set(method, Object.freeze(Object.defineProperty(found, "name", { value: method.name })));
  return found;
}

function child(parent: object, value: unknown): unknown {
  if (running && typeof value === "string") allowKey(value);
  if (!running || !isObject(value)) return wrap(value);
  if (isBorrowed(value)) return borrow(value);
  if (running.isRehearsal) return rehearsed(value);
  if (!running.depths.has(value)) running.depths.set(value, depthOf(parent) + 1);
  return wrap(value);
}

const depthOf = (target: unknown): number => running?.depths.get(target) ?? 0;

// A player may send "constructor" or "__proto__" for a key, so plain objects inherit nothing.
const handler: ProxyHandler<any> = {
  get(target, key, proxy) {
    if (Object.hasOwn(target, key)) return child(target, target[key]);
    if (key === "__proto__" || isData(target)) return undefined;
    const inherited = Reflect.get(target, key, proxy);
    if (typeof inherited !== "function" || Array.isArray(target)) return inherited;
    if (key !== "constructor") return counted(inherited);
    if (running?.marks.length === 0) running.marks = [inherited, inherited.prototype, inherited.moves].map((it) => new Mark(it, it === inherited && hasStaticCode(it)));
    return inherited;
  },
  getOwnPropertyDescriptor(target, key) {
    const property = Reflect.getOwnPropertyDescriptor(target, key);
    if (property) property.value = child(target, property.value);
    return property;
  },
  has: (target, key) => Object.hasOwn(target, key) || (!isData(target) && key in target),
  // An undone deletion changes the order of the keys, so they are given in a fixed one.
  ownKeys(target) {
    const keys = sortedKeys(target);
    if (running) keys.forEach(allowKey);
    return keys;
  },
  set(target, key, value, proxy) {
    const isSetter = !Object.hasOwn(target, key) && key in target && isAccessor(target, key);
    return isSetter ? Reflect.set(target, key, value, proxy) : change(target, key, value);
  },
  deleteProperty: (target, key) => change(target, key, ABSENT),
  defineProperty: () => false,
  setPrototypeOf: () => false,
  preventExtensions: () => false,
};

/** Through a proxy, each of these would take a trap for every item that it moves or compares. */
const ARRAY_WALKS = new Map<unknown, unknown>(
  (["shift", "unshift", "splice", "includes", "indexOf", "lastIndexOf"] as const).map((name) => [
    Array.prototype[name],
    function (this: unknown[], ...args: unknown[]): unknown {
      const [method, target] = [Array.prototype[name], unwrap(this)];
      // A frozen array holds proxies.
      const holdsProxies = !Object.isExtensible(target) && isObject(args[0]);
      if (!running?.isRehearsal || target === this || holdsProxies) return Reflect.apply(method, this, args);
      const result = Reflect.apply(method, target, args.map((it) => unwrap(borrow(it))));
      return name === "splice" ? result.map((it: unknown) => child(target, it)) : child(target, result);
    },
  ]),
);

/** Acts as the plain data that the migration proper gets, or else a rehearsal would end before it has seen the constants. */
const asIfPlain: ProxyHandler<any> = {
  get(target, key, proxy) {
    if (Object.hasOwn(target, key)) return child(target, Reflect.get(target, key, proxy));
    const inherited = isData(target) && isHidden(key) ? undefined : Reflect.get(target, key, proxy);
    return ARRAY_WALKS.get(inherited) ?? inherited;
  },
  getOwnPropertyDescriptor(target, key) {
    const property = Reflect.getOwnPropertyDescriptor(target, key);
    return property && "value" in property ? { ...property, value: child(target, property.value) } : property;
  },
  has: (target, key) => Object.hasOwn(target, key) || (key in target && !(isData(target) && isHidden(key))),
  ownKeys: (target) => [...Array.from(handler.ownKeys!(target)), ...Object.getOwnPropertySymbols(target)],
  set: (target, key, value) => (isHidden(key) ? define : Reflect.set)(target, key, unwrap(borrow(value))),
  defineProperty(target, key, property) {
    // A proxy must give out exactly what a frozen field holds.
    const now = asIfPlain.getOwnPropertyDescriptor!(target, key);
    if (now?.writable) target[key] = now.value;
    borrow(property.value);
    return Reflect.defineProperty(target, key, property);
  },
};

/** A proxy would break a `Map` or the like, which only a clone can have put there. */
const rehearsed = <T extends object>(value: T): T => (targets.has(value) || !(Array.isArray(value) || isData(value)) ? value : wrap(value, asIfPlain));

/** A part of the state as games see it. */
export function wrap<T>(value: T, traps = handler): T {
  if (!isObject(value)) return value;
  let proxy = proxies.get(value);
  if (!proxy) {
    proxies.set(value, (proxy = new Proxy(value, traps) as object));
    targets.set(proxy, value);
  }
  return proxy as T;
}

export { unwrap };

/** A copy that the state can hold, with `room` levels below it. It throws for whatever a snapshot would change. */
export function adopt(given: unknown, room = MAX_VALUE_DEPTH): any {
  const value = unwrap(given);
  if (typeof value === "string" || typeof value === "boolean" || value === null) return value;
  if (Number.isFinite(value)) return value + 0; // JSON has no minus zero
  if (room < 0) throw new TypeError("a value contains itself, or nests too deeply to keep in the state");
  if (Array.isArray(value)) return adoptItems(value, room);
  if (isObject(value) && isData(value)) return adoptFields(value, room);
  const what = isObject(value) ? `a ${value.constructor.name}` : `the ${typeof value} ${String(value)}`;
  throw new TypeError(`the state cannot hold ${what}; use plain objects, arrays, strings, numbers, booleans and null`);
}

function adoptItems(items: unknown[], room: number): unknown[] {
  const copy = [];
  for (let at = 0; at < items.length; at++) copy.push(adopt(items[at], room - 1));
  for (const key of namedKeys(items)) if (!MATCH_KEYS.includes(key)) requireKey(items, key, null);
  return copy;
}

export function adoptFields(value: any, room = MAX_VALUE_DEPTH): object {
  const copy = {};
  for (const key of savedKeys(value)) {
    const it = value[key];
    if (it !== undefined) write(copy, key, adopt(it, room - 1));
  }
  return copy;
}

/** A copy of a whole state's fields. */
export const adoptState = (state: object): object => adoptFields(state, MAX_STATE_DEPTH);

/**
 * Within a rule, tries a migration on a copy that is behind proxies, only to note the constants that it stores.
 * The migration proper gets plain data, which `structuredClone` takes, and in which nothing sees an assignment.
 */
export function rehearse<T extends object>(old: object, fresh: T, fill: (fresh: T, old: object) => void): void {
  const rule = running!;
  running = { ...rule, isRehearsal: true };
  const clone = structuredClone;
  try {
    // The real one refuses a proxy, which would end the rehearsal before it has seen the constants.
    globalThis.structuredClone = (value) => {
      try {
        return clone(value);
      } catch {
        return rehearsed(clone(withoutProxies(value)));
      }
    };
    Object.values(fresh).forEach(borrow);
    const copy = adoptState(unwrap(old));
    withOwnProxies(() => fill(wrap(fresh), rehearsed(copy)));
  } catch {
    // Only the migration proper decides the outcome.
  }
  Reflect.set(globalThis, "structuredClone", clone);
  running = { ...rule, marks: running.marks };
  requireUnchanged(running.marks);
  restore();
}

/** Within a rule, has `fill` make a `fresh` state from a copy of the `old` one, and returns its fields. */
export function migrate<T extends object>(old: object, fresh: T, fill: (fresh: T, old: object) => void): object {
  Object.values(fresh).forEach(borrow);
  fill(wrap(fresh), sortedCopy(unwrap(old)));
  running!.changes.delete(fresh); // its fields are no single values, and may be as deep as a state
  return adoptState(fresh);
}

/** Runs a rule, and returns its changes. If it throws, it has changed nothing. */
export function transact(rule: () => void): Changes {
  const { changes } = (running = { changes: new Map() as Changes, depths: new Map(), marks: [], calls: 0 });
  try {
    try {
      rule();
    } finally {
      requireUnchanged(running.marks);
    }
    adoptStored(changes);
    return changes;
  } catch (error) {
    undo(changes);
    throw error;
  } finally {
    running = undefined;
    giveBack();
  }
}

function adoptStored(changes: Changes): void {
  // An object that has only moved, as when an array is sorted, needs no copy unless it is deeper now.
  const removed = new Set<unknown>();
  for (const before of changes.values()) for (const old of before.values()) if (isObject(old)) removed.add(old);
  for (const [target, before] of changes) {
    const [length, depth] = [Array.isArray(target) ? target.length : 0, depthOf(target) + 1];
    const room = MAX_STATE_DEPTH - depth;
    for (let at = before.get("length") as number; length > 0 && at < length; at++) if (!(at in target)) throw hole();
    for (const key of before.keys()) {
      const value = read(target, key);
      if (value === ABSENT || value === undefined) {
        if (length > 0 && Number(key) < length) throw hole();
        delete target[key];
      } else if (!removed.delete(value)) write(target, key, adopt(value, Math.min(room, MAX_VALUE_DEPTH)));
      else if (depth > depthOf(value)) write(target, key, adopt(value, room));
    }
  }
}

export function undo(changes: Changes): void {
  for (const [target, before] of changes) for (const [key, old] of before) write(target, key, old);
}
