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
