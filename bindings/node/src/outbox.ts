/**
 * The events that a client has yet to get accepted, and the batches that carry them.
 *
 * Batches go out without waiting for answers, and each names the events before it, so the peer
 * takes them in order or not at all. Once one fails, those under way are awaited, and all that is left
 * goes again from its start.
 */

import type { IncomingMessage } from "node:http";
import { json } from "node:stream/consumers";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";

import { NumberedKeys } from "./keys.js";
import { type PublishOptions, type Receipt, Refused, Unknown } from "./types.js";

const MAX_EVENTS = 1000;
const MAX_BYTES = 1 << 20;
const MAX_KEY_BYTES = 128;
const MAX_TOPIC_BYTES = 64;
/** Together these keep a steady flow going while an answer takes up to 1.3 s. */
const MAX_FLIGHTS = 64;
const PACE_MS = 20;
const PAUSE_MS = 200;
/** A peer remembers a key for ten minutes. A retry that may be later says that its key is old. */
const KEY_LIFE_MS = 9 * 60_000;
const MAX_UNKNOWN_KEYS = 65_536;
const SKIPPED = 424;
const BUSY = [429, 503];

/** Sends a batch that has a deadline, and calls `sent` once it may reach the peer. */
type Post = (body: string, deadline: number, sent: () => void) => Promise<IncomingMessage>;

interface Call {
  payload: string;
  topic: string | undefined;
  key: string;
  isKeyGiven: boolean;
  after: number | undefined;
  /** The date of the first call with its key. */
  firstMs: number;
  deadline: number;
  /** Once one attempt may have landed, no later refusal can vouch for the whole call. */
  inDoubt: boolean;
  resolve(receipt: Receipt): void;
  reject(error: Error): void;
}

/** What a batch says of one event. Its `status` is 0 if the peer was not reached. */
interface Result extends Receipt {
  status: number;
  error: string;
  message: string;
  retry_after_ms?: number;
}

interface Flight {
  calls: Call[];
  results: Promise<Result[]>;
}

/** Publishes in the order of its calls. */
export class Outbox {
  readonly #keys = new NumberedKeys();
  /** The same date for the keys whose calls have ended as unknown, oldest first. */
  readonly #unknown = new Map<string, number>();
  #queue: Call[] = [];
  #isSending = false;

  constructor(
    private readonly post: Post,
    private readonly explain: () => Promise<string>,
    private readonly timeoutMs: number,
  ) {}

  /** Queues an event, and returns its key and its outcome. */
  add(data: Uint8Array | string, { key: given, topic, after }: PublishOptions): { key: string; outcome: Promise<Receipt> } {
    // The peer would turn down the whole batch.
    if (given !== undefined && (/^$|^[ \t]|[ \t]$/.test(given) || Buffer.byteLength(given) > MAX_KEY_BYTES)) {
      throw new Refused("bad_request", `a key takes 1 to ${MAX_KEY_BYTES} bytes of UTF-8, with no space at either end`);
    }
    if (topic !== undefined && (/^$|[\p{Cc}\p{Cs}]/u.test(topic) || Buffer.byteLength(topic) > MAX_TOPIC_BYTES)) {
      throw new Refused("bad_request", `a topic takes 1 to ${MAX_TOPIC_BYTES} bytes of UTF-8, with no control character`);
    }
    if (after !== undefined && !(Number.isSafeInteger(after) && after >= 0)) throw new Refused("bad_request", "`after` is a position");
    const payload = Buffer.from(data).toString("base64");
    const key = given === undefined ? this.#keys.next() : Buffer.from(given).toString();
    const call = { payload, topic, key, after, firstMs: this.#unknown.get(key) ?? Date.now(), isKeyGiven: given !== undefined, inDoubt: false };
    const outcome = new Promise<Receipt>((resolve, reject) => {
      this.#queue.push({ ...call, deadline: performance.now() + this.timeoutMs, resolve, reject });
    });
    if (!this.#isSending) void this.#sendAll();
    return { key, outcome };
  }

  async #sendAll(): Promise<void> {
    this.#isSending = true;
    // The calls of one turn of the event loop share a batch.
    await setImmediate();
    while (this.#queue.length > 0) {
      const { again, pauseMs } = await this.#sortOut(await this.#sendUntilOneFails());
      this.#queue = again.concat(this.#queue);
      if (pauseMs > 0) await sleep(pauseMs);
    }
    this.#isSending = false;
  }

  /** Resolves to the calls that were not accepted, once no batch is under way. */
  async #sendUntilOneFails(): Promise<[Call, Result][]> {
    const [flights, failed] = [[] as Flight[], [] as [Call, Result][]];
    const hasMore = () => this.#queue.length > 0 && failed.length === 0;
    let nextAt = 0;
    while (flights.length > 0 || hasMore()) {
      const hasRoom = flights.length < MAX_FLIGHTS && performance.now() >= nextAt;
      const follows = lastKeys(flights);
      if (hasMore() && (hasRoom || flights.length === 0) && follows.length <= MAX_EVENTS) {
        flights.push(await this.#launch(follows));
        nextAt = performance.now() + PACE_MS;
      }
      const results = await Promise.race([flights[0].results, sleep(PACE_MS)]);
      if (!results) continue;
      flights.shift()!.calls.forEach((call, index) => {
        const { status, id, position, place } = results[index];
        if (status === 200) this.#unknown.delete(call.key);
        if (status === 200) call.resolve({ id, position, place });
        else failed.push([call, results[index]]);
      });
    }
    return failed;
  }

  /** Resolves once the batch is on its way, so that the next does not overtake it. */
  #launch(follows: string[]): Promise<Flight> {
    let [count, size] = [1, this.#queue[0].payload.length];
    const most = Math.min(this.#queue.length, MAX_EVENTS);
    while (count < most && (size += this.#queue[count].payload.length) <= MAX_BYTES) count++;
    const calls = this.#queue.splice(0, count);
    return new Promise((resolve) => {
      const launched = () => resolve(flight);
      const flight: Flight = { calls, results: this.#exchange(calls, follows, launched).finally(launched) };
    });
  }

  async #exchange(calls: Call[], follows: string[], launched: () => void): Promise<Result[]> {
    const events = calls.map(({ payload, topic, key, after, firstMs, isKeyGiven, inDoubt }) => ({
      payload,
      topic,
      after: after ?? ((inDoubt || this.#unknown.has(key)) && Date.now() - firstMs > KEY_LIFE_MS ? 0 : undefined),
      idempotency_key: key,
      idempotency_key_is_new: !(isKeyGiven || inDoubt),
    }));
    let mayHaveLanded = false;
    try {
      const response = await this.post(JSON.stringify({ events, follows }), calls[0].deadline, () => {
        mayHaveLanded = true;
        launched();
      });
      const [status, body] = [response.statusCode!, (await json(response)) as Result & { results: Result[] }];
      const results = status === 200 ? body.results : calls.map(() => ({ ...body, status }));
      if (results.length === calls.length && results.every((it) => (it.status === 200 ? it.id : it.error))) return results;
      throw new Error("what answered is not a Murmuration peer");
    } catch (error) {
      const result =
        error instanceof Refused
          ? { status: 401, error: error.code, message: error.message }
          : { status: mayHaveLanded ? 504 : 0, error: "unreachable", message: `is the peer running? ${error}` };
      return calls.map(() => result as Result);
    }
  }

  /** Ends the calls that have failed for good. Resolves to the rest, and how long they wait. */
  async #sortOut(failed: [Call, Result][]): Promise<{ again: Call[]; pauseMs: number }> {
    const [again, now] = [[] as Call[], performance.now()];
    let [pauseMs, state] = [0, ""];
    let obstacle: Result | undefined;
    for (const [call, own] of failed) {
      const { status } = own;
      call.inDoubt ||= status >= 500 && !BUSY.includes(status);
      const isFinal = status >= 400 && status < 500 && status !== SKIPPED && !BUSY.includes(status);
      if (status !== SKIPPED) obstacle = isFinal ? undefined : own;
      const { error, message, retry_after_ms } = obstacle ?? own;
      const waitMs = obstacle ? (retry_after_ms ?? PAUSE_MS) : 0;
      if (!isFinal && now + waitMs <= call.deadline) {
        again.push(call);
        pauseMs ||= waitMs;
      } else if (call.inDoubt || (error === "unreachable" && call.isKeyGiven)) {
        if (this.#unknown.set(call.key, call.firstMs).size > MAX_UNKNOWN_KEYS) this.#unknown.delete(this.#unknown.keys().next().value!);
        state ||= await this.explain();
        const unknown = new Unknown("unknown", `the event is still pending: ${state}; ask again with its key`);
        call.reject(Object.assign(unknown, { key: call.key }));
      } else {
        this.#keys.heed(error);
        call.reject(new Refused(error, message, retry_after_ms));
      }
    }
    return { again, pauseMs };
  }
}

/** A made-up key stands for all before it. A given one may have had its event long ago. */
function lastKeys(flights: Flight[]): string[] {
  const keys = [];
  for (const { calls } of flights.toReversed()) {
    for (const { key, isKeyGiven } of calls.toReversed()) {
      keys.push(key);
      if (!isKeyGiven) return keys;
    }
  }
  return keys;
}
