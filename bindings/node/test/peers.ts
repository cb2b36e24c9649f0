/** Real peers to test against. MURMURATION names the program, if it is not on the PATH. */

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "../src/index.js";

const PROGRAM = process.env.MURMURATION ?? "murmuration";

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + 120_000;
  while (!(await condition())) {
    assert(performance.now() < deadline, "waited for two minutes");
    await sleep(10);
  }
}

export class Daemon {
  process!: ChildProcess;
  client!: Client;
  contact = "@127.0.0.1:0";

  constructor(
    readonly data: string,
    readonly flags: string[],
  ) {}

  /** Each start has a new API port, which the client must find. */
  async start(): Promise<void> {
    const ports = ["--listen", this.contact.split("@")[1], "--api", "127.0.0.1:0"];
    const args = ["run", "--data", this.data, ...this.flags, ...ports];
    this.process = spawn(PROGRAM, args, { stdio: "ignore" });
    const file = join(this.data, "addresses.json");
    const addresses = () => (existsSync(file) ? JSON.parse(readFileSync(file, "utf8")) : {});
    await waitUntil(() => addresses().pid === this.process.pid);
    this.contact = addresses().contact;
    this.client ??= Client.fromDataDir(this.data, { timeoutMs: 120_000 });
  }

  async kill(): Promise<void> {
    if (this.process.kill("SIGKILL")) await once(this.process, "exit");
  }
}

export async function threePeers(test: TestContext): Promise<Daemon[]> {
  const folder = mkdtempSync(join(tmpdir(), "murmuration-"));
  const [world, peers] = [join(folder, "world.toml"), [] as Daemon[]];
  test.after(async () => {
    await Promise.all(peers.map((peer) => peer.kill()));
    rmSync(folder, { recursive: true });
  });
  execFileSync(PROGRAM, ["world", "new", "--friends", "--round-ms", "25", "--out", world], { stdio: "ignore" });
  for (const name of ["data", "second", "third"]) {
    const how = name === "data" ? ["--found"] : ["--join", peers[0].contact];
    const peer = new Daemon(join(folder, name), ["--world", world, ...how]);
    peers.push(peer);
    await peer.start();
    await waitUntil(async () => (await peer.client.status()).reason === "publishing and delivering");
  }
  return peers;
}

/** Installs the packed package in `folder`, and returns a run of the README's `nth` example. */
export function readmeExample(folder: string, nth: number): () => string {
  const project = { cwd: folder, encoding: "utf8", timeout: 120_000 } as const;
  const npm = (...args: string[]) => execFileSync("npm", ["--silent", ...args], project).trim();
  npm("install", "--prefix=.", "--offline", npm("pack", "--ignore-scripts", process.cwd()));
  const example = readFileSync("README.md", "utf8").split("```js")[nth].split("```")[0];
  return () => execFileSync("node", ["--input-type=module", "--eval", example], project);
}
