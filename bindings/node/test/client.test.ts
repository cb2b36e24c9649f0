import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { type AddressInfo, createServer as listenForTcp } from "node:net";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { Client, type Event, type Receipt, Unknown } from "../src/index.js";
import { parseItem, parsePlace } from "../src/types.js";
import { readmeExample, threePeers, waitUntil } from "./peers.js";

/** Reads up to the event `end`. */
async function read(client: Client, into: Event[], signal: AbortSignal): Promise<Event[]> {
  for await (const item of client.events(0, signal)) {
    if (item.type === "gap") assert.equal(item.reason, "late");
    else if (item.type !== "event") assert.fail(item.type);
    else if (item.payload.toString() === "end") break;
    else into.push(item);
  }
  return into;
}

test("every event arrives once, though the peer is killed mid-call", async (t) => {
  const [, victim, witness] = await threePeers(t);
  const [seen, receipts] = [[] as Event[], new Map<string, Receipt>()];
  const reading = read(victim.client, seen, t.signal);
  let enough = false;
  const writers = Array.from({ length: 10 }, async (_, writer) => {
    for (let turn = 0; !enough; turn++) {
      const payload = `é\n${writer}.${turn}`;
      receipts.set(payload, await victim.client.publish(payload));
    }
  });
  const readMore = (goal = seen.length + 40) => waitUntil(() => seen.length >= goal);
  for (let crash = 0; crash < 3; crash++) {
    await readMore();
    await victim.kill();
    await victim.start();
  }
  await readMore();
  enough = true;
  await Promise.all(writers);
  await witness.client.publish("end");
  await reading;

  const positions = Array.from({ length: receipts.size }, (_, index) => index + 1);
  assert.deepEqual(
    seen.map((event) => event.position),
    positions,
  );
  const placed = seen.map(({ payload, id, position, place }) => [`${payload}`, { id, position, place }] as const);
  assert.deepEqual(new Map(placed), receipts);
  assert.deepEqual(await read(witness.client, [], t.signal), seen);
});

test("errors say whether the event may still be delivered", async (t) => {
  const [, peer] = await threePeers(t);
  const hasty = Client.fromDataDir(peer.data, { timeoutMs: 500 });
  const oversized = peer.client.publish(new Uint8Array(20_000));
  await assert.rejects(oversized, { name: "Refused", code: "too_large" });

  peer.process.kill("SIGSTOP");
  const unknown = await hasty.publish("maybe").catch((error) => error);
  assert(unknown instanceof Unknown);
  peer.process.kill("SIGCONT");
  assert.equal((await peer.client.publish("maybe", unknown.key)).position, 1);
  assert.equal((await peer.client.lookUp(unknown.key!)).fate, "delivered");
  assert.deepEqual(await peer.client.lookUp("a/b c?"), { fate: "never" });
  assert.deepEqual(await peer.client.lookUp(".."), { fate: "never" });
  await peer.client.commit("reader", 1);

  await peer.kill();
  await assert.rejects(hasty.publish("never"), { name: "Refused" });
  await peer.start();
  assert.deepEqual(await peer.client.cursor("reader"), { position: 1, place: "1@0", history: 0 });
  assert.deepEqual(await peer.client.cursor("other"), { position: 0, place: "0", history: 0 });
  assert.equal((await peer.client.publish("next")).position, 2);
});

test("a commit that is not stored throws", async (t) => {
  const [{ client, data }] = await threePeers(t);
  const operator = Client.fromDataDir(data);
  for (const move of ["first", "second", "third"]) await client.publish(move);
  await Promise.all([1, 2, 3].map((position) => client.commit("reader", position)));
  await assert.rejects(client.commit("reader", 1), { name: "Refused", code: "cursor_moved" });
  await operator.deleteCursor("reader");
  await assert.rejects(client.commit("reader", 3), { name: "Refused", code: "cursor_moved" });
  assert.equal((await client.cursor("reader")).position, 0);
  await client.commit("reader", 1);
  assert.equal((await operator.cursor("reader")).position, 1);
});

test("a snapshot reaches a peer that has none", async (t) => {
  const [first, second, third] = (await threePeers(t)).map((peer) => peer.client);
  const { position, place } = await first.publish("end");
  const data = Buffer.from("\0state");
  for (const client of [first, second]) {
    await read(client, [], t.signal);
    const reused = Buffer.from(data);
    const stored = client.putSnapshot(position, reused);
    reused.fill(1);
    await stored;
  }
  await waitUntil(async () => (await third.snapshot(position)) !== undefined);
  const snapshot = (await third.snapshot(position))!;
  assert.deepEqual([snapshot.position, snapshot.place, snapshot.data], [position, place, data]);
  assert.equal(await third.snapshot(position + 1), undefined);
});

test("the README's example runs in a project that installs the package", async (t) => {
  const [peer] = await threePeers(t);
  const run = readmeExample(dirname(peer.data), 2);
  for (const position of [1, 2]) assert.equal(run(), `${position} claim island 7\n`);
});

test("the token is not sent to whoever has taken the peer's port", async (t) => {
  const token = "a token that must stay secret";
  for (const proof of [undefined, `1 ${"0".repeat(64)}`]) {
    const heard: string[] = [];
    const other = createServer((request, response) => {
      heard.push(...request.rawHeaders);
      response.writeHead(200, proof ? { "Murmuration-Proof": proof } : {}).end("{}");
    });
    await once(other.listen(0, "127.0.0.1"), "listening");
    t.after(() => other.close());
    const client = new Client(`127.0.0.1:${(other.address() as AddressInfo).port}`, token, { timeoutMs: 1000 });
    await assert.rejects(client.status());
    assert.ok(!heard.join().includes(token));
  }
});

test("a client of a folder waits while another peer has its peer's port", async (t) => {
  const [, peer] = await threePeers(t);
  const file = join(peer.data, "addresses.json");
  await peer.kill();
  writeFileSync(file, readFileSync(join(peer.data, "../data/addresses.json")));
  await assert.rejects(Client.fromDataDir(peer.data, { timeoutMs: 500 }).status(), { code: "unreachable" });
  const calls = Promise.all([read(peer.client, [], t.signal), peer.client.publish("end")]);
  await peer.start();
  await calls;
  const token = join(peer.data, "api-token");
  const current = readFileSync(token);
  writeFileSync(token, "an earlier token");
  const outdated = Client.fromDataDir(peer.data);
  writeFileSync(token, current);
  await assert.rejects(outdated.status(), { code: "unauthorized" });
});

test("a go-between that can answer the challenge does not get the token", async (t) => {
  const [token, heard] = ["a token that must stay secret", [] as string[]];
  const other = createServer((request, response) => {
    heard.push(...request.rawHeaders);
    const code = createHmac("sha256", token).update(`peer 1 ${request.headers["murmuration-challenge"]}`).digest("hex");
    response.writeHead(200, { "Murmuration-Proof": `1 ${code}`, "Content-Length": 2 }).end("{}");
  });
  await once(other.listen(0, "127.0.0.1"), "listening");
  t.after(() => other.close());
  await new Client(`127.0.0.1:${(other.address() as AddressInfo).port}`, token).status().catch(() => {});
  assert.ok(heard.includes("Authorization") && !heard.join().includes(token));
});

test("a request that is given up is reset, so that none of it is sent later", async (t) => {
  const silent = listenForTcp().listen(0, "127.0.0.1");
  t.after(() => silent.close());
  await once(silent, "listening");
  const call = new Client(`127.0.0.1:${(silent.address() as AddressInfo).port}`, "token", { timeoutMs: 3000 }).status().catch(() => {});
  const [link] = await once(silent, "connection");
  await assert.rejects(once(link.resume(), "end"), { code: "ECONNRESET" });
  await call;
});

test("a status stands for its place, which alone has its checksum", () => {
  const status = { position: 7, history: 0, place: "7@0:99" };
  assert.deepEqual(parsePlace(status), { place: "7@0:99" });
  assert.equal(parsePlace({ ...status, position: 5 }).place, 5);
});

test("a stream's refusal is thrown, and not skipped", () => {
  const item = { type: "refusal", error: "disk", message: "cannot read the log" };
  assert.throws(() => parseItem(item), { name: "Refused", code: "disk" });
});
