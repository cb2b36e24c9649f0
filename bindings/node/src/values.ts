/** What a state's objects, arrays and keys may be. */

/** An array may have holes until its rule ends, but a loop over billions of them would stop every game. */
const MAX_HOLES = 2 ** 20;
/** A rule may store `new Array(size)`, and then fill it. */
const MAX_EMPTY_ARRAY = 2 ** 24;

export const isObject = (value: unknown): value is object => typeof value === "object" && value !== null;
export const isIndex = (key: string): boolean => String(Number(key) >>> 0) === key && Number(key) < 2 ** 32 - 1;
export const hole = (): TypeError => new TypeError("an array in the state cannot have holes");

/** The object behind each proxy. */
export let targets = new WeakMap<object, object>();
/** The proxy of each object. */
export let proxies = new WeakMap<object, object>();
export const unwrap = (value: any): any => (isObject(value) && targets.get(value)) || value;

/** Runs `work` with proxies of its own, which are then forgotten. A `WeakMap` of millions would take minutes to fill. */
export function withOwnProxies(work: () => void): void {
  const before = [targets, proxies];
  [targets, proxies] = [new Map(), new Map()];
  try {
    work();
  } finally {
    [targets, proxies] = before;
  }
}

/** The same value for `structuredClone`, which refuses a proxy anywhere in it. */
export function withoutProxies(given: unknown, copies = new Map<object, object>()): any {
  const value = unwrap(given);
  if (!isObject(value) || copies.has(value)) return copies.get(value) ?? value;
  const inner = (it: unknown): unknown => withoutProxies(it, copies);
  const begin = <T extends object>(copy: T): T => (copies.set(value, copy), copy);
  if (value instanceof Map) return [...value].reduce((copy, [key, it]) => copy.set(inner(key), inner(it)), begin(new Map()));
  if (value instanceof Set) return [...value].reduce((copy, it) => copy.add(inner(it)), begin(new Set()));
  if (!Array.isArray(value) && Object.prototype.toString.call(value) !== "[object Object]") return value;
  const copy = begin(Array.isArray(value) ? new Array(value.length) : {});
  for (const [key, it] of Object.entries(value)) define(copy, key, inner(it));
  return copy;
}

export function sortedKeys(target: object): string[] {
  const keys = Object.getOwnPropertyNames(target);
  return keys.filter(isIndex).concat(keys.filter((key) => !isIndex(key)).sort());
}

/** An array's keys that are no indices. Counting its values is far quicker than listing its keys. */
export const namedKeys = (array: unknown[]): string[] => (Object.values(array).length === array.length ? [] : Object.keys(array).filter((key) => !isIndex(key)));

/** Throws unless a snapshot would keep what is assigned to that key. */
export function requireKey(target: object, key: string | symbol, value: unknown): asserts key is string {
  if (typeof key === "symbol") throw new TypeError("the state cannot have a symbol for a key");
  if (!Array.isArray(target)) return;
  if (key !== "length" && !isIndex(key)) throw new TypeError(`${key} is no index of an array`);
  if (Number(key === "length" ? value : key) > target.length + MAX_HOLES) throw hole();
}

export function requireFewHoles(array: unknown[]): void {
  if (array.length > MAX_EMPTY_ARRAY && array.length > MAX_EMPTY_ARRAY + Object.values(array).length) throw hole();
}

export function define(target: object, key: string | symbol, value: unknown): boolean {
  return Reflect.defineProperty(target, key, { value, writable: true, enumerable: true, configurable: true });
}
