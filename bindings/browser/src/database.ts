/** A browser may keep `localStorage` in memory for a minute or more, so IndexedDB has copies of what a crash must not lose. */

const NAME = "murmuration";

/** Of two texts with one name, the later has the greater stamp. */
export type Copy = [stamp: number, text: string];

let connection: Promise<IDBDatabase> | undefined;
/** The latest copy of each name that is being written. */
const unwritten = new Map<string, Copy>();

function connect(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(NAME);
    opening.onupgradeneeded = () => opening.result.createObjectStore(NAME);
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const database = opening.result;
      database.onversionchange = database.onclose = () => {
        connection = undefined;
        database.close();
      };
      resolve(database);
    };
  });
}

/** Resolves with what `work` returns, once its changes are on the disk. */
async function transact<T>(mode: IDBTransactionMode, work: (store: IDBObjectStore) => T): Promise<T> {
  try {
    const transaction = (await (connection ??= connect())).transaction(NAME, mode, { durability: "strict" });
    const result = work(transaction.objectStore(NAME));
    return await new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(result);
      transaction.onabort = () => reject(transaction.error);
    });
  } catch (error) {
    connection = undefined;
    throw error;
  }
}

/**
 * Puts a key on the disk, and returns it. `choose` is given the one that is there, if any. Tabs take turns at this,
 * so those of a first visit agree on one key.
 */
export async function keepKey(choose: (kept: string | undefined) => string): Promise<string> {
  let key = "";
  await transact("readwrite", (store) => {
    const reading = store.get("key");
    reading.onsuccess = () => {
      key = choose(reading.result);
      if (key === reading.result) return;
      // A crash can bring a deleted key back to `localStorage`, and then this was the new key's only copy.
      if (reading.result) store.put(reading.result, "replaced key");
      store.put(key, "key");
    };
  });
  return key;
}

export async function readCopy(name: string): Promise<Copy | undefined> {
  return (await transact("readonly", (store) => store.get(name)).catch(() => undefined))?.result;
}

/** Writes one copy of a name at a time, and skips those that a later one has replaced meanwhile. */
export async function writeCopy(name: string, copy: Copy): Promise<void> {
  const isWriting = unwritten.has(name);
  unwritten.set(name, copy);
  if (isWriting) return;
  for (let tried: Copy | undefined; tried !== unwritten.get(name); ) {
    tried = unwritten.get(name);
    // Where IndexedDB fails, `localStorage` still has the text.
    await transact("readwrite", (store) => {
      store.put((tried = unwritten.get(name)), name);
      store.transaction.commit();
    }).catch(() => {});
  }
  unwritten.delete(name);
}
