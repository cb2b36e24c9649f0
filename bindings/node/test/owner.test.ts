/** Certificates, bans and changes of the settings. */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { certify, createWorld, Peer, peerId } from "../src/index.js";

test("an owner closes an open world and bans a player", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "murmuration-owner-"));
  process.once("exit", () => rmSync(folder, { recursive: true }));
  const [world, key] = [join(folder, "world"), join(folder, "world.owner-key")];
  await createWorld(world, { roundMs: 25 });

  async function start(account: string, ...contacts: string[]): Promise<Peer> {
    const dataDir = join(folder, account);
    const certificate = await certify(world, key, await peerId(dataDir), { account });
    const found = contacts.length === 0;
    const peer = await Peer.start({ world, dataDir, found, join: contacts, listen: "127.0.0.1:0", certificate });
    t.after(() => peer.stop());
    for await (const { cause } of peer.states()) if (cause === "publishing") break;
    return peer;
  }

  const ann = await start("ann");
  const changed = await ann.changeSettings(key, { certified: true, capacityBytesPerS: 2_000_000 });
  assert.deepEqual([changed.revision, changed.capacityBytesPerS, changed], [1, 2_000_000, await ann.settings()]);
  await assert.rejects(ann.changeSettings(key, { certified: false }), { code: "bad_request" });
  const bob = await start("bob", (await ann.status()).contact);
  await ann.ban(bob.id, key);
  assert.match(await bob.stopped, /banned/);
});

test("a peer serves the API until it stops, and its owner names the voters", async (t) => {
  const dataDir = mkdtempSync(join(tmpdir(), "murmuration-owner-"));
  process.once("exit", () => rmSync(dataDir, { recursive: true }));
  const peer = await Peer.start({ dataDir, host: { roundMs: 25 }, listen: "127.0.0.1:0" });
  t.after(() => peer.stop());
  await assert.rejects(peer.serveApi("nowhere"), { code: "bad_request" });
  const page = new URL(await peer.serveApi());
  const headers = { authorization: `Bearer ${page.hash.replace("#token=", "")}` };
  assert.deepEqual([page.hostname, (await fetch(`${page.origin}/metrics`)).status], ["127.0.0.1", 401]);
  await peer.live();
  await peer.nameVoters([peer.id], join(dataDir, "world.toml.owner-key"));
  const { members }: any = await (await fetch(`${page.origin}/v1/members`, { headers })).json();
  assert.deepEqual([members[0].id, members[0].named], [peer.id, true]);
  await peer.stop();
  await assert.rejects(fetch(`${page.origin}/v1/members`, { headers }).then((it) => assert(it.ok)));
});
