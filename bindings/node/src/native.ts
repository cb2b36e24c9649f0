/** Loads the native half, also from inside a bundle. */

import { existsSync } from "node:fs";
import { createRequire } from "node:module";
import { dirname, isAbsolute, join } from "node:path";
import { fileURLToPath } from "node:url";

import { MurmurationError } from "./types.js";

interface Native {
  Bridge: new () => {
    call(request: string, data: Uint8Array): Promise<[string, Buffer]>;
    game(verb: string, request: string): string;
  };
  /** Writes the module, or says what is wrong. */
  buildGame(rules: string, out: string): string | null;
}

let native: Native | undefined;

/** Loads it only when asked, so that `Client` works on a platform that has none. */
export function loadNative(): Native {
  if (native) return native;
  const name = `${process.platform}-${process.arch}.node`;
  // A bundle in CommonJS has no `import.meta`, and `node -e` sets a global `__filename` that is no path.
  const self = typeof __filename === "string" && isAbsolute(__filename) ? __filename : fileURLToPath(import.meta.url);
  const places = [
    process.env.MURMURATION_NATIVE,
    join(dirname(self), "..", "native", name),
    join(dirname(self), `murmuration-${name}`),
    installed(self, name),
  ];
  const file = places.find((place) => place && existsSync(place));
  if (!file) {
    const advice = `copy murmuration-peer/dist/native/${name} beside the bundle as murmuration-${name}`;
    throw new MurmurationError("not_found", `the native half is missing; ${advice}`);
  }
  // A bundler would rewrite a `require`.
  const module = { exports: {} };
  process.dlopen(module, file);
  return (native = module.exports as Native);
}

/** Its place in a `node_modules` folder above a bundle. */
function installed(self: string, name: string): string | undefined {
  const folders = createRequire(self).resolve.paths("murmuration-peer") ?? [];
  return folders.map((it) => join(it, "murmuration-peer", "dist", "native", name)).find(existsSync);
}
