/** Keeps a game's outbox stored. `crates/game/src/outbox/page.rs` holds each move back until this says that it is. */

import { Refused } from "./errors.js";
import type { Records } from "./records.js";
import { toBytes, toText } from "./storage.js";
import type { Bytes, Span, Wasm } from "./wasm.js";

const PAGE_EVENTS = ["pagehide", "pageshow"];
/** New moves keep a fold waiting for at most about this long. A reload repeats the outcomes that no fold has stored. */
const FOLD_PATIENCE_MS = 500;
/** The ID of a record that only lets earlier moves be sent. */
const RELEASE = 0;

/** Records that will be written together. */
class Batch {
  readonly ids: number[] = [];
  readonly texts: string[] = [];
  /** How many of those have a spare copy. */
  spared = 0;
  end!: (failure?: Refused) => void;
  readonly ended = new Promise<Refused | undefined>((resolve) => (this.end = resolve));
}

export class Outbox {
  /** The session's next news of the storage. */
  readonly news: { type: "stored" | "unsaved"; value?: string }[] = [];
  /** The stored records of which the game has all. */
  #known = new Set<string>();
  #batch?: Batch;
  #writes = 0;
  #needsFold = false;
  #foldDueAt = 0;
  #isClosing = false;
  /** Without locks, two tabs of a player can play at once. Each then makes the other's moves too, in case that closes. */
  #otherTabs?: BroadcastChannel;

  constructor(
    private readonly name: string,
    private readonly records: Records,
    private readonly wasm: Wasm,
    private readonly wake: () => void,
  ) {}

  /** Reads the storage. What it returns opens the game, or throws why the storage could not be read. */
  async load(): Promise<(open: (outbox: Bytes) => unknown) => unknown> {
    const texts = await this.records.load().catch((error) => new Refused("disk", `the stored moves cannot be read: ${error}`));
    return (open) => {
      if (texts instanceof Refused) throw texts;
      open(toBytes(texts[0] ?? ""));
      texts.slice(1).forEach((it) => this.#adopt(it));
      [this.#known, this.#otherTabs] = [new Set(texts), new BroadcastChannel(`murmuration:${this.name}`)];
      this.#otherTabs.onmessage = () => this.#fold();
      for (const type of PAGE_EVENTS) addEventListener(type, this.#heedPage);
      // Another tab must learn that its moves may now be sent from here.
      this.#fold();
      this.#otherTabs.postMessage(null);
      return this.wasm("player").ok;
    };
  }

  /** Starts to store what the game has changed. */
  save(): void {
    const { ok, bytes } = this.wasm("take_records");
    for (const [id, span] of ok.records as [number | null, Span][]) {
      this.#batch ??= new Batch();
      this.#batch.texts.push(toText(bytes(span)));
      if (id !== null) this.#batch.ids.push(id);
    }
    if (ok.has_changed) this.#wantFold();
    queueMicrotask(() => this.#goOn());
  }

  /** Resolves once the last move is stored, or with the reason why it is dropped. */
  stored(): Promise<Refused | undefined> | undefined {
    return this.#batch?.ended;
  }

  /** Writes what is left with no wait for earlier writes, since the page may be closing. */
  close(): void {
    this.save();
    this.#hurry();
    for (const type of PAGE_EVENTS) removeEventListener(type, this.#heedPage);
    this.#otherTabs?.close();
    this.#otherTabs = undefined;
  }

  /** One write is under way at a time, so a slow disk gets larger batches. Moves go first, unless a fold is overdue. */
  #goOn(): void {
    if (this.#isClosing) return this.#hurry();
    const isOverdue = this.#needsFold && performance.now() >= this.#foldDueAt;
    if (this.#writes === 0 && !isOverdue) this.#add();
    if (this.#writes === 0 && this.#needsFold) this.#beginFold();
    // A page that is left during a long frame ends with no `pagehide`.
    const batch = this.#batch;
    if (batch && batch.spared < batch.texts.length) this.records.keepSpare?.(batch.texts.slice(batch.spared));
    if (batch) batch.spared = batch.texts.length;
  }

  #beginFold(): void {
    this.#needsFold = false;
    let [whole, hasAdopted] = ["", false];
    const folding = this.records.fold((texts) => {
      for (const text of texts) if (!this.#known.has(text)) hasAdopted = this.#adopt(text) || hasAdopted;
      const { ok: span, bytes } = this.wasm("fold");
      return (whole = toText(bytes(span)));
    });
    // A fold that fails loses no move. The next visit may report an outcome again.
    this.#write(folding, (error) => {
      this.#foldDueAt = performance.now() + FOLD_PATIENCE_MS;
      if (!error) this.#known = new Set([whole]);
      if (hasAdopted) this.#otherTabs?.postMessage(null);
    });
  }

  readonly #heedPage = ({ type }: Event): void => {
    this.#isClosing = type === "pagehide";
    this.#goOn();
  };

  #hurry(): void {
    if (this.#batch) this.records.stopFolding?.();
    this.#add();
    this.records.keepSpare?.([]);
  }

  #wantFold(): void {
    if (!this.#needsFold) this.#foldDueAt = performance.now() + FOLD_PATIENCE_MS;
    this.#needsFold = true;
  }

  #fold(): void {
    this.#wantFold();
    this.#goOn();
  }

  #add(): void {
    const batch = this.#batch;
    if (!batch) return;
    this.#batch = undefined;
    this.#write(this.records.add(batch.texts), (error) => {
      const failure = error && new Refused("disk", `a move or a commitment could not be stored; free some of this site's storage (${error})`);
      this.wasm({ stored: [batch.ids, !failure] });
      if (!failure) batch.texts.forEach((it) => this.#known.add(it));
      if (!failure) this.#otherTabs?.postMessage(null);
      const isBare = batch.texts.length === 1 && batch.ids[0] === RELEASE;
      if (failure || !isBare) this.news.push(failure ? { type: "unsaved", value: failure.message } : { type: "stored" });
      batch.end(failure);
    });
  }

  #write(writing: Promise<void>, then: (error?: Error) => void): void {
    this.#writes++;
    void writing
      .then(() => then(), then)
      .finally(() => {
        this.#writes--;
        this.wake();
        this.#goOn();
      });
  }

  /** Returns whether it had a move that the game lacked. */
  #adopt(text: string): boolean {
    return this.wasm("adopt", toBytes(text)).ok;
  }
}
