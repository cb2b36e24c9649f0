/**
 * A page's WebTransport connections. Chromium counts each failed handshake against the page for five minutes, and
 * delays every new one by a time that doubles with that count. So all clients of a page share one record of failures,
 * and a handshake that one dial has given up on is kept for the next.
 */

import type { Pipe, Receive } from "./dial.js";

/** The pause after each failure in a row. It is longer for an address that fails while others work. */
const PAUSES_S = { inOutage: [1, 3, 6, 12, 20], alone: [4, 16, 60, 120] };
/** A gateway speaks every 0.4 s. */
const SILENCE_MS = 1500;

const failures = new Map<string, { count: number; first: number; last: number }>();
const unclaimed = new Map<string, WebTransport>();
let lastHeard = -Infinity;

export function mayDial(url: string): boolean {
  const [failure, now] = [failures.get(url), performance.now()];
  if (!failure || unclaimed.has(url)) return true;
  const [failedAlone, isOutage] = [failure.first + SILENCE_MS < lastHeard, now - lastHeard > SILENCE_MS];
  // The page has lost its other gateways since, so this one gets a try at once.
  if (failedAlone && isOutage && failure.last < lastHeard) return true;
  const pauses = failedAlone && !isOutage ? PAUSES_S.alone : PAUSES_S.inOutage;
  return now - failure.last >= 1000 * pauses[Math.min(failure.count, pauses.length) - 1];
}

function open(url: string, hashes: number[][]): WebTransport {
  const serverCertificateHashes = hashes.map((it) => ({ algorithm: "sha-256", value: new Uint8Array(it) }));
  const transport = new WebTransport(url, { serverCertificateHashes });
  const noteFailure = (): void => {
    const last = performance.now();
    const { count = 0, first = last } = failures.get(url) ?? {};
    failures.set(url, { count: count + 1, first, last });
  };
  transport.ready.then(() => failures.delete(url), noteFailure);
  transport.closed.catch(() => {}).then(() => unclaimed.get(url) === transport && unclaimed.delete(url));
  return transport;
}

export function byWebTransport(url: string, hashes: number[][], receive: Receive): Pipe {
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
    for (let next; !(next = await reader.read()).done; receive(next.value)) lastHeard = performance.now();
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
