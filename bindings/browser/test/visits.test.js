// What a page keeps between visits, and how it gets back in.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync } from "node:fs";
import { after, before, describe, it } from "node:test";

import { daemon, daemonIn, endAll, newFolder, openBrowser, until } from "./harness.js";

const play = (page, link) =>
  page.evaluate(async (link) => {
    class Chat extends m.Game {
      static moves = { say: ["string"] };
      said = [];
      say(ctx, text) {
        this.said.push(text);
      }
    }
    [globalThis.game, globalThis.news] = [new m.Session(await m.Client.join(link, { timeoutMs: 60_000 }), Chat), []];
    await game.on("news", (it) => news.push(it.cause ?? it.type)).until(() => game.isReady && game.unsettled === 0);
    return [...game.state.said];
  }, link);

/** Waits for the writes to IndexedDB that have begun, and holds up all later ones. */
const stallDatabase = (page) =>
  page.evaluate(async () => {
    const { target } = await new Promise((resolve) => (indexedDB.open("murmuration").onsuccess = resolve));
    const store = target.result.transaction("murmuration", "readwrite").objectStore("murmuration");
    await new Promise(function read(resolve) {
      store.get("key").onsuccess = () => (resolve(), read(resolve));
    });
  });

const stop = ({ child }, signal) => (child.kill(signal), once(child, "exit"));

describe("between visits", { concurrency: 3, timeout: 400_000 }, () => {
  let chromium;
  before(async () => (chromium = await openBrowser()));
  after(endAll);

  it("a new key outlasts a crash of the browser, and one in localStorage comes first", async () => {
    const folder = newFolder();
    const first = await chromium.lasting(folder);
    const player = await first.page.evaluate(() => m.playerId());
    await first.kill();
    const { page } = await chromium.lasting(folder);
    assert.equal(await page.evaluate(() => m.playerId()), player);

    await page.evaluate(() => localStorage.setItem("murmuration:key", btoa("\x07".repeat(32))));
    assert.equal(await page.evaluate(() => m.playerId()), await page.evaluate(() => m.playerId({ key: new Uint8Array(32).fill(7) })));
  });

  /** Makes a new player, and then puts back what localStorage had before. Returns both players. */
  const undoDeletion = async (page) => {
    const old = await page.evaluate(() => m.playerId());
    const onDisk = await page.evaluate(() => ({ ...localStorage }));
    await page.evaluate(() => (localStorage.clear(), new Promise((it) => (indexedDB.deleteDatabase("murmuration").onsuccess = () => it()))));
    const player = await page.evaluate(() => m.playerId());
    assert.notEqual(player, old);
    await page.evaluate((it) => (localStorage.clear(), void Object.assign(localStorage, it)), onDisk);
    return [old, player];
  };

  it("a restored localStorage brings its player back, and the key that it replaces is kept", async () => {
    const { page } = await chromium.lasting(newFolder());
    const [old, player] = await undoDeletion(page);
    for (const _ of [1, 2]) assert.equal(await page.evaluate(() => m.playerId()), old);
    const replaced = await page.evaluate(async () => {
      const { target } = await new Promise((it) => (indexedDB.open("murmuration").onsuccess = it));
      const found = await new Promise((it) => (target.result.transaction("murmuration").objectStore("murmuration").get("replaced key").onsuccess = it));
      return m.playerId({ key: Uint8Array.from(atob(found.target.result), (it) => it.charCodeAt(0)) });
    });
    assert.equal(replaced, player);
  });

  it("known_issue: a page is still its new player after a crash has undone the deletion of the old one", async () => {
    const { page } = await chromium.lasting(newFolder());
    const [, player] = await undoDeletion(page);
    const now = await page.evaluate(() => m.playerId());
    assert.throws(() => assert.equal(now, player), assert.AssertionError);
  });

  it("a tab takes in the moves that its own write has replaced unseen", async () => {
    const [{ printed }, page] = [await daemon("host"), await chromium.tab()];
    await play(page, printed.link);
    // A busy tab's view of the storage is stale. It hears of the other's write only after its own.
    const unseen = await page.evaluate(() => {
      const key = Object.keys(localStorage).find((it) => it.startsWith("murmuration:outbox:"));
      const before = key && localStorage.getItem(key);
      game.moves.say("first");
      game.peer.close();
      const written = Object.keys(localStorage).find((it) => it.startsWith("murmuration:outbox:"));
      const newValue = localStorage.getItem(written);
      localStorage.setItem(written, before ?? "");
      return { key: written, newValue };
    });
    assert.deepEqual(await play(await chromium.load(page), printed.link), []);
    const hear = (...writes) =>
      page.evaluate(async (writes) => {
        for (const it of writes) dispatchEvent(new StorageEvent("storage", { newValue: localStorage.getItem(it.key), ...it, storageArea: localStorage }));
        await new Promise((resolve) => setTimeout(resolve, 1000));
        await game.until(() => game.unsettled === 0);
      }, writes);
    // One that a later write has followed is only old.
    await hear(unseen, { key: unseen.key });
    await page.evaluate(() => game.moves.say("zeroth"));
    await hear(unseen);
    await page.evaluate(() => game.moves.say("second"));
    assert.deepEqual(await page.evaluate(() => [...game.state.said]), ["zeroth", "first", "second"]);
  });

  it("a move is stored within its call, or else refused, and a full storage ends nothing", async () => {
    const [{ printed }, page] = [await daemon("host"), await chromium.tab()];
    await play(page, printed.link);
    await page.evaluate(() => void (game.moves.say("bye"), game.peer.close()));
    assert.deepEqual(await play(await chromium.load(page), printed.link), ["bye"]);

    const [made, code] = await page.evaluate(() => {
      let [size, made] = [0, 0];
      for (let step = 1 << 23; step > 0; step >>= 1) {
        try {
          localStorage.setItem("art", "x".repeat(size + step));
          size += step;
        } catch {}
      }
      localStorage.setItem("art", "x".repeat(size - 1000));
      try {
        for (; made < 1000; made++) game.moves.say(String(made));
      } catch (error) {
        return [made, error.code];
      }
      return [made];
    });
    assert.deepEqual([made > 0, code], [true, "disk"]);
    assert.deepEqual(await play(await chromium.load(page), printed.link), ["bye", ...Array.from({ length: made }, (_, it) => String(it))]);
  });

  // The browser may happen to write its storage just in time.
  const crashThrice = async ({ beforeMove, afterMove }) => {
    const { printed } = await daemon("host");
    const said = [];
    for (const text of ["one", "two", "three"]) {
      const folder = newFolder();
      const first = await chromium.lasting(folder);
      await play(first.page, printed.link);
      await beforeMove?.(first.page);
      await first.page.evaluate((text) => void (game.moves.say(text), game.peer.close()), text);
      await afterMove?.(first.page);
      await first.kill();
      said.push(text);
      const found = await play((await chromium.lasting(folder)).page, printed.link);
      assert.ok(found.includes(text), "the move is lost");
      assert.deepEqual(found, said);
    }
  };

  it("a move that was not sent outlasts a crash of the browser, one write to the disk later", () => crashThrice({ afterMove: stallDatabase }));

  it("known_issue: a move that was not sent outlasts a crash of the browser before the disk has answered", () =>
    assert.rejects(crashThrice({ beforeMove: stallDatabase }), /the move is lost/));

  it("a reload keeps a move that the outbox's copy lacks", async () => {
    const [{ printed }, page] = [await daemon("host"), await chromium.tab()];
    await play(page, printed.link);
    await page.evaluate(() => game.moves.say("copied"));
    await stallDatabase(page);
    await page.evaluate(() => game.moves.say("queued"));
    await page.evaluate(() => void (game.moves.say("not copied"), game.peer.close()));
    assert.deepEqual(await play(await chromium.load(page), printed.link), ["copied", "queued", "not copied"]);
    // An open page must not block the way to a new player.
    await page.evaluate(() => new Promise((resolve) => (indexedDB.deleteDatabase("murmuration").onsuccess = () => resolve())));
  });

  it("a game goes back when its host does, and plays on", async () => {
    const [first, backup, page] = [await daemon("host"), newFolder(), await chromium.tab()];
    await play(page, first.printed.link);
    await page.evaluate(() => game.moves.say("kept"));
    await stop(first, "SIGTERM");
    cpSync(first.data, backup, { recursive: true });
    const second = await daemonIn(first.data, "host");
    await page.evaluate(() => game.moves.say("lost"));
    await stop(second, "SIGKILL");
    await daemonIn(backup, "host", "--trust-folder");
    await until(() => page.evaluate(() => news.includes("recovery") && game.isReady));
    assert.deepEqual(await page.evaluate(() => game.moves.say("new").then(() => [...game.state.said])), ["kept", "new"]);
  });

  it("a retry is never refused, and is signed from the round of its key's first use at any visit", async () => {
    const [{ printed }, page] = [await daemon("host"), await chromium.tab()];
    const visit = async (link) => {
      const client = await m.Client.join(link, { topics: ["ore"], start: "recent", transports: "websocket", timeoutMs: 60_000 });
      const [{ send }, pay] = [WebSocket.prototype, () => client.publish("a payment".padEnd(100), { topic: "ore", key: "pay" }).catch((it) => it.name)];
      const sent = await new Promise((resolve) => {
        WebSocket.prototype.send = function (bytes) {
          if (new TextDecoder().decode(bytes).includes("a payment")) resolve(bytes);
          send.call(this, bytes);
        };
        pay();
      });
      await client.publish("a later event", { topic: "ore" });
      client.close();
      // The varint after the frame's header, the signer, the history, the key and the forerunner.
      const [low, high] = sent.subarray(7 + 33 + 1 + 9 + 1);
      return { from: low < 128 ? low : low - 128 + 128 * high, retry: await pay() };
    };
    const first = await page.evaluate(visit, printed.link);
    const second = await (await chromium.load(page)).evaluate(visit, printed.link);
    assert.ok(0 < second.from && second.from <= first.from, JSON.stringify([first, second]));
    assert.equal(first.retry, "Unknown");
  });

  it("a page joins from a sandboxed frame with a storage of its own, whatever objects inherit", async () => {
    const [{ printed }, page] = [await daemon("host"), await chromium.tab()];
    await page.setContent(`<iframe sandbox="allow-scripts" src="${page.url()}"></iframe>`);
    const outcomes = await page.frames()[1].evaluate(async (link) => {
      const [{ Client }, storage] = [await import("/index.js"), { getItem: () => null, setItem() {} }];
      const join = (options) => Client.join(link, options).then((it) => (it.close(), "joined"), (it) => it.code);
      Object.defineProperty(Object.prototype, "error", { value: 1, writable: true });
      return [await join({}), await join({ storage, timeoutMs: 60_000 })];
    }, printed.link);
    assert.deepEqual(outcomes, ["disk", "joined"]);
  });

  it("a join that gets no further ends, and closes its connections", async () => {
    const [{ printed }, page] = [await daemon("host"), await chromium.tab()];
    const sockets = [];
    page.on("websocket", (it) => sockets.push(it));
    const join = ([link, timeoutMs]) => m.Client.join(link, { start: "1@77", transports: "websocket", timeoutMs }).catch((it) => it.cause);
    assert.equal(await page.evaluate(join, [printed.link, 2000]), "no_answer");
    assert.equal(await page.evaluate(join, [printed.link, 60_000]), "unknown_history");
    await until(() => sockets.length > 0 && sockets.every((it) => it.isClosed()));
  });

  it("a page that hears no gateway dials each again within 20 s", async () => {
    const [{ printed, gateway }, page] = [await daemon("host"), await chromium.tab()];
    const mayDial = await page.evaluate(async ([link, url]) => {
      const { byWebTransport, mayDial } = await import("/webtransport.js");
      const fail = () => new Promise((resolve) => byWebTransport(url, [Array(32).fill(0)], resolve));
      for (let count = 0; count < 4; count++) await fail();
      await new Promise((resolve) => setTimeout(resolve, 1600));
      (await m.Client.join(link, { transports: "encrypted", timeoutMs: 60_000 })).close();
      await fail();
      const now = performance.now();
      performance.now = () => now + 20_001;
      return mayDial(url);
    }, [printed.link, `https://${gateway}/with-other-certificates`]);
    assert.equal(mayDial, true);
  });

  it("five dead gateways cost a page few more failed handshakes than one does", async () => {
    const dials = await (await chromium.tab()).evaluate(async () => {
      const { byWebTransport, mayDial } = await import("/webtransport.js");
      let [now, dials] = [0, 0];
      performance.now = () => now;
      globalThis.WebTransport = class {
        ready = Promise.reject(dials++);
        closed = this.ready;
      };
      for (; now < 100_000; now += 1000) {
        for (const url of "abcde") if (mayDial(url)) await new Promise((resolve) => byWebTransport(url, [], resolve));
      }
      return dials;
    });
    assert.ok(dials > 5 && dials <= 10, `${dials} handshakes`);
  });

  it("a page gets through although Chromium delays its handshakes for the failed ones", async () => {
    const [{ printed, gateway }, page] = [await daemon("host"), await chromium.tab()];
    const state = await page.evaluate(async ([link, gateway]) => {
      // Eleven make the delay 5 to 15 s, and a dial lasts 4 s.
      for (let count = 0; count < 11; count++) await new WebTransport(`https://${gateway}/`).closed.catch(() => {});
      return m.Client.join(link, { transports: "encrypted", timeoutMs: 120_000 }).then(() => "joined", (it) => it.cause);
    }, [printed.link, gateway]);
    assert.equal(state, "joined");
  });
});
