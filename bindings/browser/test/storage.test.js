// A page's key and moves, through crashes, full disks, other tabs and upgrades.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, it } from "node:test";

import { chatHost, play } from "./chat.js";
import { endAll, newFolder, openBrowser, until } from "./harness.js";

/** Outboxes that release 01a52e50 stored, with the move "one", and with "one", "two" and "three". */
const OLD = JSON.parse(readFileSync(new URL("outboxes-01a52e50.json", import.meta.url)));
const keyOf = (byte) => btoa(String.fromCharCode(byte).repeat(32));
const keyAt = (page) => page.evaluate(async () => btoa(String.fromCharCode(...(await m.playerKey()))));

/** Calls `work` in the page with the database's store, and returns the result of its request. */
const inDatabase = (page, work, value) =>
  page.evaluate(async ([work, value]) => {
    const opening = indexedDB.open("murmuration");
    opening.onupgradeneeded = () => opening.result.createObjectStore("murmuration");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const transaction = opening.result.transaction("murmuration", "readwrite");
    const request = eval(work)(transaction.objectStore("murmuration"), value);
    await new Promise((resolve) => (transaction.oncomplete = resolve));
    opening.result.close();
    return request?.result;
  }, [String(work), value]);

/** Waits for the writes to IndexedDB that have begun, and holds up later ones while `isStalled`. */
const stallDatabase = (page) =>
  page.evaluate(async () => {
    const { target } = await new Promise((resolve) => (indexedDB.open("murmuration").onsuccess = resolve));
    const store = target.result.transaction("murmuration", "readwrite").objectStore("murmuration");
    globalThis.isStalled = true;
    await new Promise(function read(resolve) {
      store.get("key").onsuccess = () => (resolve(), isStalled && read(resolve));
    });
  });

/** Makes a move that cannot be sent, and waits until it is predicted. */
const sayOffline = (page, text) =>
  page.evaluate((text) => {
    WebSocket.prototype.send = () => {};
    WritableStreamDefaultWriter.prototype.write = async () => {};
    game.moves.say(text);
    return game.until(() => game.predicted.said.includes(text));
  }, text);

describe("a page's storage", { concurrency: 3, timeout: 400_000 }, () => {
  let chromium;
  before(async () => (chromium = await openBrowser()));
  after(endAll);

  it("a new key outlasts a crash of the browser", async () => {
    const folder = newFolder();
    const first = await chromium.lasting(folder);
    const player = await first.page.evaluate(() => m.playerId());
    await first.kill();
    assert.equal(await (await chromium.lasting(folder)).page.evaluate(() => m.playerId()), player);
  });

  it("a page asks its browser to keep the key, and warns if that refuses", async () => {
    for (const isKept of [true, false]) {
      const said = await (await chromium.tab()).evaluate(async (isKept) => {
        const said = [];
        navigator.storage.persist = async () => (said.push("asked"), isKept);
        console.warn = (text) => said.push(text.includes("playerKey()"));
        await m.playerKey();
        await m.playerKey();
        return said;
      }, isKept);
      assert.deepEqual(said, isKept ? ["asked"] : ["asked", true]);
    }
  });

  it("an earlier release's player stays, and its other key is kept", async () => {
    for (const [local, copy] of [[1, 0], [0, 1], [1, 1], [1, 2]]) {
      const page = await chromium.tab();
      if (local) await page.evaluate((it) => localStorage.setItem("murmuration:key", it), keyOf(local));
      if (copy) await inDatabase(page, (store, it) => void store.put(it, "key"), keyOf(copy));
      assert.deepEqual([await keyAt(page), await keyAt(page)], [keyOf(1), keyOf(1)]);
      assert.equal(await page.evaluate(() => localStorage.length), 0);
      assert.equal(await inDatabase(page, (store) => store.get("replaced key")), copy === 2 ? keyOf(2) : undefined);
    }
  });

  it("a page is still its new player after a crash has undone the deletion of the old one", async () => {
    const page = await chromium.tab();
    const restore = () => page.evaluate((it) => localStorage.setItem("murmuration:key", it), keyOf(1));
    await restore();
    assert.equal(await keyAt(page), keyOf(1));
    // An open page must not block the way to a new player.
    await page.evaluate(() => new Promise((it) => (indexedDB.deleteDatabase("murmuration").onsuccess = () => it())));
    const player = await keyAt(page);
    assert.notEqual(player, keyOf(1));
    await restore();
    assert.equal(await keyAt(page), player);
  });

  it("an earlier release's outbox is taken over once, from whichever of its two places is later", async () => {
    const cases = [[[6, OLD.three], [5, OLD.one]], [[5, OLD.one], [6, OLD.three]], [[0, OLD.three]], [undefined, [6, OLD.three]]];
    for (const [local, copy] of cases) {
      const [{ printed }, page] = [await chatHost(), await chromium.tab()];
      await play(page, printed.link);
      const [[name]] = (await inDatabase(page, (store) => store.getAllKeys())).filter(Array.isArray);
      await inDatabase(await chromium.load(page), (store) => void store.delete(IDBKeyRange.lowerBound([])));
      if (copy) await inDatabase(page, (store, it) => void store.put(...it), [copy, name]);
      for (const reported of [["one", "two", "three"], []]) {
        // The second time, a crash has brought this back.
        await page.evaluate(([name, [stamp, text]]) => {
          if (stamp) localStorage.setItem(`murmuration:stamp:${name}`, stamp);
          if (text) localStorage.setItem(`murmuration:${name}`, text);
        }, [name, local ?? []]);
        assert.deepEqual(await play(await chromium.load(page), printed.link), ["one", "two", "three"]);
        assert.deepEqual(await page.evaluate(() => settled), reported);
        assert.deepEqual(await page.evaluate(() => Object.keys(localStorage).filter((it) => it.includes("outbox"))), []);
        await until(async () => (await inDatabase(page, (store) => store.getAll(IDBKeyRange.lowerBound([])))).every((it) => !atob(it).includes("three")));
      }
    }
  });

  it("an earlier release's tab that stores anew takes no move that was taken over before", async () => {
    const [{ printed }, page] = [await chatHost(), await chromium.tab()];
    await play(page, printed.link);
    const [[name]] = (await inDatabase(page, (store) => store.getAllKeys())).filter(Array.isArray);
    await inDatabase(await chromium.load(page), (store) => void store.delete(IDBKeyRange.lowerBound([])));
    for (const copy of [[5, OLD.three], [6, OLD.one]]) {
      await inDatabase(page, (store, it) => void store.put(...it), [copy, name]);
      // A client with no session takes the outbox over, and makes none of its moves.
      await page.evaluate(async (link) => void (await m.Client.join(link)).close(), printed.link);
    }
    assert.deepEqual(await play(await chromium.load(page), printed.link), ["one", "two", "three"]);
  });

  it("a site that is over its quota refuses moves, and loses none that it took", async () => {
    const [{ printed }, { page }] = [await chatHost(), await chromium.lasting(newFolder())];
    const devtools = await page.context().newCDPSession(page);
    const limit = (quotaSize) => devtools.send("Storage.overrideQuotaForOrigin", { origin: new URL(page.url()).origin, quotaSize });
    await limit(2_000_000);
    await play(page, printed.link);
    await sayOffline(page, "before");
    const taken = await page.evaluate(async () => {
      const noise = (size) => Array.from({ length: size }, () => Math.floor(Math.random() * 36).toString(36)).join("");
      const { target } = await new Promise((resolve) => (indexedDB.open("murmuration").onsuccess = resolve));
      const fill = (size) =>
        new Promise((resolve) => {
          const transaction = target.result.transaction("murmuration", "readwrite");
          transaction.objectStore("murmuration").put(noise(size), `filler ${noise(9)}`);
          [transaction.oncomplete, transaction.onabort] = [() => resolve(true), () => resolve(false)];
        });
      for (const size of [200_000, 20_000, 2000]) while (await fill(size));
      for (let refusal; ; ) {
        const text = noise(1000);
        game.moves.say(text).catch((it) => (refusal = it.code));
        while (!refusal && !game.predicted.said.includes(text)) await new Promise((resolve) => setTimeout(resolve, 5));
        if (refusal) return { refusal, said: [...game.predicted.said] };
      }
    });
    assert.deepEqual([taken.refusal, taken.said[0]], ["disk", "before"]);
    assert.deepEqual(await play(await chromium.load(page), printed.link), taken.said);
  });

  it("a storage that the page gives keeps its player and its moves, also from an earlier release", async () => {
    const [{ printed }, page] = [await chatHost(), await chromium.tab()];
    await play(page, printed.link, true);
    await page.evaluate(() => game.peer.close());
    await page.evaluate((it) => sessionStorage.setItem(Object.keys(sessionStorage).find((it) => it.includes("outbox")), it), OLD.one);
    assert.deepEqual(await play(await chromium.load(page), printed.link, true), ["one"]);
    await page.evaluate(() => void (game.moves.say("bye"), game.peer.close()));
    assert.deepEqual(await play(await chromium.load(page), printed.link, true), ["one", "bye"]);
  });

  it("a move is neither predicted nor sent until it is stored", async () => {
    const [host, page, other] = [await chatHost(), await chromium.tab(), await chromium.tab()];
    await Promise.all([page, other].map((it) => play(it, host.printed.link)));
    await stallDatabase(page);
    await page.evaluate(() => void (globalThis.outcome = game.moves.say("held")));
    for (const text of ["one", "two"]) await other.evaluate((it) => game.moves.say(it), text);
    const seen = () => game.until(() => game.state.said.includes("two")).then(() => [[...game.predicted.said], news.includes("stored")]);
    assert.deepEqual(await page.evaluate(seen), [["one", "two"], false]);
    await page.evaluate(() => ((isStalled = false), outcome));
    assert.deepEqual(await page.evaluate(seen), [["one", "two", "held"], true]);
  });

  it("a move that was predicted outlasts a crash of the browser", async () => {
    const [{ printed }, folder, said] = [await chatHost(), newFolder(), []];
    for (const text of ["one", "two", "three", "four"]) {
      const { page, kill } = await chromium.lasting(folder);
      assert.deepEqual(await play(page, printed.link), said);
      await sayOffline(page, text);
      await kill();
      said.push(text);
    }
  });

  it("a page that always has a move to store still stores its outcomes", async () => {
    const [{ printed }, page] = [await chatHost(), await chromium.tab()];
    await play(page, printed.link);
    await page.evaluate(() => {
      // Each write brings the next move, as on a disk that is slower than a frame.
      const { commit } = IDBTransaction.prototype;
      IDBTransaction.prototype.commit = function () {
        game.moves.say("more");
        commit.call(this);
      };
      return game.moves.say("first");
    });
    await until(async () => (await inDatabase(page, (store) => store.getAll(IDBKeyRange.lowerBound([])))).every((it) => !atob(it).includes("first")));
  });

  it("a reload keeps the moves that were made just before it", async () => {
    const [{ printed }, page] = [await chatHost(), await chromium.tab()];
    await play(page, printed.link);
    await page.evaluate(() => game.moves.say("sent"));
    await page.evaluate(async () => void (game.moves.say("writing"), await null, game.moves.say("queued"), game.peer.close()));
    assert.deepEqual(await play(await chromium.load(page), printed.link), ["sent", "writing", "queued"]);
    await page.evaluate(() => addEventListener("pagehide", () => game.moves.say("bye")));
    assert.deepEqual(await play(await chromium.load(page), printed.link), ["sent", "writing", "queued", "bye"]);
  });

  it("a reload keeps a move that was made while the outbox was being folded", async () => {
    const [{ printed }, page, said] = [await chatHost(), await chromium.tab(), []];
    await play(page, printed.link);
    for (const how of ["close", "pagehide"]) {
      const [[name]] = (await inDatabase(page, (store) => store.getAllKeys())).filter(Array.isArray);
      await page.evaluate(async ([how, name]) => {
        // The next fold goes on for as long as the page does.
        const isFolding = new Promise((resolve) => {
          IDBObjectStore.prototype.getAll = function spin() {
            this.get("key").onsuccess = () => (resolve(), spin.call(this));
            return {};
          };
        });
        // As if another tab had written.
        new BroadcastChannel(`murmuration:${name}`).postMessage(null);
        await isFolding;
        if (how === "close") game.moves.say(how), game.peer.close();
        else addEventListener("pagehide", () => game.moves.say(how));
      }, [how, name]);
      said.push(how);
      assert.deepEqual(await play(await chromium.load(page), printed.link), said);
    }
  });

  it("a reload keeps the moves whose write was waiting for another tab", async () => {
    const [{ printed }, context] = [await chatHost(), await chromium.browser.newContext()];
    const [page, other] = await Promise.all([1, 2].map(async () => chromium.load(await context.newPage())));
    await play(page, printed.link);
    await stallDatabase(other);
    for (const text of ["one", "two"]) await page.evaluate((it) => void game.moves.say(it), text);
    await chromium.load(page);
    await other.evaluate(() => void (isStalled = false));
    for (const _ of [1, 2]) assert.deepEqual(await play(await chromium.load(page), printed.link), ["one", "two"]);
    assert.deepEqual(await page.evaluate(() => Object.keys(localStorage).filter((it) => it.includes("spare"))), []);
  });

  it("a page that ends with no warning keeps the moves that were waiting for an earlier write", async () => {
    const [{ printed }, context] = [await chatHost(), await chromium.browser.newContext()];
    const [page, other] = await Promise.all([1, 2].map(async () => chromium.load(await context.newPage())));
    await page.evaluate(() => addEventListener("pagehide", (it) => it.stopImmediatePropagation()));
    await play(page, printed.link);
    await stallDatabase(other);
    for (const text of ["one", "two"]) await page.evaluate((it) => void game.moves.say(it), text);
    await chromium.load(page);
    await other.evaluate(() => void (isStalled = false));
    assert.deepEqual(await play(page, printed.link), ["one", "two"]);
  });

  it("a move that cannot be stored is refused and never made, and the game goes on", async () => {
    const [{ printed }, page] = [await chatHost(), await chromium.tab()];
    await play(page, printed.link);
    const outcomes = await page.evaluate(async () => {
      const [{ commit }, say] = [IDBTransaction.prototype, (text) => game.moves.say(text).then((it) => it.ok, (it) => it.code)];
      const first = say("before");
      await game.until(() => game.predicted.said.length > 0);
      IDBTransaction.prototype.commit = IDBTransaction.prototype.abort;
      const refused = await Promise.all([say("no room"), say("nor for this")]);
      IDBTransaction.prototype.commit = commit;
      return [await first, ...refused, await say("after"), news.includes("unsaved"), game.unsettled];
    });
    assert.deepEqual(outcomes, [true, "disk", "disk", true, true, 0]);
    assert.deepEqual(await play(await chromium.load(page), printed.link), ["before", "after"]);
  });

  it("the move of a tab that has closed is made by the player's other tabs, however busy they were", async () => {
    const [{ printed }, context] = [await chatHost(), await chromium.browser.newContext()];
    // As on http://.
    await context.addInitScript(() => delete Navigator.prototype.locks);
    const [closing, ...busy] = await Promise.all([1, 2, 3].map(async () => chromium.load(await context.newPage())));
    for (const page of [closing, ...busy]) await play(page, printed.link);
    const moveLate = (text) => {
      for (const end = performance.now() + 500; performance.now() < end; );
      return game.moves.say(text);
    };
    const moves = Promise.all(busy.map((it, index) => it.evaluate(moveLate, `busy ${index}`)));
    await sayOffline(closing, "closed");
    await closing.close();
    await moves;
    for (const page of busy) {
      const said = await page.evaluate(() => game.until(() => game.state.said.length >= 3 && game.unsettled === 0).then(() => [...game.state.said]));
      assert.deepEqual(said.sort(), ["busy 0", "busy 1", "closed"]);
    }
  });
});
