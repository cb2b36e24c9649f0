/** A game's state as read-only objects, which fetch each field and row when it is first used. */

/** A plain field, or a row of a table. */
export type Entry = [field: string, row?: string];

/** One of the reads that `crates/game/src/shell` lists. */
type Read = (verb: "fields" | "get" | "rows", request: object) => any;

/** The properties of a lazy object. No value is undefined. */
interface Source {
  get(key: string): unknown;
  keys(): string[];
}

const ROWS_AT_ONCE = 1000;
/** A table forgets its rows once it has been asked for so many single ones, which may not even exist. */
const MAX_SINGLE_ROWS = 100_000;

function refuse(): never {
  throw new TypeError("only a rule may change the state; make a move instead");
}

const READ_ONLY: ProxyHandler<any> = { set: refuse, deleteProperty: refuse, defineProperty: refuse, setPrototypeOf: refuse };

/** Whether a method or a getter of the game's class is running. */
let isHelping = false;

// A player may send "constructor" or "__proto__" for a key, so plain objects inherit only what no rule could do without.
function inherited(key: string | symbol): unknown {
  if (key === Symbol.toPrimitive) return () => "[object Object]";
  return isHelping && key === "hasOwnProperty" ? Object.prototype.hasOwnProperty : undefined;
}

const DATA: ProxyHandler<any> = {
  ...READ_ONLY,
  get: (target, key) => (Object.hasOwn(target, key) ? target[key] : inherited(key)),
  has: Object.hasOwn,
};

/** A copy of a value without the proxies of a view, which the engine's own `structuredClone` refuses. */
function unwrapped(value: any, copies = new Map<object, any>()): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (copies.has(value)) return copies.get(value);
  const isPlain = Object.prototype.toString.call(value) === "[object Object]";
  const copy = Array.isArray(value) ? new Array(value.length) : value instanceof Map ? new Map() : value instanceof Set ? new Set() : isPlain && {};
  if (!copy) return value;
  copies.set(value, copy);
  if (copy instanceof Map) for (const [key, it] of value) copy.set(unwrapped(key, copies), unwrapped(it, copies));
  else if (copy instanceof Set) for (const it of value) copy.add(unwrapped(it, copies));
  else for (const key of Object.keys(value)) Object.defineProperty(copy, key, { value: unwrapped(value[key], copies), enumerable: true });
  return copy;
}

/** Runs code of the game's class, which must be able to do with the state what it does in a rule. */
function helping(work: () => unknown): unknown {
  if (isHelping) return work();
  const clone = globalThis.structuredClone;
  isHelping = true;
  Reflect.set(globalThis, "structuredClone", (value: unknown, options?: object) => clone(unwrapped(value), options));
  try {
    return work();
  } finally {
    isHelping = false;
    Reflect.set(globalThis, "structuredClone", clone);
  }
}

const helpers = new WeakMap<object, unknown>();

function member(prototype: object, key: string | symbol, state: object): unknown {
  const value = helping(() => Reflect.get(prototype, key, state));
  if (typeof value !== "function" || key === "constructor") return value;
  if (!helpers.has(value)) helpers.set(value, new Proxy(value, { apply: (method, self, args) => helping(() => Reflect.apply(method, self, args)) }));
  return helpers.get(value);
}

/** Takes a value that nobody else has. */
function frozen(value: any): unknown {
  if (typeof value !== "object" || value === null) return value;
  for (const key of Array.isArray(value) ? value.keys() : Object.keys(value)) value[key] = frozen(value[key]);
  return new Proxy(Object.freeze(value), Array.isArray(value) ? READ_ONLY : DATA);
}

/** An object with the source's properties, and the methods of a class if it has one. */
function lazy(source: Source, prototype: object = Object.prototype): object {
  const own = (key: string | symbol): unknown => (typeof key === "string" ? source.get(key) : undefined);
  const inherits = (key: string | symbol): boolean => prototype !== Object.prototype && key !== "__proto__" && key in prototype;
  // Node.js prints a proxy's target, and never asks its traps.
  const printed = { value: () => Object.setPrototypeOf({ ...proxy }, prototype), configurable: true };
  const proxy: object = new Proxy(Object.create(prototype, { [Symbol.for("nodejs.util.inspect.custom")]: printed }), {
    ...READ_ONLY,
    preventExtensions: refuse,
    get(_, key) {
      const value = own(key);
      return value !== undefined ? value : inherits(key) ? member(prototype, key, proxy) : inherited(key);
    },
    has: (_, key) => own(key) !== undefined || inherits(key),
    ownKeys: () => source.keys(),
    getOwnPropertyDescriptor(_, key) {
      const value = own(key);
      return value === undefined ? undefined : { value, enumerable: true, configurable: true, writable: false };
    },
  });
  return proxy;
}

/** JSON cannot carry half of a surrogate pair to the peer, and no key has one. */
const isWellFormed = (key: string): boolean => !/\p{Surrogate}/u.test(key);

class Table implements Source {
  readonly object = lazy(this);
  /** The rows that have been read and not changed since, and those that were missing. */
  readonly #rows = new Map<string, unknown>();
  /** All keys in order, while no row has changed. */
  #keys?: string[];

  constructor(
    readonly field: string,
    readonly read: Read,
    /** Brings the view up to date, and says whether this field is still a table. */
    readonly exists: () => boolean,
  ) {}

  get(row: string): unknown {
    if (!this.exists()) return undefined;
    if (this.#rows.has(row) || this.#keys || !isWellFormed(row)) return this.#rows.get(row);
    if (this.#rows.size >= MAX_SINGLE_ROWS) this.#rows.clear();
    const value = frozen(this.read("get", { path: [this.field, row] }).value);
    this.#rows.set(row, value);
    return value;
  }

  keys(): string[] {
    if (!this.exists()) return [];
    if (this.#keys) return this.#keys;
    const keys: string[] = [];
    for (let page: [string, unknown][] | undefined; !page || page.length === ROWS_AT_ONCE; ) {
      page = this.read("rows", { field: this.field, after: keys.at(-1), limit: ROWS_AT_ONCE }) as [string, unknown][];
      for (const [row, value] of page) {
        keys.push(row);
        if (!this.#rows.has(row)) this.#rows.set(row, frozen(value));
      }
    }
    return (this.#keys = keys);
  }

  /** It has just these rows until it forgets them. */
  preset(rows: [string, unknown][]): void {
    this.#keys = rows.map(([row]) => row);
    for (const [row, value] of rows) this.#rows.set(row, value);
  }

  forget(row?: string): void {
    this.#keys = undefined;
    if (row === undefined) this.#rows.clear();
    else this.#rows.delete(row);
  }
}

/** The final or the predicted state. A value stays the same object until its entry changes. */
export class View implements Source {
  readonly state: object;
  readonly #read: Read;
  readonly #refresh: () => void;
  readonly #tables = new Map<string, Table>();
  readonly #values = new Map<string, unknown>();
  #kinds?: Map<string, "table" | "plain">;

  /** It shows the fields of `blank` until it is first told to forget. `refresh` may tell it so before each read. */
  constructor(read: Read, blank: object, tables: readonly string[], refresh: () => void = () => {}) {
    [this.#read, this.#refresh, this.state] = [read, refresh, lazy(this, Object.getPrototypeOf(blank))];
    for (const [field, value] of Object.entries(JSON.parse(JSON.stringify({ ...blank })))) this.#values.set(field, frozen(value));
    this.#kinds = new Map([...this.#values.keys()].map((field) => [field, tables.includes(field) ? "table" : "plain"]));
    for (const field of tables) this.#table(field).preset(Object.entries(this.#values.get(field) ?? {}));
  }

  get(field: string): unknown {
    const kind = this.#fields().get(field);
    if (kind === "table") return this.#table(field).object;
    if (kind && !this.#values.has(field)) this.#values.set(field, frozen(this.#read("get", { path: [field] }).value));
    return this.#values.get(field);
  }

  keys(): string[] {
    return [...this.#fields().keys()];
  }

  /** Takes the entries that have changed. With null, any may have. */
  forget(entries: Entry[] | null): void {
    if (!entries) {
      this.#kinds = undefined;
      this.#values.clear();
      for (const table of this.#tables.values()) table.forget();
    }
    for (const [field, row] of entries ?? []) {
      this.#tables.get(field)?.forget(row);
      if (row !== undefined) continue;
      this.#kinds = undefined;
      this.#values.delete(field);
    }
  }

  #fields(): Map<string, "table" | "plain"> {
    this.#refresh();
    return (this.#kinds ??= new Map(Object.entries(this.#read("fields", {}))));
  }

  #table(field: string): Table {
    if (!this.#tables.has(field)) this.#tables.set(field, new Table(field, this.#read, () => this.#fields().get(field) === "table"));
    return this.#tables.get(field)!;
  }
}
