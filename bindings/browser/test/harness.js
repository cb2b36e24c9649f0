// Real daemons and a real Chromium, all on the loopback address.

import { execFile, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { basename, delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { chromium } from "playwright-core";
import { WebSocket, WebSocketServer } from "ws";

import { buildGame } from "../../node/dist/src/index.js";

const PROGRAM = process.env.MURMURATION ?? "murmuration";
const PAGE = '<!doctype html><script type="importmap">{ "imports": { "murmuration-client": "/index.js" } }</script>';
const folder = mkdtempSync(join(tmpdir(), "murmuration-browser-"));
const endings = [];
let folders = 0;

export const newFolder = () => join(folder, String(folders++));

/** The path of the module of a file in `rules`. */
export function moduleOf(name) {
  const [rules, out] = [fileURLToPath(new URL(`rules/${name}.js`, import.meta.url)), join(folder, `${name}.wasm`)];
  return existsSync(out) ? out : buildGame(rules, out);
}

/** A daemon's answer to a request of its API. */
export async function ask({ data }, path, request = {}) {
  const { api } = JSON.parse(readFileSync(join(data, "addresses.json"), "utf8"));
  const headers = { authorization: `Bearer ${readFileSync(join(data, "api-token"), "utf8").trim()}` };
  return (await fetch(`http://${api}/v1/${path}`, { headers, ...request })).json();
}

export async function endAll() {
  for (const end of endings.splice(0).reverse()) await end();
  rmSync(folder, { recursive: true });
}

export async function until(condition) {
  for (const start = Date.now(); Date.now() - start < 90_000; await sleep(100)) {
    if (await condition()) return;
  }
  throw new Error(`still false: ${condition}`);
}

export function start(...words) {
  const child = spawn(PROGRAM, words, { stdio: ["ignore", "pipe", "ignore"] });
  const exit = once(child, "exit");
  endings.push(() => (child.kill(words[0] === "demo" ? "SIGTERM" : "SIGKILL"), exit));
  const failure = exit.then(() => Promise.reject(new Error(`murmuration ${words[0]} has ended`)));
  // `run` prints nothing.
  const hasStarted = () => existsSync(join(words[words.indexOf("--data") + 1], "addresses.json"));
  const started = words[0] === "run" ? until(hasStarted).then(() => ["null"]) : once(createInterface(child.stdout), "line");
  return Promise.race([started, failure]).then(([line]) => ({ child, line }));
}

export const daemon = (...words) => daemonIn(newFolder(), ...words);

export async function daemonIn(data, ...words) {
  const { child, line } = await start(...words, "--json", "--data", data, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0");
  const run = async (...words) => (await promisify(execFile)(PROGRAM, [...words, "--data", data])).stdout.trim();
  await run("status", "--wait");
  const gateway = `127.0.0.1:${readFileSync(join(data, "gateway-port"), "utf8").trim()}`;
  return { child, data, run, gateway, printed: JSON.parse(line), status: async () => JSON.parse(await run("status", "--json")) };
}

/** Daemons that all sit on the council, each with a gateway and these further flags. */
export async function world(flags) {
  const host = await daemon("host", ...flags[0]);
  const guests = await Promise.all(flags.slice(1).map((it) => daemon("join", host.printed.ticket, "--gateway", ...it)));
  await until(async () => (await host.status()).council.seats === flags.length);
  return [host, ...guests];
}

/** Stands in front of a gateway, drops UDP, and passes on what `lie` makes of the gateway's bytes. */
export async function proxy() {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  const hole = createSocket("udp4").bind(server.address().port, "127.0.0.1");
  endings.push(() => (server.clients.forEach((it) => it.terminate()), server.close(), hole.close()));
  if (!(await once(hole, "listening").catch(() => false))) return proxy();
  const front = { address: `127.0.0.1:${server.address().port}`, lie: (bytes) => bytes, gateway: undefined };
  server.on("connection", (client) => {
    const far = new WebSocket(`ws://${front.gateway}`);
    client.on("message", (bytes) => far.send(bytes));
    far.on("message", (bytes) => client.send(front.lie(bytes)));
    client.on("error", () => {}).on("close", () => far.terminate());
    far.on("error", () => {}).on("close", () => client.terminate());
  });
  return front;
}

/** `tab()` opens a page with storage of its own, in which the package is `m`. `lasting` starts a browser that keeps its storage in a folder. */
export async function openBrowser(html = PAGE, gateway = "127.0.0.1") {
  const files = createServer((request, response) => {
    const name = basename(request.url.split("?")[0]);
    const file = ["../dist/", "./rules/"].map((it) => new URL(it + name, import.meta.url)).find(existsSync);
    response.setHeader("content-type", name ? "text/javascript" : "text/html");
    response.setHeader("access-control-allow-origin", "*");
    response.end(name && file ? readFileSync(file) : html);
  }).listen(0, "127.0.0.1");
  const options = {
    executablePath: process.env.CHROMIUM ?? process.env.PATH.split(delimiter).map((it) => join(it, "chromium")).find(existsSync),
    args: ["--no-proxy-server", `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE ${gateway}`],
  };
  const browser = await chromium.launch(options);
  endings.push(() => (files.close(), browser.close()));
  const load = async (page) => {
    await page.goto(`http://127.0.0.1:${files.address().port}/`);
    await page.evaluate(async () => void (globalThis.m = await import("/index.js")));
    return page;
  };
  const lasting = async (folder) => {
    const context = await chromium.launchPersistentContext(folder, options);
    endings.push(() => context.close());
    const kill = async () => {
      const { processInfo } = await (await context.browser().newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
      const closed = once(context, "close");
      process.kill(-processInfo.find((it) => it.type === "browser").id, "SIGKILL");
      await closed;
    };
    return { page: await load(await context.newPage()), kill };
  };
  return { browser, load, lasting, tab: async () => load(await (await browser.newContext()).newPage()) };
}
