/** Where the records of one game's outbox are. Each is an outbox in base64, and together they hold every move. */

import { read, transact } from "./database.js";

/** Named texts in a page's `localStorage`, or in what stands in for that. */
interface Shelf {
  get(name: string): string;
  set(name: string, text: string): boolean;
  remove(name: string): void;
}

export interface Records {
  /** All of them, oldest first. */
  load(): Promise<string[]>;
  /** Resolves once these are on the disk. If it rejects, none of them is stored. */
  add(texts: string[]): Promise<void>;
  /** Replaces all with what `fold` makes of them, with no other tab's write in between. A crash may undo that. */
  fold(fold: (texts: string[]) => string): Promise<void>;
  /** Gives up a fold that is under way. That needs the page, and a write that waits for it is lost when the page closes. */
  stopFolding?(): void;
  /**
   * Copies what is still being added, and what is `waiting` to be, to where the next `load` finds it. A write that waits for
   * another tab ends with this page.
   */
  keepSpare?(waiting: string[]): void;
}

const words = (shelf: Shelf, name: string): string[] => shelf.get(name).split(" ").filter(Boolean);

/** A record's key is `[name, serial, page]`, so no tab ever writes over another's. The fold has serial 0. */
export class InDatabase implements Records {
  readonly #page = crypto.getRandomValues(new Uint32Array(2)).join();
  readonly #adding = new Set<string>();
  #hasSpare = false;
  #serial = 0;
  #folding?: IDBTransaction;

  constructor(
    private readonly name: string,
    private readonly shelf: Shelf,
  ) {}

  async load(): Promise<string[]> {
    const { name, shelf } = this;
    const spare = this.#spare;
    const texts = await transact("strict", async (store) => {
      // Earlier releases kept the whole outbox in `localStorage`, and a copy here. The one with the later stamp counts.
      const [copied, copy] = (await read<[number, string] | undefined>(store.get(name))) ?? [-1, ""];
      const [stamp, text] = [Number(shelf.get(`stamp:${name}`)), shelf.get(name)];
      const old = copied >= stamp ? copy : text;
      if (old) {
        // A tab of such a release may store again later, without the moves that are taken here.
        store.put(old, [name, 0, Math.max(copied, stamp)]);
        // The stamp stays, since a crash can bring back what `localStorage` had.
        store.put([Math.max(copied, stamp), ""], name);
      }
      const stored = await this.#all(store);
      const missing = spare.filter((it) => !stored.includes(it));
      this.#put(store, missing);
      return [...stored, ...missing];
    });
    this.#dropSpare(spare);
    for (const it of [name, `stamp:${name}`]) shelf.remove(it);
    return texts;
  }

  add(texts: string[]): Promise<void> {
    for (const text of texts) this.#adding.add(text);
    return transact("strict", async (store) => {
      this.#put(store, texts);
      // The write then needs no more of this page, which may be closing.
      store.transaction.commit();
    }).finally(() => {
      for (const text of texts) this.#adding.delete(text);
      if (this.#hasSpare) this.#dropSpare(texts);
    });
  }

  keepSpare(waiting: string[]): void {
    if (this.#adding.size + waiting.length === 0) return;
    this.#hasSpare = true;
    this.#spare = [...new Set([...this.#spare, ...this.#adding, ...waiting])];
  }

  fold(fold: (texts: string[]) => string): Promise<void> {
    return transact("relaxed", async (store) => {
      this.#folding = store.transaction;
      const whole = fold(await this.#all(store));
      store.delete(this.#range);
      store.put(whole, [this.name, 0, this.#page]);
    });
  }

  stopFolding(): void {
    try {
      this.#folding?.abort();
    } catch {
      // It has ended, or needs the page no more.
    }
  }

  #put(store: IDBObjectStore, texts: string[]): void {
    for (const text of texts) store.put(text, [this.name, ++this.#serial, this.#page]);
  }

  /** These are in `localStorage`, which a closing page can still write. */
  get #spare(): string[] {
    return words(this.shelf, `spare:${this.name}`);
  }

  set #spare(texts: string[]) {
    if (texts.length > 0) this.shelf.set(`spare:${this.name}`, texts.join(" "));
    else this.shelf.remove(`spare:${this.name}`);
  }

  #dropSpare(texts: string[]): void {
    const dropped = new Set(texts);
    this.#spare = this.#spare.filter((it) => !dropped.has(it));
  }

  async #all(store: IDBObjectStore): Promise<string[]> {
    const [keys, texts] = await Promise.all([read(store.getAllKeys(this.#range)), read(store.getAll(this.#range))]);
    this.#serial = Math.max(this.#serial, (keys.at(-1) as [string, number] | undefined)?.[1] ?? 0);
    return texts;
  }

  get #range(): IDBKeyRange {
    return IDBKeyRange.bound([this.name], [this.name, Infinity]);
  }
}

/** In a storage that the page has given, they are the words of one item. */
export class InStorage implements Records {
  constructor(
    private readonly name: string,
    private readonly shelf: Shelf,
  ) {}

  async load(): Promise<string[]> {
    return this.#all();
  }

  async add(texts: string[]): Promise<void> {
    this.#store([...this.#all(), ...texts]);
  }

  async fold(fold: (texts: string[]) => string): Promise<void> {
    this.#store([fold(this.#all())]);
  }

  #all(): string[] {
    return words(this.shelf, this.name);
  }

  #store(texts: string[]): void {
    if (!this.shelf.set(this.name, texts.join(" "))) throw new Error("the storage is full");
  }
}
