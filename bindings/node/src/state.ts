/**
 * A game's state: plain data behind proxies, which note how to undo each change.
 *
 * Undoing a rule thus costs what the rule changed, however large the state is. Whatever a rule stored is
 * copied when the rule ends, so no two parts of the state are one object, as after a snapshot.
 */

const MAX_DEPTH = 64;
const ABSENT = Symbol();

/** For each object that has changed, what its changed keys held before. */
export type Changes = Map<any, Map<string, unknown>>;

/** The running rule's changes, and the objects that it has made and stored. */
let running: { changes: Changes; made: Set<unknown> } | undefined;
const proxies = new WeakMap<object, object>();
const targets = new WeakMap<object, object>();

const isObject = (value: unknown): value is object => typeof value === "object" && value !== null;
const isIndex = (key: string): boolean => String(Number(key) >>> 0) === key;
const isData = (target: object): boolean => [Object.prototype, null].includes(Object.getPrototypeOf(target));
const read = (target: any, key: string): unknown => (Object.hasOwn(target, key) ? target[key] : ABSENT);

function write(target: any, key: string, value: unknown): void {
  if (value === ABSENT) delete target[key];
  else if (key !== "__proto__") target[key] = value;
  else Object.defineProperty(target, key, { value, writable: true, enumerable: true, configurable: true });
}

function change(target: any, key: string | symbol, value: unknown): true {
  if (!running) throw new TypeError("only a rule may change the state; make a move instead");
  if (typeof key === "symbol") throw new TypeError("the state cannot have a symbol for a key");
  const before = running.changes.get(target) ?? new Map<string, unknown>();
  running.changes.set(target, before);
  const note = (it: string) => before.has(it) || before.set(it, read(target, it));
  if (Array.isArray(target)) {
    note("length");
    if (key === "length") target.slice(value as number).forEach((_, at) => note(String(Number(value) + at)));
    else if (!isIndex(key)) throw new TypeError(`${key} is no index of an array`);
  }
  note(key);
  if (isObject(value) && !targets.has(value)) running.made.add(value);
  write(target, key, unwrap(value));
  return true;
}

// A player may send "constructor" or "__proto__" for a key, so plain objects inherit nothing.
const handler: ProxyHandler<any> = {
  get(target, key, proxy) {
    if (Object.hasOwn(target, key)) return wrap(target[key]);
    return key === "__proto__" || isData(target) ? undefined : Reflect.get(target, key, proxy);
  },
  has: (target, key) => Object.hasOwn(target, key) || (!isData(target) && key in target),
  // An undone deletion changes the order of the keys, so they are given in a fixed one.
  ownKeys(target) {
    const keys = Object.getOwnPropertyNames(target);
    return keys.filter(isIndex).concat(keys.filter((key) => !isIndex(key)).sort());
  },
  set: change,
  deleteProperty: (target, key) => change(target, key, ABSENT),
  defineProperty: () => false,
  setPrototypeOf: () => false,
  preventExtensions: () => false,
};

/** A part of the state as games see it. */
export function wrap<T>(value: T): T {
  if (!isObject(value) || running?.made.has(value)) return value;
  let proxy = proxies.get(value);
  if (!proxy) {
    proxies.set(value, (proxy = new Proxy(value, handler) as object));
    targets.set(proxy, value);
  }
  return proxy as T;
}

export function unwrap(value: any): any {
  return targets.get(value) ?? value;
}

/** A copy that the state can hold. It throws for whatever a snapshot would change. */
export function adopt(given: unknown, depth = 0): any {
  const value = unwrap(given);
  if (typeof value === "string" || typeof value === "boolean" || value === null) return value;
  if (Number.isFinite(value)) return value + 0; // JSON has no minus zero
  if (depth > MAX_DEPTH) throw new TypeError("a value contains itself, or nests too deeply to keep in the state");
  if (Array.isArray(value)) return Array.from(value, (it) => adopt(it, depth + 1));
  if (isObject(value) && isData(value)) return adoptFields(value, depth);
  const what = isObject(value) ? `a ${value.constructor.name}` : `the ${typeof value} ${String(value)}`;
  throw new TypeError(`the state cannot hold ${what}; use plain objects, arrays, strings, numbers, booleans and null`);
}

export function adoptFields(value: object, depth = 0): object {
  const copy = {};
  for (const [key, it] of Object.entries(value)) if (it !== undefined) write(copy, key, adopt(it, depth + 1));
  return copy;
}

/** Runs a rule, and returns its changes. If it throws, it has changed nothing. */
export function transact(rule: () => void): Changes {
  const changes: Changes = new Map();
  running = { changes, made: new Set() };
  try {
    rule();
    adoptStored(changes);
    return changes;
  } catch (error) {
    undo(changes);
    throw error;
  } finally {
    running = undefined;
  }
}

function adoptStored(changes: Changes): void {
  // An object that has only moved, as when an array is sorted, needs no copy.
  const removed = new Set<unknown>();
  for (const before of changes.values()) for (const old of before.values()) if (isObject(old)) removed.add(old);
  for (const [target, before] of changes) {
    const length = Array.isArray(target) ? target.length : 0;
    const hole = () => new TypeError("an array in the state cannot have holes");
    for (let at = before.get("length") as number; length > 0 && at < length; at++) if (!(at in target)) throw hole();
    for (const key of before.keys()) {
      const value = read(target, key);
      if (value === ABSENT || value === undefined) {
        if (length > 0 && Number(key) < length) throw hole();
        delete target[key];
      } else if (!removed.delete(value)) write(target, key, adopt(value));
    }
  }
}

export function undo(changes: Changes): void {
  for (const [target, before] of changes) for (const [key, old] of before) write(target, key, old);
}
