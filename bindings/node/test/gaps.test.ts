/** No reader passes a lost gap, or resumes after a time that its world has not kept. */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { type Client, createWorld, GivenUp, type Item, Lost, Peer, type Stream } from "../src/index.js";
import { Outbox } from "../src/outbox.js";
import { Daemon } from "./peers.js";

async function first(stream: Stream, type?: Item["type"]): Promise<any> {
  for await (const item of stream) if (item.type === (type ?? item.type)) return item;
}

async function check(peer: Peer | Client): Promise<void> {
  const before = await peer.publish("before");
  const [stream, due] = [peer.events(before), (await peer.status()).time_ms + 100];
  stream.wakeAt(due);
  const woken = await first(stream);
  assert.deepEqual(woken, { type: "time", time_ms: due, place: `${before.place}~${due}` });
  const after = await peer.publish("after");
  const event = await first(peer.events(woken));
  assert.equal(event.place, after.place);
  await assert.rejects(first(peer.events(`${before.place}~${event.time_ms + 1}`)), GivenUp);

  const gap = await first(peer.events());
  assert.equal(gap.reason, "lost");
  for (const start of [0, gap, gap.place]) {
    await assert.rejects(first(peer.events(start), "event"), (it) => it instanceof Lost && it.through === gap.through);
    assert.ok((await first(peer.events(start, { allowGaps: true }), "event")).position > gap.through);
  }
}

test("a reader goes no further than what it lacks", { timeout: 240_000 }, async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "murmuration-"));
  const [world, dataDir] = [join(folder, "world.toml"), join(folder, "data")];
  const daemon = new Daemon(dataDir, ["--world", world, "--found", "--retention-mib", "1"]);
  t.after(() => daemon.kill().then(() => rmSync(folder, { recursive: true })));
  await createWorld(world, { roundMs: 20, publisherBytesPerS: 1_000_000 });
  await daemon.start();
  for (let it = 0; it < 40; it++) await Promise.all(Array.from({ length: 8 }, () => daemon.client.publish(new Uint8Array(16_000))));
  await daemon.kill();
  await daemon.start();
  await check(daemon.client);
  await daemon.kill();
  await using peer = await Peer.start({ world, dataDir, listen: "127.0.0.1:0" });
  await peer.live();
  await check(peer);
});

test("a client's retry says so once its peer may have forgotten the key", async (t) => {
  const [sent, start] = [[] as unknown[], Date.now()];
  const post = async (body: string, _: number, landed: () => void) => {
    sent.push(JSON.parse(body).events[0].after);
    throw (landed(), new Error("the connection broke"));
  };
  const outbox = new Outbox(post, async () => "", 0);
  const now = t.mock.method(Date, "now");
  for (const [minutes, after] of [[0], [1], [11], [12, 7]]) {
    now.mock.mockImplementation(() => start + minutes * 60_000);
    await assert.rejects(outbox.add("pay", { key: "trade 7", after }).outcome, { code: "unknown" });
  }
  assert.deepEqual(sent, [undefined, undefined, 0, 7]);
});
