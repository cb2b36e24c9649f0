/**
 * A page's WebTransport connections. Chromium counts each failed handshake against the page for five minutes, and
 * delays every new one by a time that doubles with that count. So all clients of a page share one record of failures,
 * and a handshake that one dial has given up on is kept for the next.
 */

import type { Pipe, Receive } from "./pipe.js";

/**
 * The pause after each failure in a row. The gateway that was heard last has pauses of its own, and all others share
 * theirs, or else five dead gateways would count five times. Those are longer while the page has a likelier gateway.
 */
const PAUSES_S = { one: [1, 3, 8, 20], oneOfMany: [3, 20], several: [1, 2, 4, 12, 30], lessLikely: [4, 16, 60, 120] };
/** A gateway speaks every 0.4 s. */
const SILENCE_MS = 1500;
const MEMORY_MS = 300_000;
/** A client asks for each of its dead gateways at least this often. */
const REDIAL_MS = 6000;

/** When each address has failed, since it last worked. */
const failures = new Map<string, number[]>();
const unclaimed = new Map<string, WebTransport>();
const opening = new Set<string>();
const lastHeard = { url: "", at: -Infinity };

function pausesOf(group: string[], isOutage: boolean): number[] {
  if (group[0] === lastHeard.url) return failures.size > 2 ? PAUSES_S.oneOfMany : PAUSES_S.one;
  if (isOutage && group.length === 1) return PAUSES_S.one;
  return lastHeard.url ? PAUSES_S.lessLikely : PAUSES_S.several;
}

export function mayDial(url: string): boolean {
  if (!failures.has(url) || unclaimed.has(url)) return true;
  const [now, isLastHeard] = [performance.now(), url === lastHeard.url];
  const group = isLastHeard ? [url] : [...failures.keys()].filter((it) => it !== lastHeard.url);
  if (group.some((it) => opening.has(it))) return false;
  const times = group.flatMap((it) => failures.get(it)!).filter((it) => now - it < MEMORY_MS);
  const [last, isOutage] = [Math.max(...times), now - lastHeard.at > SILENCE_MS];
  // A page that has just lost its gateway gets a try at once.
  if (times.length === 0 || (isOutage && last < lastHeard.at)) return true;
  const pauses = pausesOf(group, isOutage);
  // The one that failed last lets the rest of its group go first.
  const deferenceMs = group.length > 1 && failures.get(url)!.includes(last) ? REDIAL_MS : 0;
  return now - last >= 1000 * pauses[Math.min(times.length, pauses.length) - 1] + deferenceMs;
}

function open(url: string, hashes: number[][]): WebTransport {
  const serverCertificateHashes = hashes.map((it) => ({ algorithm: "sha-256", value: new Uint8Array(it) }));
  const transport = new WebTransport(url, { serverCertificateHashes });
  const noteFailure = (): void => {
    const now = performance.now();
    failures.set(url, [...(failures.get(url) ?? []).filter((it) => now - it < MEMORY_MS), now]);
  };
  opening.add(url);
  transport.ready.then(() => failures.delete(url), noteFailure).then(() => opening.delete(url));
  transport.closed.catch(() => {}).then(() => unclaimed.get(url) === transport && unclaimed.delete(url));
  return transport;
}

export function byWebTransport(url: string, hashes: number[][], receive: Receive, isHolding = (): boolean => false): Pipe {
  const transport = unclaimed.get(url) ?? open(url, hashes);
  unclaimed.delete(url);
  let stage: "opening" | "abandoned" | "opened" = "opening";
  let writer: WritableStreamDefaultWriter | undefined;
  const read = async (): Promise<void> => {
    await transport.ready.finally(() => stage === "opening" && (stage = "opened"));
    if (stage === "abandoned") return;
    const { value: stream } = await transport.incomingBidirectionalStreams.getReader().read();
    const reader = stream.readable.getReader();
    writer = stream.writable.getWriter();
    for (let next; !(next = await reader.read()).done; receive(next.value)) {
      // A gateway that holds may be cut off from the members, so the page needs another as much as if it were silent.
      Object.assign(lastHeard, { url, at: isHolding() ? lastHeard.at : performance.now() });
    }
  };
  read()
    .catch(() => {})
    .then(() => receive());
  // One that nobody claims fails by itself, or else its gateway closes it after 5 s with no hello.
  const close = (): void => {
    if (stage !== "opening" || unclaimed.has(url)) return transport.close();
    stage = "abandoned";
    unclaimed.set(url, transport);
  };
  return { send: (bytes) => void writer?.write(bytes).catch(() => {}), close };
}
