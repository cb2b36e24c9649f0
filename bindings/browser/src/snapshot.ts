/**
 * The last snapshot that a page has loaded. Its next visit fetches only what differs from that. It has a database of
 * its own, so that no move waits for it, and any failure costs only time.
 */

import { read } from "./database.js";

const NAME = "murmuration-snapshot";

async function within<T>(mode: IDBTransactionMode, ask: (store: IDBObjectStore) => IDBRequest<T>): Promise<T | undefined> {
  try {
    const opening = indexedDB.open(NAME);
    opening.onupgradeneeded = () => opening.result.createObjectStore(NAME);
    const database = await read(opening);
    return await read(ask(database.transaction(NAME, mode).objectStore(NAME))).finally(() => database.close());
  } catch {
    return undefined;
  }
}

export const loadSnapshot = (): Promise<Uint8Array | undefined> => within("readonly", (store) => store.get("last"));
export const keepSnapshot = (bytes: Uint8Array): Promise<unknown> => within("readwrite", (store) => store.put(bytes, "last"));
