// Builds the WebAssembly half with Cargo, and copies the files of the game layer that Node.js shares.
// It needs clang, and either Rust's target wasm32-unknown-unknown or Debian's rustc-web, rust-web-src and lld.

import { execFileSync, spawnSync } from "node:child_process";
import { cpSync, existsSync } from "node:fs";

const TARGET = "wasm32-unknown-unknown";

for (const name of ["rules", "session", "view"]) cpSync(`../node/src/${name}.ts`, `src/${name}.ts`);

const libraries = execFileSync("rustc", ["--print", "target-libdir", "--target", TARGET], { encoding: "utf8" });
const hasTarget = existsSync(libraries.trim());
if (!hasTarget && !existsSync("/usr/lib/rustlib/src/rust")) {
  console.error(`Rust cannot build for WebAssembly yet; run: rustup target add ${TARGET}`);
  process.exit(1);
}
const debian = { RUSTC: "/usr/bin/rustc", RUSTC_BOOTSTRAP: "1", CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER: "wasm-ld" };
// With no assembly for WebAssembly, blst loops over limbs. Inlining lets those loops be unrolled (journal 1880).
const inlined = ["mul_mont", "add_mod", "sub_mod", "mul", "redc_mont", "lshift_mod"].map((it) => `-force-attribute=${it}_n:alwaysinline`);
const CFLAGS_wasm32_unknown_unknown = [...inlined, "-unroll-threshold=4000"].map((it) => `-mllvm ${it}`).join(" ");
const build = ["build", "--locked", "--profile", "browser", "--target", TARGET, "--message-format=json-render-diagnostics"];
const cargo = spawnSync("cargo", hasTarget ? build : [...build, "-Zbuild-std=std,panic_abort"], {
  encoding: "utf8",
  env: { ...process.env, CFLAGS_wasm32_unknown_unknown, ...(hasTarget ? {} : debian) },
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
