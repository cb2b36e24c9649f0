/** Calls into the WebAssembly half. `wasm/calls.rs` lists them. */

import { type Answer, engine } from "./engine.js";
import { errorOf } from "./errors.js";

export type Bytes = Uint8Array<ArrayBuffer>;
export type Span = [start: number, end: number];

export interface Wasm {
  (call: unknown, data?: Uint8Array): { ok: any; bytes(span: Span): Bytes };
}

interface Exports {
  memory: WebAssembly.Memory;
  reserve(bytes: number): number;
  call(jsonBytes: number, nowMs: number): number;
  answer: Answer;
}

export const encoder = new TextEncoder();
const decoder = new TextDecoder();
let compiled: Promise<WebAssembly.Module> | undefined;

async function compile(): Promise<WebAssembly.Module> {
  const url = new URL("./murmuration.wasm", import.meta.url);
  try {
    const response = await fetch(url);
    if (!response.ok) throw new Error(`cannot load ${url}: the server answers ${response.status}`);
    return await WebAssembly.compile(await response.arrayBuffer());
  } catch (error) {
    compiled = undefined;
    throw error;
  }
}

/** A new instance, with a memory of its own. */
export async function instantiate(): Promise<Wasm> {
  const read = (at: number, length: number): Bytes => new Uint8Array(wasm.memory.buffer, at >>> 0, length);
  const write = (head: Uint8Array, tail: Uint8Array = new Uint8Array()): void => {
    const room = read(wasm.reserve(head.length + tail.length), head.length + tail.length);
    room.set(head);
    room.set(tail, head.length);
  };
  const imports = engine({ read, fail: (words) => write(encoder.encode(words)), answer: () => wasm.answer });
  const instance = await WebAssembly.instantiate(await (compiled ??= compile()), { engine: imports });
  const wasm = instance.exports as unknown as Exports;

  return (call, data) => {
    const json = encoder.encode(JSON.stringify(call));
    write(json, data);
    const at = wasm.call(json.length, performance.now());
    const [jsonBytes, dataBytes] = new Uint32Array(read(at, 8).slice().buffer);
    const answer = JSON.parse(decoder.decode(read(at + 8, jsonBytes)));
    if (Object.hasOwn(answer, "error")) throw errorOf(answer);
    const blobs = read(at + 8 + jsonBytes, dataBytes).slice();
    return { ok: answer.ok, bytes: (span) => blobs.slice(...span) };
  };
}
