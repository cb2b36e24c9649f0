#!/usr/bin/env node
/** `murmuration game build`, for those who have only this package. */

import { parseArgs } from "node:util";

import { buildGame } from "./check.js";

try {
  const { positionals, values } = parseArgs({ allowPositionals: true, strict: false, options: { out: { type: "string" } } });
  const { out, ...others } = values;
  if (positionals.length !== 1 || typeof out === "boolean" || Object.keys(others).length > 0) {
    throw new Error("usage: murmuration-build RULES.ts [--out FILE.wasm]");
  }
  console.log(buildGame(positionals[0], out));
} catch (error) {
  console.error((error as Error).message);
  process.exitCode = 1;
}
