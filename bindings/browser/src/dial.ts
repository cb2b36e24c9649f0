/** A reliable stream of bytes to a gateway: by WebTransport, or else by WebSocket. */

import type { Pipe, Receive } from "./pipe.js";
import { byWebTransport, mayDial } from "./webtransport.js";

/** A network that blocks UDP says nothing, so a WebSocket is tried too after this long. */
const HEAD_START_MS = 300;

/** "encrypted" never uses a WebSocket without TLS, on which anyone along the way can read the world's events. */
export type Transports = "both" | "encrypted" | "websocket";

export interface Target {
  webTransport: string | null;
  webSocket: string;
  /** Those of the certificates that the gateway may show. */
  hashes: number[][];
}

function byWebSocket(url: string, receive: Receive): Pipe {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onmessage = ({ data }) => (data instanceof ArrayBuffer ? receive(new Uint8Array(data)) : socket.close());
  socket.onclose = () => receive();
  return socket;
}

/** The gateway speaks first, and the way by which it is heard first is kept. */
export function dial({ webTransport, webSocket, hashes }: Target, ways: Transports, receive: Receive, isHolding: () => boolean): Pipe {
  const untried: ((receive: Receive) => Pipe)[] = [];
  if (webTransport && ways !== "websocket" && mayDial(webTransport)) untried.push((it) => byWebTransport(webTransport, hashes, it, isHolding));
  if (!webTransport || ways !== "encrypted") untried.push((it) => byWebSocket(webSocket, it));
  const open = new Set<Pipe>();
  const keepOnly = (kept?: Pipe): void => {
    untried.length = 0;
    for (const pipe of open) if (pipe !== kept && open.delete(pipe)) pipe.close();
  };
  const tryNext = (): void => {
    for (let start; (start = untried.shift()); ) {
      try {
        const pipe: Pipe = start((bytes) => {
          if (!open.has(pipe)) return;
          if (!bytes) return void (open.delete(pipe) && tryNext());
          keepOnly(pipe);
          receive(bytes);
        });
        return void open.add(pipe);
      } catch {
        // A page without TLS has no WebTransport, and one with TLS may open no WebSocket without it.
      }
    }
    if (open.size === 0) queueMicrotask(receive);
  };
  tryNext();
  setTimeout(() => untried.length > 0 && tryNext(), HEAD_START_MS);
  return { send: (bytes) => open.forEach((it) => it.send(bytes)), close: () => keepOnly() };
}
