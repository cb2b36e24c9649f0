// Builds the WebAssembly half with Cargo, and copies the files of the game layer that Node.js shares.
// It needs clang, and either Rust's target wasm32-unknown-unknown or Debian's rustc-web, rust-web-src and lld.

import { execFileSync, spawnSync } from "node:child_process";
import { cpSync, existsSync } from "node:fs";
import { fileURLToPath } from "node:url";

const TARGET = "wasm32-unknown-unknown";

for (const name of ["rules", "session", "state"]) cpSync(`../node/src/${name}.ts`, `src/${name}.ts`);

const libraries = execFileSync("rustc", ["--print", "target-libdir", "--target", TARGET], { encoding: "utf8" });
const hasTarget = existsSync(libraries.trim());
if (!hasTarget && !existsSync("/usr/lib/rustlib/src/rust")) {
  console.error(`Rust cannot build for WebAssembly yet; run: rustup target add ${TARGET}`);
  process.exit(1);
}
const debian = { RUSTC: "/usr/bin/rustc", RUSTC_BOOTSTRAP: "1", CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER: "wasm-ld" };
const header = fileURLToPath(new URL("wasm/blst.h", import.meta.url));
const clang = { CC_SHELL_ESCAPED_FLAGS: "1", CFLAGS_wasm32_unknown_unknown: `-include ${JSON.stringify(header)}` };
const build = ["build", "--locked", "--profile", "browser", "--target", TARGET, "--message-format=json-render-diagnostics"];
const cargo = spawnSync("cargo", hasTarget ? build : [...build, "-Zbuild-std=std,panic_abort"], {
  encoding: "utf8",
  env: { ...process.env, ...clang, ...(hasTarget ? {} : debian) },
  stdio: ["ignore", "pipe", "inherit"],
  maxBuffer: Infinity,
});
if (cargo.status !== 0) process.exit(1);
const [module] = cargo.stdout
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line))
  .find((message) => message.target?.name === "murmuration_browser").filenames;
cpSync(module, "dist/murmuration.wasm");
