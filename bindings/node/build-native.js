// Builds this platform's native half with Cargo, and puts it where `src/peer.ts` looks for it.
// MURMURATION_PROFILE names a Cargo profile other than `release`.

import { execFileSync } from "node:child_process";
import { cpSync } from "node:fs";

const profile = process.env.MURMURATION_PROFILE ?? "release";
const build = ["build", "--locked", "--profile", profile];
const messages = execFileSync("cargo", [...build, "--message-format=json-render-diagnostics"], {
  encoding: "utf8",
  stdio: ["ignore", "pipe", "inherit"],
  maxBuffer: Infinity,
});
const [library] = messages
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line))
  .find((message) => message.target?.name === "murmuration_node").filenames;
cpSync(library, `dist/native/${process.platform}-${process.arch}.node`);
