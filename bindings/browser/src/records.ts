/** Where the records of one game's outbox are. Each is an outbox in base64, and together they hold every move. */

import { read, transact } from "./database.js";
import type { Shelf } from "./storage.js";

export interface Records {
  /** All of them, oldest first. */
  load(): Promise<string[]>;
  /** Resolves once these are on the disk. If it rejects, none of them is stored. */
  add(texts: string[]): Promise<void>;
  /** Replaces all with what `fold` makes of them, with no other tab's write in between. A crash may undo that. */
  fold(fold: (texts: string[]) => string): Promise<void>;
}

/** A record's key is `[name, serial, page]`, so no tab ever writes over another's. The fold has serial 0. */
export class InDatabase implements Records {
  readonly #page = crypto.getRandomValues(new Uint32Array(2)).join();
  #serial = 0;

  constructor(
    private readonly name: string,
    private readonly shelf: Shelf,
  ) {}

  async load(): Promise<string[]> {
    const { name, shelf } = this;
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
      return this.#all(store);
    });
    for (const it of [name, `stamp:${name}`]) shelf.remove(it);
    return texts;
  }

  add(texts: string[]): Promise<void> {
    return transact("strict", async (store) => {
      for (const text of texts) store.put(text, [this.name, ++this.#serial, this.#page]);
      // The write then needs no more of this page, which may be closing.
      store.transaction.commit();
    });
  }

  fold(fold: (texts: string[]) => string): Promise<void> {
    return transact("relaxed", async (store) => {
      const whole = fold(await this.#all(store));
      store.delete(this.#range);
      store.put(whole, [this.name, 0, this.#page]);
    });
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
    return this.shelf.get(this.name).split(" ").filter(Boolean);
  }

  #store(texts: string[]): void {
    if (!this.shelf.set(this.name, texts.join(" "))) throw new Error("the storage is full");
  }
}
