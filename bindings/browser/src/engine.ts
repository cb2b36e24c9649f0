/** Runs a game's module on the browser's own engine. `wasm/engine.rs` has instrumented it, and declares these calls. */

/** The one import of instrumented code. */
export type Answer = (...numbers: (number | bigint)[]) => bigint;

/** What this needs of the package's own WebAssembly. */
interface Own {
  read(at: number, length: number): Uint8Array<ArrayBuffer>;
  /** Hands over the words of a failure. */
  fail(words: string): void;
  answer(): Answer;
}

interface Guest {
  memory: WebAssembly.Memory;
  enter(entry: number, argument: bigint): bigint;
  /** A view of the memory, which is empty once that has grown. */
  bytes: Uint8Array;
}

const enum Ending {
  Returned,
  Trapped,
  Failed,
}

export function engine(own: Own): WebAssembly.ModuleImports {
  const held = new Map<number, WebAssembly.Module | Guest>();
  let [handles, ending] = [0, Ending.Returned];

  /** Gives a handle, or else zero. */
  function hold(make: () => WebAssembly.Module | Guest): number {
    try {
      held.set(++handles, make());
      return handles;
    } catch (error) {
      own.fail(String(error));
      return 0;
    }
  }

  function bytes(handle: number): Uint8Array {
    const guest = held.get(handle) as Guest;
    return guest.bytes.length > 0 ? guest.bytes : (guest.bytes = new Uint8Array(guest.memory.buffer));
  }

  return {
    // A module is small enough for Chromium to take these two calls, and browsers compile a function at its first use.
    compile: (at: number, length: number) => hold(() => new WebAssembly.Module(own.read(at, length))),
    instantiate: (module: number) =>
      hold(() => ({ ...new WebAssembly.Instance(held.get(module)!, { host: { call: own.answer() } }).exports, bytes: new Uint8Array() })),
    forget: (handle: number) => void held.delete(handle),
    enter(guest: number, entry: number, argument: bigint): bigint {
      try {
        ending = Ending.Returned;
        return (held.get(guest) as Guest).enter(entry, argument);
      } catch (error) {
        // An engine whose own stack or memory runs out throws something else, and other machines may get further.
        ending = error instanceof WebAssembly.RuntimeError ? Ending.Trapped : Ending.Failed;
        own.fail(String(error));
        return 0n;
      }
    },
    ending: () => ending,
    size: (guest: number) => bytes(guest).length,
    read: (guest: number, at: number, into: number, length: number) => own.read(into, length).set(bytes(guest).subarray(at, at + length)),
    write: (guest: number, at: number, from: number, length: number) => bytes(guest).set(own.read(from, length), at),
  };
}
