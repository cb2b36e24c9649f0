/** What a client keeps between visits. */

import { keepKey, readCopy, writeCopy } from "./database.js";
import { Refused } from "./errors.js";
import { type Bytes, instantiate } from "./wasm.js";

export interface KeyOptions {
  /** Where the key and a game's unsent moves are kept: `localStorage` by default. With `sessionStorage` each tab is a player. */
  storage?: Pick<Storage, "getItem" | "setItem">;
  /** The player's secret key of 32 bytes, in place of the one in the storage. */
  key?: Uint8Array;
}

/** A tab that thaws hears of all earlier writes at once, so one counts as the last only after this long. */
const QUIET_MS = 200;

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

export class Shelf {
  readonly #storage: NonNullable<KeyOptions["storage"]>;
  readonly #hasCopies: boolean;

  constructor({ storage = usualStorage() }: KeyOptions) {
    if (!storage) throw new Refused("disk", "there is no localStorage here; pass `storage`");
    this.#storage = storage;
    this.#hasCopies = storage === usualStorage() && typeof indexedDB !== "undefined";
  }

  /** The player's secret key. A new one is on the disk before anybody has it. */
  async key(given?: Uint8Array): Promise<Uint8Array> {
    const key = given ?? toBytes(await this.#storedKey());
    if (key.length !== 32) throw new Refused("bad_request", "a key has 32 bytes");
    return key;
  }

  async #storedKey(): Promise<string> {
    const choose = (kept?: string): string => this.get("key") || kept || toText(random());
    const key = this.#hasCopies ? await keepKey(choose).catch(() => this.get("key")) : choose();
    if (key && (key === this.get("key") || this.set("key", key) || this.#hasCopies)) return key;
    throw new Refused("disk", "the player's new key cannot be stored; free some of this site's storage, or pass `key`");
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

  /** As `set`, and it starts to write a copy to the disk. */
  keep(name: string, text: string): boolean {
    if (!this.#hasCopies) return this.set(name, text);
    const last = this.get(`stamp:${name}`);
    const stamp = Math.max(Date.now(), Number(last) + 1);
    const hadRoom = this.set(`stamp:${name}`, String(stamp)) && this.set(name, text);
    if (hadRoom) void writeCopy(name, [stamp, text]);
    else this.set(`stamp:${name}`, last);
    return hadRoom;
  }

  /**
   * Tells of the last text that other tabs have stored under a name, if that is gone again, until the result is called.
   * A tab that is busy does not see the others' writes, so its own may replace them.
   */
  onReplaced(name: string, listener: (text: string) => void): () => void {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const heed = ({ storageArea, key, newValue }: StorageEvent): void => {
      if (storageArea !== this.#storage || key !== `murmuration:${name}`) return;
      clearTimeout(timer);
      timer = setTimeout(() => newValue && newValue !== this.get(name) && listener(newValue), QUIET_MS);
    };
    globalThis.addEventListener?.("storage", heed);
    return () => globalThis.removeEventListener?.("storage", heed);
  }

  /** What was last given to `keep`, if a crash has taken that from the storage. */
  async lost(name: string): Promise<string | undefined> {
    const copy = this.#hasCopies ? await readCopy(name) : undefined;
    return copy && copy[0] > Number(this.get(`stamp:${name}`)) ? copy[1] : undefined;
  }
}

/** The player's public key, for the owner to certify. The key is made if there is none. */
export async function playerId(options: KeyOptions = {}): Promise<string> {
  return (await instantiate())("id", await new Shelf(options).key(options.key)).ok;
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
