/** A browser may keep `localStorage` in memory for a minute or more, so what a crash must not lose is in IndexedDB. */

const NAME = "murmuration";

let connection: Promise<IDBDatabase> | undefined;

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

/**
 * Resolves with what `work` does, once its changes are made. Tabs take turns at this. If `work` throws, nothing
 * changes. It may wait only for `read`.
 */
export async function transact<T>(durability: IDBTransactionDurability, work: (store: IDBObjectStore) => Promise<T>): Promise<T> {
  let transaction: IDBTransaction;
  try {
    transaction = (await (connection ??= connect())).transaction(NAME, "readwrite", { durability });
  } catch (error) {
    connection = undefined;
    throw error;
  }
  const working = work(transaction.objectStore(NAME));
  // One that has failed by itself cannot be aborted again.
  working.catch(() => transaction.abort()).catch(() => {});
  await new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => (transaction.error ? reject(transaction.error) : working.then(() => reject(new Error("the write was aborted")), reject));
  });
  return working;
}

export function read<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
