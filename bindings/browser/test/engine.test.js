// A page runs the world's module just as a member does.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import { chatHost, play } from "./chat.js";
import { ask, endAll, moduleOf, openBrowser, until } from "./harness.js";

/** What the daemon's own copy of the game has. */
const stateAt = (host) => ask(host, "state");

async function assertSameAs(host, page) {
  const seen = () => page.evaluate(() => ({ position: game.position, hash: game.hash, value: JSON.parse(JSON.stringify(game.state)) }));
  await until(async () => (await stateAt(host)).position === (await seen()).position);
  const { position, hash, value } = await stateAt(host);
  assert.deepEqual(await seen(), { position, hash, value });
}

describe("a page's engine", { concurrency: true, timeout: 400_000 }, () => {
  let chromium;
  before(async () => (chromium = await openBrowser()));
  after(endAll);

  it("hostile moves end as at a member, and a patch needs no new page", async () => {
    const [host, page] = [await chatHost(), await chromium.tab()];
    await play(page, host.printed.link);
    const moves = {
      "const down = () => down() + 1; try { down(); } catch { 0 }": /nest too deeply at chat.js:12/,
      "JSON.parse('['.repeat(1e4))": /nest too deeply/,
      "new Uint8Array(2e9).length": /memory/,
      "new BigUint64Array(Float64Array.of(0 / this.said.length, Math.sqrt(-1)).buffer).join()": /^null$/,
      "[Math.sin(1e22), 7 ** 0.3, 'é'.normalize('NFD').length, [3, 1, 2].sort()]": /^null$/,
      "Array.prototype.added = ([].added ?? 0) + 1": /^null$/,
      "[].added ?? 'none'": /^null$/,
      "for (;;);": /steps at chat.js:12/,
    };
    for (const [code, reason] of Object.entries(moves)) {
      assert.match(String((await page.evaluate((code) => game.moves.run(code), code)).reason), reason);
    }
    await assertSameAs(host, page);

    await host.run("game", "activate", moduleOf("chat2"));
    await page.evaluate(() => game.until(() => game.version === 2));
    await until(() => page.evaluate(() => game.moves.shout("hello").then((it) => it.ok)));
    assert.deepEqual(await page.evaluate(() => [game.state.shouts, ...game.state.said.slice(-2)]), [1, "none", "HELLO"]);
    await assertSameAs(host, page);
  });

  it("its own failure stops the game, and is no move's outcome", async () => {
    const [host, page] = [await chatHost(), await chromium.tab()];
    const said = [];
    for (const fault of ["stack", "memory", "own trap"]) {
      await page.evaluate((fault) => {
        const { Instance } = WebAssembly;
        const overflow = () => overflow() + 1;
        WebAssembly.Instance = function (module, { host }) {
          if (fault === "memory" && globalThis.isFailing) throw new RangeError("out of memory");
          return new Instance(module, { host: { call: (...it) => (fault === "stack" && globalThis.isFailing ? overflow() : host.call(...it)) } });
        };
        // As if the package's own WebAssembly trapped while it answers a call of the rules.
        const { subarray } = Uint8Array.prototype;
        Uint8Array.prototype.subarray = function (...range) {
          if (fault === "own trap" && globalThis.isFailing) throw new WebAssembly.RuntimeError("unreachable");
          return subarray.apply(this, range);
        };
      }, fault);
      if (fault !== "memory") said.push(fault);
      const why = await page.evaluate(async ([link, fault]) => {
        const game = new m.Session(await m.Client.join(link, { timeoutMs: 60_000 }));
        const stop = new Promise((resolve) => game.on("error", resolve).on("news", (it) => /machine/.test(it.value) && resolve(it.value)));
        if (fault !== "memory") await game.until(() => game.isReady);
        globalThis.isFailing = true;
        return String(await (fault === "memory" ? stop : Promise.race([stop, game.moves.say(fault).then(() => "settled", String)])));
      }, [host.printed.link, fault]);
      assert.match(why, fault === "own trap" ? /the client has failed/ : /this machine cannot run the game's rules: RangeError/);
      assert.deepEqual(await play(await chromium.load(page), host.printed.link), said);
      await assertSameAs(host, page);
      await chromium.load(page);
    }
  });
});
