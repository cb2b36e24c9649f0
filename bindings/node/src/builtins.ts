/**
 * Keeps rules from changing the language's own objects.
 *
 * A rule's local `{}` inherits as any object does, so `totals[town][good] = 1` writes to `Object.prototype` or to
 * `Object` if a player names a town "__proto__" or "constructor". No proxy sees that, so it is looked for afterwards.
 */

// The rule may have replaced these.
const { defineProperty, deleteProperty, getOwnPropertyDescriptor, getPrototypeOf, ownKeys, setPrototypeOf } = Reflect;
const { hasOwn, is, keys: enumerableKeys } = Object;

/** An object, and what it held at some moment. */
export class Mark {
  readonly #prototype: object | null;
  readonly #enumerable: number;
  readonly #properties = new Map<string | symbol, PropertyDescriptor>();
  readonly #keys: string[] = [];
  /** The accessors, which can only be deleted. */
  readonly #fixed: (string | symbol)[] = [];
  readonly #values: unknown[] = [];

  /** If it `mayGrow`, a key that has no value yet may be given one, as a table is that a class builds at its first use. */
  constructor(
    readonly object: any,
    readonly mayGrow = false,
  ) {
    [this.#prototype, this.#enumerable] = [getPrototypeOf(object), enumerableKeys(object).length];
    for (const key of ownKeys(object)) {
      const property = getOwnPropertyDescriptor(object, key)!;
      this.#properties.set(key, property);
      if (property.get) this.#fixed.push(key);
      if (typeof key !== "string" || !property.writable || (mayGrow && property.value == null)) continue;
      this.#keys.push(key);
      this.#values.push(property.value);
    }
  }

  /** Whether an assignment or a deletion has changed the object since. */
  get isStale(): boolean {
    const object = this.object;
    for (let at = 0; at < this.#keys.length; at++) if (!is(object[this.#keys[at]], this.#values[at])) return true;
    if (getPrototypeOf(object) !== this.#prototype) return true;
    for (let at = 0; at < this.#fixed.length; at++) if (!hasOwn(object, this.#fixed[at])) return true;
    return !this.mayGrow && enumerableKeys(object).length !== this.#enumerable;
  }

  restore(): void {
    setPrototypeOf(this.object, this.#prototype);
    for (const key of enumerableKeys(this.object)) if (!this.#properties.has(key)) deleteProperty(this.object, key);
    this.#properties.forEach((property, key) => defineProperty(this.object, key, property));
  }
}

/** Every object that a chain of keys leads to from a value of JSON. */
function reachable(): object[] {
  const found = new Set<object>([{}, [], "", 0, false, Object].map((it) => Object.getPrototypeOf(it)));
  for (const object of found) {
    for (const key of Object.getOwnPropertyNames(object)) {
      const { value } = getOwnPropertyDescriptor(object, key)!;
      if (Object(value) === value) found.add(value);
    }
  }
  return [...found];
}

let builtins: Mark[] | undefined;

/** Accepts the built-in objects as they are now, since the program may have added a polyfill. */
export function markBuiltins(): void {
  if (!builtins || builtins.some((it) => it.isStale)) builtins = reachable().map((it) => new Mark(it));
}

/** Restores whatever has changed of the built-in objects and the `others`, and throws if anything has. */
export function requireUnchanged(others: Mark[]): void {
  let hasChanged = false;
  for (const mark of [...(builtins ?? []), ...others]) {
    if (!mark.isStale) continue;
    mark.restore();
    hasChanged = true;
  }
  if (hasChanged) throw new TypeError('a rule wrote through an inherited key, such as "__proto__"; keep players\' keys in a Map or in the state');
}
