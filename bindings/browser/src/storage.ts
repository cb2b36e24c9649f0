/** What a client keeps between visits. */

import { read, transact } from "./database.js";
import { Refused } from "./errors.js";
import { InDatabase, InStorage, type Records } from "./records.js";
import { type Bytes, instantiate } from "./wasm.js";

export interface KeyOptions {
  /** Where the key and a game's unsent moves are kept, in place of IndexedDB. With `sessionStorage` each tab is a player. */
  storage?: Pick<Storage, "getItem" | "setItem">;
  /** The player's secret key of 32 bytes, in place of the one in the storage. */
  key?: Uint8Array;
}

export const random = (): Bytes => crypto.getRandomValues(new Uint8Array(32));
export const toText = (bytes: Bytes): string => btoa(Array.from(bytes, (it) => String.fromCharCode(it)).join(""));
export const toBytes = (text: string): Bytes => Uint8Array.from(atob(text), (it) => it.charCodeAt(0));

/** Merely naming it throws in a sandboxed frame. */
function usualStorage(): Storage | undefined {
  try {
    return localStorage;
  } catch {
    return undefined;
  }
}

let hasAskedToKeep = false;

/** A browser may clear a site's storage unless it has promised not to. It may ask its user first, so nothing waits for this. */
async function askToKeep(): Promise<void> {
  if (hasAskedToKeep) return;
  hasAskedToKeep = true;
  if (await navigator.storage?.persist?.().catch(() => false)) return;
  console.warn("murmuration: this browser may clear the player's key when space is short or the site goes unused; have the player save `await playerKey()`");
}

export class Shelf {
  readonly #storage: NonNullable<KeyOptions["storage"]>;
  /** The key and the moves are in IndexedDB. `localStorage` then has only what a crash may lose. */
  readonly #usesDatabase: boolean;

  constructor({ storage = usualStorage() }: KeyOptions) {
    if (!storage) throw new Refused("disk", "there is no localStorage here; pass `storage`");
    this.#storage = storage;
    this.#usesDatabase = storage === usualStorage() && typeof indexedDB !== "undefined";
  }

  /** The player's secret key. A new one is on the disk before anybody has it. */
  async key(given?: Uint8Array): Promise<Uint8Array> {
    const key = given ?? toBytes(await this.#storedKey());
    if (key.length !== 32) throw new Refused("bad_request", "a key has 32 bytes");
    return key;
  }

  async #storedKey(): Promise<string> {
    const unstorable = (why: unknown): never => {
      throw new Refused("disk", `the player's key cannot be stored; free some of this site's storage, or pass \`key\` (${why})`);
    };
    if (!this.#usesDatabase) {
      const key = this.get("key") || toText(random());
      return key === this.get("key") || this.set("key", key) ? key : unstorable("the storage is full");
    }
    const key = await transact("strict", async (store) => {
      const [kept, isAlone] = await Promise.all([read<string | undefined>(store.get("key")), read(store.get("key is here alone"))]);
      if (kept && isAlone) return kept;
      // Earlier releases went by `localStorage`. That counts only once, since a crash can bring back what was deleted there.
      const key = this.get("key") || kept || toText(random());
      if (kept && kept !== key) store.put(kept, "replaced key");
      store.put(key, "key");
      store.put(true, "key is here alone");
      return key;
    }).catch(unstorable);
    if (this.get("key") === key) this.remove("key");
    void askToKeep();
    return key;
  }

  records(name: string): Records {
    return new (this.#usesDatabase ? InDatabase : InStorage)(name, this);
  }

  get(name: string): string {
    return this.#storage.getItem(`murmuration:${name}`) ?? "";
  }

  /** Returns whether the storage had room. */
  set(name: string, text: string): boolean {
    try {
      this.#storage.setItem(`murmuration:${name}`, text);
      return true;
    } catch {
      return false;
    }
  }

  /** Only for `localStorage`. */
  remove(name: string): void {
    localStorage.removeItem(`murmuration:${name}`);
  }
}

/** The player's secret key, to take to another browser as the option `key`. It is made if there is none. */
export async function playerKey(options: KeyOptions = {}): Promise<Uint8Array> {
  return new Shelf(options).key(options.key);
}

/** The player's public key, for the owner to certify. The key is made if there is none. */
export async function playerId(options: KeyOptions = {}): Promise<string> {
  return (await instantiate())("id", await playerKey(options)).ok;
}

/**
 * Holds a lock among this origin's tabs until `until`, and says whether no other has it. Only pages with TLS have
 * locks. A sandboxed frame is denied them, and shares no storage either.
 */
export function claim(name: string, until: Promise<unknown>): Promise<boolean> {
  return new Promise((resolve) => {
    if (!navigator.locks) return resolve(true);
    const hold = async (lock: Lock | null): Promise<void> => {
      resolve(lock !== null);
      await until;
    };
    navigator.locks.request(`murmuration:${name}`, { ifAvailable: true }, hold).catch(() => resolve(true));
  });
}
