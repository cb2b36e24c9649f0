// Builds this platform's native half with Cargo, and puts it where `src/peer.ts` looks for it.
// MURMURATION_PROFILE names a Cargo profile other than `release`. MURMURATION_NATIVE names a native half that is built already.
// MURMURATION_NO_GAMES leaves out the engine for rules.

import { execFileSync } from "node:child_process";
import { cpSync } from "node:fs";

function build(profile) {
  const words = ["build", "--locked", "--profile", profile, "--message-format=json-render-diagnostics"];
  if (process.env.MURMURATION_NO_GAMES) words.push("--no-default-features");
  let messages;
  try {
    messages = execFileSync("cargo", words, { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"], maxBuffer: Infinity });
  } catch (error) {
    console.error(error.code === "ENOENT" ? "This package is built with Rust; install that from https://rustup.rs" : "Cargo failed");
    process.exit(1);
  }
  return messages
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line))
    .find((message) => message.target?.name === "murmuration_node").filenames[0];
}

const library = process.env.MURMURATION_NATIVE || build(process.env.MURMURATION_PROFILE ?? "release");
cpSync(library, `dist/native/${process.platform}-${process.arch}.node`);
