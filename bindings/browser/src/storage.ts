/** What a client keeps between visits. */

import { Refused } from "./errors.js";
import { type Bytes, instantiate } from "./wasm.js";

export interface KeyOptions {
  /** Where the key and a game's unsent moves are kept: `localStorage` by default. With `sessionStorage` each tab is a player. */
  storage?: Pick<Storage, "getItem" | "setItem">;
  /** The player's secret key of 32 bytes, in place of the one in the storage. */
  key?: Uint8Array;
}

export const random = (): Bytes => crypto.getRandomValues(new Uint8Array(32));

export class Shelf {
  readonly #storage: NonNullable<KeyOptions["storage"]>;
  readonly key: Uint8Array;

  constructor({ storage, key }: KeyOptions) {
    if (!storage && typeof localStorage === "undefined") throw new Refused("disk", "there is no localStorage here; pass `storage`");
    this.#storage = storage ?? localStorage;
    this.key = key ?? this.getBytes("key") ?? this.setBytes("key", random());
    if (this.key.length !== 32) throw new Refused("bad_request", "a key has 32 bytes");
  }

  get(name: string): string | null {
    return this.#storage.getItem(`murmuration:${name}`);
  }

  set(name: string, text: string): void {
    this.#storage.setItem(`murmuration:${name}`, text);
  }

  getBytes(name: string): Bytes | undefined {
    const text = this.get(name);
    return text ? Uint8Array.from(atob(text), (it) => it.charCodeAt(0)) : undefined;
  }

  setBytes(name: string, bytes: Bytes): Bytes {
    this.set(name, btoa(Array.from(bytes, (it) => String.fromCharCode(it)).join("")));
    return bytes;
  }
}

/** The player's public key, for the owner to certify. The key is made if there is none. */
export async function playerId(options: KeyOptions = {}): Promise<string> {
  return (await instantiate())("id", new Shelf(options).key).ok;
}

/** Holds a lock among this origin's tabs until `until`, and says whether it got it. Only pages with TLS have locks. */
export function claim(name: string, until: Promise<unknown>): Promise<boolean> {
  return new Promise((resolve, reject) => {
    if (!navigator.locks) return resolve(true);
    const hold = async (lock: Lock | null): Promise<void> => {
      resolve(lock !== null);
      await until;
    };
    navigator.locks.request(`murmuration:${name}`, { ifAvailable: true }, hold).catch(reject);
  });
}
