/**
 * The objects that a running rule has stored, until the state copies them.
 *
 * Each stays the rule's own object, so it acts as in any other JavaScript. It may be one of the program's constants,
 * so its contents are noted when the state first sees it, and put back when the rule ends.
 */

import { define, isObject, namedKeys, requireFewHoles, targets } from "./values.js";

/** After so many of its fields and items, a value is searched no more for new parts. A loop over it thus stays linear. */
const MAX_SEARCHED = 10_000;
const INHERITED = new Set(Object.getOwnPropertyNames(Object.prototype));
const INHERITED_IN_TEXT = new RegExp([...INHERITED].join("|"), "gi");

/** Each borrowed object, with a shallow copy of it if it is to be put back. */
const loans = new Map<object, object | undefined>();
/** How many fields and items have been searched again, for each value that the rule has stored. */
const searched = new Map<object, number>();
/** For the objects of a sorted copy, the order in which a snapshot has their keys. */
const orders = new Map<object, string[]>();
/** The names such as `constructor` that the rule has been given as data, in lower case. Most rules get none. */
const hidden = new Set<string>();

export const isHidden = (key: string | symbol): boolean => hidden.has(String(key).toLowerCase());

/** Stands in for `Object.prototype` once a name is hidden. An assignment to a new key reaches it. */
const hiding: object = new Proxy(Object.freeze({}), {
  get: (plain, key, object) => (isHidden(key) ? undefined : Reflect.get(plain, key, object)),
  has: (plain, key) => !isHidden(key) && key in plain,
  set: (_, key, value, object) => define(object, key, borrow(value)),
});

export function isData(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  return prototype === Object.prototype || prototype === null || prototype === hiding;
}

function hideFrom(object: object): void {
  if (hidden.size > 0 && Object.getPrototypeOf(object) === Object.prototype) Reflect.setPrototypeOf(object, hiding);
}

function hide(name: string): void {
  const isFirst = hidden.size === 0;
  hidden.add(name.toLowerCase());
  if (isFirst) for (const object of loans.keys()) hideFrom(object);
}

/** Lets the rule use a string that it reads from the state as an ordinary key of what it stores. */
export const allowKey = (key: string): void => void (INHERITED.has(key) && hide(key));
/** Does the same for any part of a text that a player has sent. */
export const allowKeysIn = (text: string): void => text.match(INHERITED_IN_TEXT)?.forEach(hide);

export const isBorrowed = (value: object): boolean => loans.has(value);

/** Notes each part of a value that has not been noted yet. The rule is storing it, or reading it back. */
export function borrow<T>(value: T): T {
  if (!isObject(value) || targets.has(value)) return value;
  let count = searched.get(value) ?? 0;
  if (count > MAX_SEARCHED) return value;
  const [left, seen]: [object[], Set<object>] = [[value], new Set()];
  for (let object; (object = left.pop()); ) {
    const isNew = !loans.has(object);
    if (!isNew && (count > MAX_SEARCHED || seen.has(object))) continue;
    const parts = partsOf(object);
    if (isNew) {
      loans.set(object, shallowCopy(object));
      hideFrom(object);
    } else {
      seen.add(object);
      count += parts.length;
    }
    for (let at = 0; at < parts.length; at++) {
      const part = parts[at];
      if (isObject(part) && !targets.has(part) && !(isNew && loans.has(part))) left.push(part);
    }
  }
  if (count > 0) searched.set(value, count);
  return value;
}

/** It runs no getter. */
const ownValue = (object: object, key: string): unknown => Object.getOwnPropertyDescriptor(object, key)?.value;

function partsOf(object: object): unknown[] {
  if (!Array.isArray(object)) return isData(object) ? Object.getOwnPropertyNames(object).map((key) => ownValue(object, key)) : [];
  requireFewHoles(object);
  return object;
}

function shallowCopy(object: object): object | undefined {
  const prototype = Object.getPrototypeOf(object);
  if (Array.isArray(object)) return Object.setPrototypeOf(([] as unknown[]).concat(object), prototype);
  if (!isData(object)) return undefined; // it is refused, if it is still there when the rule ends
  const isOrdinary = (key: string): boolean | undefined => {
    const { writable, enumerable, configurable } = Object.getOwnPropertyDescriptor(object, key)!;
    return writable && enumerable && configurable;
  };
  const canSpread = prototype === Object.prototype && Object.getOwnPropertyNames(object).every(isOrdinary);
  return canSpread ? { ...object } : Object.create(prototype, Object.getOwnPropertyDescriptors(object));
}

function restoreItems(array: unknown[], before: unknown[]): void {
  Reflect.set(array, "length", before.length);
  for (let at = 0; at < before.length; at++) {
    if (Object.is(array[at], before[at])) continue;
    if (at in before) Reflect.set(array, at, before[at]);
    else Reflect.deleteProperty(array, at);
  }
  for (const key of namedKeys(array)) Reflect.deleteProperty(array, key);
}

function restoreFields(object: object, before: object): void {
  const [keys, wanted] = [Object.getOwnPropertyNames(object), Object.getOwnPropertyNames(before)];
  if (keys.length === wanted.length && keys.every((key, at) => key === wanted[at] && Object.is(ownValue(object, key), ownValue(before, key)))) return;
  if (Object.isExtensible(object)) for (const key of keys.reverse()) Reflect.deleteProperty(object, key);
  for (const key of wanted) Reflect.defineProperty(object, key, Object.getOwnPropertyDescriptor(before, key)!);
}

/** Puts each borrowed object back as it was when it was noted. It stays borrowed. */
export function restore(): void {
  loans.forEach((before, object) => {
    if (!before) return;
    Reflect.setPrototypeOf(object, Object.getPrototypeOf(before));
    if (Array.isArray(object)) restoreItems(object, before as unknown[]);
    else restoreFields(object, before);
  });
  searched.clear();
  hidden.clear();
}

/** Ends the rule's loans. */
export function giveBack(): void {
  restore();
  loans.clear();
  orders.clear();
}

/** A plain copy of a state for a migration, with sorted keys. It is nobody's constant, so it is not put back. */
export function sortedCopy(value: any, shapes = new Map<string, string[]>()): any {
  if (typeof value === "string") allowKey(value);
  if (!isObject(value)) return value;
  const copy = Array.isArray(value) ? value.map((it) => sortedCopy(it, shapes)) : {};
  loans.set(copy, undefined);
  if (Array.isArray(value)) return copy;
  hideFrom(copy);
  const keys = Object.keys(value);
  const shape = JSON.stringify(keys);
  if (!shapes.has(shape)) shapes.set(shape, keys);
  orders.set(copy, shapes.get(shape)!);
  keys.forEach(allowKey);
  for (const key of [...keys].sort()) define(copy, key, sortedCopy(Reflect.get(value, key), shapes));
  return copy;
}

/** An object's keys, in the order in which a snapshot has them. */
export function savedKeys(value: object): string[] {
  const first = orders.get(value)?.filter((key) => Object.hasOwn(value, key));
  return first ? [...new Set([...first, ...Object.keys(value)])] : Object.keys(value);
}
