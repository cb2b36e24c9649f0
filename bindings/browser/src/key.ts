/** The player's key. A browser may keep `localStorage` in memory for a minute or more, so IndexedDB has a copy. */

const NAME = "murmuration";

/**
 * Puts a key on the disk, and returns it. `choose` is given the one that is there, if any. Tabs take turns at this,
 * so those of a first visit agree on one key.
 */
export function keepKey(choose: (kept: string | undefined) => string): Promise<string> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(NAME);
    opening.onupgradeneeded = () => opening.result.createObjectStore(NAME);
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => resolve(write(opening.result, choose).finally(() => opening.result.close()));
  });
}

function write(database: IDBDatabase, choose: (kept: string | undefined) => string): Promise<string> {
  return new Promise((resolve, reject) => {
    const transaction = database.transaction(NAME, "readwrite", { durability: "strict" });
    const store = transaction.objectStore(NAME);
    const reading = store.get("key");
    transaction.onabort = () => reject(transaction.error);
    reading.onsuccess = () => {
      const key = choose(reading.result);
      if (key !== reading.result) store.put(key, "key");
      transaction.oncomplete = () => resolve(key);
    };
  });
}
