/**
 * The objects that a running rule has stored, until the state copies them.
 *
 * Each stays the very object that the rule has, so that `===` and the rule's own variables work. It is altered to
 * act as a stored object does: it inherits nothing, and its keys are sorted. When the rule ends it is put back as it
 * was, since it may be one of the program's constants.
 */

/** Keeping the keys sorted in place takes quadratic time, so a larger object is read through a proxy. */
const MAX_SORTED_KEYS = 100;
/** An array may have holes until its rule ends, but a loop over billions of them would stop every game. */
const MAX_HOLES = 2 ** 20;
/** A rule may store `new Array(size)`, and then fill it. */
const MAX_EMPTY_ARRAY = 2 ** 24;

/** `{ ...borrowed }` copies this key too. It has the order in which the fields were added, which a snapshot keeps. */
export const ORDER = Symbol("order");

export const isObject = (value: unknown): value is object => typeof value === "object" && value !== null;
export const isIndex = (key: string): boolean => String(Number(key) >>> 0) === key && Number(key) < 2 ** 32 - 1;
export const hole = (): TypeError => new TypeError("an array in the state cannot have holes");

/** The object behind each proxy. */
export const targets = new WeakMap<object, object>();

export function sortedKeys(target: object): string[] {
  const keys = Object.getOwnPropertyNames(target);
  return keys.filter(isIndex).concat(keys.filter((key) => !isIndex(key)).sort());
}

/** Throws unless a snapshot would keep what is assigned to that key. */
export function requireKey(target: object, key: string | symbol, value: unknown): asserts key is string {
  if (typeof key === "symbol") throw new TypeError("the state cannot have a symbol for a key");
  if (!Array.isArray(target)) return;
  if (key !== "length" && !isIndex(key)) throw new TypeError(`${key} is no index of an array`);
  if (Number(key === "length" ? value : key) > target.length + MAX_HOLES) throw hole();
}

export function define(target: object, key: string, value: unknown): boolean {
  return Reflect.defineProperty(target, key, { value, writable: true, enumerable: true, configurable: true });
}

interface Loan {
  prototype: object | null;
  before: unknown[] | PropertyDescriptorMap;
  /** An object's values, in the order in which they were added, which is that of a snapshot. */
  values: Map<string, unknown>;
  view?: object;
  /** A copy that takes the place of an object that is frozen or sealed. */
  standIn?: object;
}

const loans = new Map<object, Loan>();
/** The prototypes of sorted copies, each with the order in which a snapshot has their keys. */
const orders = new Map<object | null, string[]>();
let hasEnded = false;

/** Says that the rule has ended, so that copying its values borrows none of their parts. */
export const stopBorrowing = (): void => void (hasEnded = true);

// An assignment to a key that an object lacks reaches its prototype.
const lentObject = new Proxy({}, { get: () => undefined, has: () => false, set: (_, key, value, to) => addField(to, key, value) });
const lentArray = new Proxy(Object.create(Array.prototype), {
  get: (inherited, key, array) => (key === "__proto__" ? undefined : Reflect.get(inherited, key, array)),
  set(_, key, value, array) {
    if (key === ORDER) return true;
    requireKey(array, key, value);
    return Array.isArray(array) && watchItem(array, key, borrow(value));
  },
});

/** An assignment to an index that an array has would reach no trap, so each is an accessor. */
function watchItem(array: unknown[], index: string | number, item: unknown): boolean {
  const set = (value: unknown) => void (item = borrow(value));
  return Reflect.defineProperty(array, index, { get: () => (loans.has(array) && !hasEnded ? borrow(item) : item), set, enumerable: true, configurable: true });
}

export function isData(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  return prototype === Object.prototype || prototype === null || prototype === lentObject || orders.has(prototype);
}

/** A copy of a state for a migration. It is nobody's constant, so it needs no loans, which take far more memory. */
export function sortedCopy(value: any, prototypes = new Map<string, object>()): any {
  if (!isObject(value)) return value;
  if (Array.isArray(value)) return Object.setPrototypeOf(value.map((it) => sortedCopy(it, prototypes)), lentArray);
  const keys = Object.keys(value);
  const shape = JSON.stringify(keys);
  if (!prototypes.has(shape)) orders.set(prototypes.set(shape, Object.create(lentObject)).get(shape)!, keys);
  const copy = Object.create(prototypes.get(shape)!);
  for (const key of [...keys].sort()) define(copy, key, sortedCopy(Reflect.get(value, key), prototypes));
  return copy;
}

export const isBorrowed = (value: object): boolean => loans.has(value);

/** An object's keys, in the order in which a snapshot has them. */
export function savedKeys(value: object): string[] {
  const added = loans.get(value)?.values;
  const first = added?.size ? added.keys() : orders.get(Object.getPrototypeOf(value));
  if (first) return [...new Set([...first, ...Object.keys(value)])];
  const keys = Object.keys(value);
  const order: string[] = (Reflect.get(value, ORDER) ?? []).filter((it: string) => !isIndex(it) && Object.hasOwn(value, it));
  const sorted = [...order].sort();
  const start = keys.indexOf(sorted[0]);
  return sorted.every((it, at) => keys[start + at] === it) ? keys.map((it, at) => order[at - start] ?? it) : keys;
}

/** A value that the running rule has stored, as the rule reads it. */
export function borrow(value: any): any {
  if (!isObject(value) || targets.has(value)) return value;
  const loan = loans.get(value);
  if (loan) return loan.standIn ? borrow(loan.standIn) : (loan.view ?? value);
  const isArray = Array.isArray(value);
  if (isArray && value.length > MAX_EMPTY_ARRAY && value.length > MAX_EMPTY_ARRAY + Object.keys(value).length) throw hole();
  const made: Loan = { prototype: Object.getPrototypeOf(value), before: [], values: new Map() };
  loans.set(value, made);
  if (made.prototype === lentArray || orders.has(made.prototype)) return value; // it is a sorted copy
  made.before = isArray ? value.slice() : Object.getOwnPropertyDescriptors(value);
  if (!isArray && !isData(value)) return value; // it is refused, if it is still there when the rule ends
  if (!Reflect.setPrototypeOf(value, isArray ? lentArray : lentObject)) return borrow((made.standIn = isArray ? value.slice() : { ...value }));
  if (isArray) value.forEach((item, at) => watchItem(value, at, item));
  else {
    made.values = new Map(savedKeys(value).map((key) => [key, Reflect.get(value, key)]));
    placeLast(value, Object.keys(value).sort());
  }
  return value;
}

/** The object that has a value's contents. */
export const unwrap = (value: any): any => targets.get(value) ?? loans.get(value)?.standIn ?? value;

function addField(object: object, key: string | symbol, value: unknown): boolean {
  if (key === ORDER) return true;
  requireKey(object, key, value);
  const loan = loans.get(object);
  if (!loan || orders.has(loan.prototype)) return define(object, key, borrow(value)); // a copy that took its original's prototype
  loan.values.delete(key);
  loan.values.set(key, value);
  if (!loan.view && loan.values.size > MAX_SORTED_KEYS) {
    loan.view = new Proxy(object, { ownKeys: (it) => [...sortedKeys(it), ...Object.getOwnPropertySymbols(it)], set: (it, name, given) => Reflect.set(it, name, given) });
    targets.set(loan.view, object);
  }
  const later = loan.view || isIndex(key) ? [] : Object.keys(object).filter((it) => it > key);
  placeLast(object, [key, ...later]);
  borrow(value);
  return true;
}

function placeLast(object: object, keys: string[]): void {
  const { values } = loans.get(object)!;
  if (keys.length > 1 && String([...values.keys()].slice(-keys.length)) !== String(keys)) {
    Object.defineProperty(object, ORDER, { get: () => [...values.keys()], set() {}, enumerable: true, configurable: true });
  }
  for (const key of keys) {
    const get = () => (loans.has(object) && !hasEnded ? borrow(values.get(key)) : values.get(key));
    const set = function (this: object, value: unknown): void {
      if (this === object) values.set(key, borrow(value));
      else define(this, key, value); // it inherits from the object
    };
    Reflect.deleteProperty(object, key);
    Object.defineProperty(object, key, { get, set, enumerable: true, configurable: true });
  }
}

/** Puts each borrowed object back as it was when it was stored. */
export function giveBack(): void {
  for (const [object, { prototype, before }] of loans) {
    if (![lentObject, lentArray].includes(Object.getPrototypeOf(object)) || !Reflect.setPrototypeOf(object, prototype)) continue;
    if (Array.isArray(object)) {
      object.length = 0;
      object.length = (before as unknown[]).length;
      (before as unknown[]).forEach((it, at) => (object[at] = it));
    } else {
      for (const key of Reflect.ownKeys(object)) Reflect.deleteProperty(object, key);
      Object.defineProperties(object, before as PropertyDescriptorMap);
    }
  }
  loans.clear();
  orders.clear();
  hasEnded = false;
}
