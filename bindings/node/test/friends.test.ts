/** Tickets, codes, changes of state, signals and bundles. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { promisify } from "node:util";

import { buildSync } from "esbuild";

import { Peer, type Unknown } from "../src/index.js";

const scratch = mkdtempSync(join(tmpdir(), "murmuration-"));
process.once("exit", () => rmSync(scratch, { recursive: true }));

const newFolder = () => mkdtempSync(join(scratch, "folder-"));
const listen = "127.0.0.1:0";

async function reach(peer: Peer, cause: string): Promise<void> {
  for await (const state of peer.states(AbortSignal.timeout(120_000))) if (state.cause === cause) return;
  assert.fail(`never ${cause}`);
}

test("errors and states are codes, and a signal ends any wait", async (t) => {
  const dataDir = newFolder();
  await assert.rejects(Peer.start({ dataDir }), { code: "not_found" });
  const starting = new AbortController();
  const aborted = Peer.start({ dataDir, listen, host: { roundMs: 25 }, signal: starting.signal });
  starting.abort();
  await assert.rejects(aborted, { name: "AbortError" });
  const ann = await Peer.start({ dataDir, listen });
  t.after(() => ann.stop());
  await assert.rejects(Peer.start({ dataDir, listen }), { code: "directory_in_use" });
  const bob = await Peer.start({ dataDir: newFolder(), listen, ticket: await ann.ticket() });
  t.after(() => bob.stop());
  await reach(bob, "publishing");

  const waiting = new AbortController();
  const call = bob.publish("move", { signal: waiting.signal });
  waiting.abort();
  const { name, key } = (await call.catch((error) => error)) as Unknown;
  assert.deepEqual([name, (await bob.publish("move", key)).position], ["Unknown", 1]);

  await assert.rejects(bob.leave({ signal: AbortSignal.abort() }), { name: "AbortError" });
  await assert.rejects(bob.live(), { name: "Stopped", cause: "shut_down" });
  await reach(ann, "outnumbered");
  await assert.rejects(ann.publish("move"), { code: "holding", retryAfterMs: 1000 });
  await assert.rejects(ann.live({ signal: AbortSignal.timeout(10) }), { name: "TimeoutError" });
});

test("two bundles play the example, one beside the native half and one under node_modules", async (t) => {
  const [ann, bob] = [newFolder(), newFolder()];
  const bundle = { entryPoints: ["examples/counter.ts"], bundle: true, platform: "node" as const, target: "node20" };
  buildSync({ ...bundle, format: "cjs", outfile: join(ann, "game.cjs"), logLevel: "error" });
  buildSync({ ...bundle, format: "esm", outfile: join(bob, "out/game.mjs") });
  const run = (...args: string[]) => promisify(execFile)("node", args, { cwd: bob, timeout: 120_000 });
  await assert.rejects(run("out/game.mjs", "data"), /beside the bundle/);
  const name = `${process.platform}-${process.arch}.node`;
  cpSync(`dist/native/${name}`, join(ann, `murmuration-${name}`));
  cpSync(`dist/native/${name}`, join(bob, "node_modules/murmuration-peer/dist/native", name));

  const host = spawn("node", ["game.cjs", "data"], { cwd: ann, stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => host.kill());
  const [exit, lines] = [once(host, "exit"), createInterface(host.stdout)[Symbol.asyncIterator]()];
  assert.equal((await run("out/game.mjs", "data", (await lines.next()).value)).stdout, "total 10\n");
  assert.deepEqual([(await lines.next()).value, (await exit)[0]], ["total 10", 0]);
});

test("a suspended peer rests until it is resumed", async (t) => {
  const ann = await Peer.start({ dataDir: newFolder(), listen, host: { roundMs: 25 } });
  t.after(() => ann.stop());
  await ann.suspend();
  assert.equal((await ann.status()).cause, "resting");
  await ann.resume();
  await reach(ann, "publishing");
});
