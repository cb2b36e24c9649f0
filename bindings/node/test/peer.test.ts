/** The embedded peer, in real worlds. */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test, type TestContext } from "node:test";

import { type Client, createWorld, type Event, GivenUp, Peer, repair, Session } from "../src/index.js";
import { Bank, moduleOf } from "./bank.js";
import { readmeExample, threePeers, waitUntil } from "./peers.js";

const scratch = mkdtempSync(join(tmpdir(), "murmuration-"));
process.once("exit", () => rmSync(scratch, { recursive: true }));

function newFolder(): string {
  return mkdtempSync(join(scratch, "folder-"));
}

async function enter(t: TestContext, world: string, dataDir: string, contact?: string) {
  const how = contact ? { join: [contact] } : { found: true };
  const peer = await Peer.start({ world, dataDir, listen: "127.0.0.1:0", ...how });
  t.after(() => peer.stop());
  await peer.live();
  // On a busy machine, `delayed` can hide that it has no seat yet.
  await waitUntil(async () => !["awaiting_seat", "delayed"].includes((await peer.status()).cause));
  return peer;
}

async function newWorld(game?: string): Promise<string> {
  const world = join(newFolder(), "world.toml");
  await createWorld(world, { game, roundMs: 25 });
  return world;
}

async function read(peer: Peer | Client, count: number, after = 0): Promise<Event[]> {
  const events = [];
  for await (const item of peer.events(after)) {
    if (item.type === "event" && events.push(item) === count) break;
  }
  return events;
}

test("it shares one order with daemons, and keeps its own", async (t) => {
  const daemons = await threePeers(t);
  const world = join(dirname(daemons[0].data), "world.toml");
  const peer = await enter(t, world, newFolder(), daemons[0].contact);
  const ours = Array.from({ length: 200 }, (_, n) => Buffer.from([255, 0, n]));
  const receipts = await Promise.all([
    ...daemons.map(({ client }) => client.publish("theirs")),
    ...ours.map((payload) => peer.publish(payload)),
  ]);

  const seen = await read(peer, 203);
  const own = seen.filter((event) => event.broadcaster === peer.id);
  assert.deepEqual(
    own.map((event) => event.payload),
    ours,
  );
  for (const { id, position } of receipts) assert.equal(seen[position - 1].id, id);
  const data = Buffer.from("\0state");
  for (const { client } of daemons) {
    assert.deepEqual(await read(client, 203), seen);
    await client.putSnapshot(200, data);
  }
  await waitUntil(async () => (await peer.snapshot(200)) !== undefined);
  const snapshot = (await peer.snapshot(200))!;
  assert.deepEqual([snapshot.position, snapshot.data], [200, data]);
});

test("a restart resumes after its snapshot", async (t) => {
  const [world, dataDir] = [await newWorld(), newFolder()];
  let peer = await enter(t, world, dataDir);
  const [first] = await Promise.all([peer.publish("first", "key"), peer.publish("second")]);
  await peer.putSnapshot(1, Buffer.from("state"));
  const endless = read(peer, Infinity, 2);
  await peer.stop();
  assert.deepEqual(await endless, []);
  await assert.rejects(peer.publish("never"), { name: "Stopped" });

  peer = await enter(t, world, dataDir);
  const { position, place, data } = (await peer.snapshot())!;
  assert.deepEqual([position, place, `${data}`], [1, first.place, "state"]);
  assert.equal(`${(await read(peer, 1, 1))[0].payload}`, "second");
  assert.deepEqual(await peer.lookUp("key"), { fate: "delivered", ...first });
  assert.deepEqual(await peer.lookUp("unused"), { fate: "never" });
  assert.deepEqual(await peer.publish("first", "key"), first);
  for await (const item of peer.events(2, AbortSignal.timeout(50))) assert.fail(item.type);
});

test("a trusted folder resumes at a snapshot with its checksum", async (t) => {
  const [world, dataDir] = [await newWorld(), newFolder()];
  const first = await enter(t, world, dataDir);
  await Promise.all([first.publish("first"), first.publish("second")]);
  await first.putSnapshot(1, Buffer.from("state"));
  await first.stop();

  const peer = await Peer.start({ world, dataDir, listen: "127.0.0.1:0", trustFolder: true });
  t.after(() => peer.stop());
  const snapshot = await peer.snapshot();
  await assert.rejects(read(peer, 1, 1), { code: "checksum_needed" });
  for (const place of [snapshot, snapshot!.place, { position: 1, checksum: snapshot!.checksum }]) {
    const { value } = await peer.events(place)[Symbol.asyncIterator]().next();
    assert.equal((value as Event).place, (await peer.status()).place);
  }
});

test("mistakes are explained", async (t) => {
  const [world, dataDir] = [await newWorld(), newFolder()];
  const peer = await enter(t, world, dataDir);
  await assert.rejects(enter(t, world, dataDir), /another peer is using/);
  await assert.rejects(enter(t, world, newFolder(), "nobody"), /`join`/);
  await assert.rejects(peer.publish(new Uint8Array(20_000)), { code: "too_large" });
  const { contact } = await peer.status();
  const lost = enter(t, await newWorld(), newFolder(), contact);
  await assert.rejects(lost, { name: "Stopped", message: /another world/ });
});

test("the README's example runs in a project that installs the package", () => {
  assert.match(
    readmeExample(newFolder(), 1)(),
    /^Ann sees that (Ann|Bob) won\nBob sees that \1 won\n$/,
  );
});

test("the owner goes on without the missing, embedded or through a daemon", async (t) => {
  const daemons = await threePeers(t);
  const world = join(dirname(daemons[0].data), "world.toml");
  const recover = async (at: Peer | Client, missing: number) => {
    await waitUntil(async () => (await at.status()).state === "holding");
    const roll = await at.callRoll();
    assert.equal(roll.missing.length, missing);
    assert.match(roll.summary, /could be lost/);
    await at.recover(roll, `${world}.owner-key`);
  };
  await Promise.all(daemons.slice(1).map((daemon) => daemon.kill()));
  await recover(daemons[0].client, 2);
  const folder = newFolder();
  const peer = await enter(t, world, folder, daemons[0].contact);
  await daemons[0].kill();
  await recover(peer, 1);
  await peer.live();
  assert.equal((await peer.publish("alone")).position, 1);

  // The owner goes back to the daemon's history, which gives that event up.
  const read = (await peer.events().next()).value as Event;
  await peer.stop();
  await daemons[0].start();
  await recover(daemons[0].client, 1);
  const isTold = (error: unknown) => error instanceof GivenUp && error.stands === 0;
  const again = await Peer.start({ world, dataDir: folder, join: [daemons[0].contact] });
  await assert.rejects(again.events(read).next(), isTold);
  await again.stop();
  assert.equal(await repair(folder), 0);
  await assert.rejects(daemons[0].client.events(read).next(), isTold);
});

test("a world names its rules, and says who is here", async (t) => {
  const world = join(newFolder(), "world.toml");
  await createWorld(world, { roundMs: 25, rules: "chess 2", presence: true });
  const old = Peer.start({ world, dataDir: newFolder(), found: true, rules: "chess 1" });
  await assert.rejects(old, { code: "other_rules" });
  const ann = await enter(t, world, newFolder());
  const bob = await enter(t, world, newFolder(), (await ann.status()).contact);
  assert.deepEqual(await bob.players(), { position: 2, ids: [ann.id, bob.id].sort() });
  await bob.leave();
  const told = [];
  for await (const item of ann.events(1)) {
    if (item.type === "presence" && told.push(`${item.peer} ${item.joined}`) === 2) break;
  }
  assert.deepEqual(told, [`${bob.id} true`, `${bob.id} false`]);
});

async function crashInAShowdown(t: TestContext, hasSeenItsOwn: boolean) {
  const [, daemon] = await threePeers(t);
  const peer = await enter(t, join(dirname(daemon.data), "world.toml"), newFolder(), daemon.contact);
  const now = (await peer.status()).time_ms;
  const terms = { name: "lot", after: 0, commitByMs: now + 4000, revealByMs: now + 20_000 };
  const results = [peer.commitReveal(terms, "70"), daemon.client.commitReveal(terms, "")];
  await read(peer, 2);
  if (hasSeenItsOwn) await read(daemon.client, 2);
  await daemon.kill();
  await daemon.start();

  for (const reader of [peer, daemon.client]) {
    const [stream, story] = [reader.events(), [] as unknown[]];
    [terms.revealByMs, terms.commitByMs, terms.commitByMs].forEach(stream.wakeAt);
    let first: Event | undefined;
    for await (const item of stream) {
      if (!hasSeenItsOwn && item.type === "event" && item.broadcaster !== peer.id) {
        // A daemon that died before it saw its commitment makes another, with a new nonce, which may come too late.
        first ??= item;
        if (item.payload.length === first.payload.length && !item.payload.equals(first.payload)) continue;
      }
      if (item.type !== "gap" && story.push(item.type === "time" ? item.time_ms : item.type) === 6) break;
    }
    assert.deepEqual(story, ["event", "event", terms.commitByMs, "event", "event", terms.revealByMs]);
  }
  const [ours, theirs] = await Promise.all(results);
  assert.deepEqual(ours, theirs);
  assert.deepEqual([ours.values.size, `${ours.values.get(peer.id)}`], [2, "70"]);
  assert.equal(ours.roll(256), ours.seed![31] + 1);
  assert.deepEqual(await daemon.client.players(), await peer.players());
}

test("a showdown and its wake-ups outlast a daemon's crash", (t) => crashInAShowdown(t, false));

test("a daemon that has seen its commitment makes no other after a crash", (t) => crashInAShowdown(t, true));

test("a game whose state differs is told in its stream", async (t) => {
  const [wrong, ...others] = (await threePeers(t)).map((daemon) => daemon.client);
  await wrong.publish("move");
  await wrong.putSnapshot(1, Buffer.from("wrong"));
  for (const client of others) {
    await read(client, 1);
    await client.putSnapshot(1, Buffer.from("true"));
  }
  for await (const item of wrong.events(1)) if (item.type === "desync") break;
  await waitUntil(async () => `${(await wrong.snapshot(1))?.data}` === "true");
});

test("a restarted peer that cannot publish refuses a new event", async (t) => {
  const [world, dataDir] = [await newWorld(), newFolder()];
  const before = await enter(t, world, dataDir);
  await (await enter(t, world, newFolder(), (await before.status()).contact)).stop();
  await before.stop();
  assert.equal((await before.status()).state, "stopped");
  const peer = await Peer.start({ world, dataDir, listen: "127.0.0.1:0" });
  t.after(() => peer.stop());
  await assert.rejects(peer.publish("new"), { name: "Refused" });
  await assert.rejects(peer.publish("perhaps a retry", "old"), { name: "Unknown" });
  // It cannot hand over its seat, which is no error at the end of a block.
  await peer[Symbol.asyncDispose]();
});

/** A running peer that has an event which the owner's later recovery gave up. */
async function overruled(t: TestContext): Promise<Peer> {
  const [world, annDir, bobDir] = [await newWorld(moduleOf(Bank)), newFolder(), newFolder()];
  async function restart(dataDir: string, ...contacts: string[]): Promise<Peer> {
    const peer = await Peer.start({ world, dataDir, listen: "127.0.0.1:0", join: contacts });
    t.after(() => peer.stop());
    return peer;
  }
  async function goOnAlone(peer: Peer): Promise<void> {
    await waitUntil(async () => (await peer.status()).state === "holding");
    await peer.recover(await peer.callRoll(), `${world}.owner-key`);
    await peer.live();
    await peer.publish(peer.id);
  }
  let ann = await enter(t, world, annDir);
  let bob = await enter(t, world, bobDir, (await ann.status()).contact);
  await ann.stop();
  await goOnAlone(bob);
  await bob.stop();
  await goOnAlone((ann = await restart(annDir)));
  bob = await restart(bobDir, (await ann.status()).contact);
  await waitUntil(async () => (await bob.status()).state === "diverged");
  return bob;
}

test("a peer that its session repairs has not stopped", async (t) => {
  const bob = await overruled(t);
  let why: string | undefined;
  const stopped = bob.stopped.then((it) => (why = it));
  const game = new Session(bob);
  await game.until(() => game.isReady);
  assert.equal(why, undefined);
  await bob.stop();
  await stopped;
});

for (const how of ["stop", Symbol.asyncDispose] as const) {
  test(`a peer stays stopped after ${String(how)} during its session's repair`, async (t) => {
    const bob = await overruled(t);
    const game = new Session(bob);
    await new Promise((resolve) => game.on("news", (it) => it.type === "waiting" && it.cause === "recovery" && resolve(bob[how]())));
    await bob.stopped;
    await assert.rejects(game.until(() => game.isReady), { name: "Stopped" });
    assert.equal((await bob.status()).state, "stopped");
  });
}
