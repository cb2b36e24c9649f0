// A page that played native rules under release 01a52e50 goes on under a module. `crates/game/tests/stored` has the story.

import assert from "node:assert/strict";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { fileURLToPath } from "node:url";

import { buildGame } from "../../node/dist/src/index.js";
import { daemonIn, endAll, newFolder, openBrowser } from "./harness.js";

const STORED = fileURLToPath(new URL("../../../crates/game/tests/stored", import.meta.url));

describe("a stored page", { concurrency: true, timeout: 400_000 }, () => {
  let chromium;
  before(async () => (chromium = await openBrowser()));
  after(endAll);

  // The host's own outbox has a move too, but the daemon opens only that of the first topic.
  for (const [name, topics, counted] of [["page", [], 3], ["topics", ["north", "south"], 1]]) {
    it(`keeps its plot, and its unsent move has one turn: ${name}`, async () => {
      const folder = newFolder();
      const path = (name) => join(folder, name);
      cpSync(join(STORED, name), folder, { recursive: true });
      writeFileSync(path("market.js"), readFileSync(join(STORED, "market.js"), "utf8").replace("[/* topics */]", JSON.stringify(topics)));
      const host = await daemonIn(path("peer"), "run", "--world", path("world"), "--trust-folder", "--gateway");
      await host.run("game", "activate", buildGame(path("market.js")));
      const [link, page] = [await host.run("status", "--link"), await chromium.tab()];
      await page.evaluate((it) => void Object.assign(localStorage, it), JSON.parse(readFileSync(path("localStorage.json"), "utf8")));
      const visit = async ([link, topics, counted]) => {
        const game = new m.Session(await m.Client.join(link, { timeoutMs: 60_000, ...(topics.length > 0 && { topics: [topics[1]] }) }));
        await game.until(() => game.isReady && game.unsettled === 0 && game.state.counted >= counted && game.state.expired.length > 0);
        return [game.state.land[77] === game.account, (await game.moves.claim(77)).reason, game.state.counted];
      };
      for (const _ of [1, 2]) assert.deepEqual(await (await chromium.load(page)).evaluate(visit, [link, topics, counted]), [true, "taken", counted]);
    });
  }
});
