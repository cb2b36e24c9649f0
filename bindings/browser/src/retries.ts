/** When each idempotency key was first used. A retry from another tab or visit needs that, once the world has forgotten the key. */

import type { Shelf } from "./storage.js";

/** The world honours a key for ten minutes after its event, which may come 30 s after the call. */
const LIFE_S = 630;
/** A call rewrites only the item for the last byte of its key's hash. */
const ITEMS = 256;
/** That is as many as the world remembers, in under half of Chromium's quota. */
const KEYS_PER_ITEM = 256;
/** The latest 4,096 or so stay however old they are, so that a late retry ends as unknown and makes no second event. */
const LASTING_KEYS_PER_ITEM = 16;

type Use = [hash: string, round: number, dateS: number];

export class UsedKeys {
  constructor(private readonly shelf: Shelf) {
    for (let item = 0; item < ITEMS; item++) this.#change(item, (uses) => uses);
  }

  /** Returns the round of the key's first use, unless that is this one. The hash covers the world and the player. */
  note(hash: string, round: number): number | undefined {
    let first: Use | undefined;
    this.#change(itemOf(hash), (uses) => {
      first = uses.find((it) => it[0] === hash);
      // A host that has gone back to a backup has earlier rounds again, and this call's event may be in one of those.
      if (first) first[1] = Math.min(first[1], round);
      return first ? uses : [...uses.slice(1 - KEYS_PER_ITEM), [hash, round, Math.ceil(Date.now() / 1000)]];
    });
    return first?.[1];
  }

  #change(item: number, change: (uses: Use[]) => Use[]): void {
    const name = `keys:${item}`;
    const before = this.shelf.get(name);
    const stays = (it: Use, index: number, all: Use[]): boolean => all.length - index <= LASTING_KEYS_PER_ITEM || it[2] + LIFE_S > Date.now() / 1000;
    const uses = change((JSON.parse(before || "[]") as Use[]).filter(stays));
    const after = uses.length > 0 ? JSON.stringify(uses) : "";
    if (after !== before) this.shelf.set(name, after);
  }
}

const itemOf = (hash: string): number => parseInt(hash.slice(-2), 16);
