// What a page keeps between visits, and how it gets back in.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { cpSync } from "node:fs";
import { after, before, describe, it } from "node:test";

import { chatHost, play } from "./chat.js";
import { ask, daemon, daemonIn, endAll, newFolder, openBrowser, until } from "./harness.js";

const stop = ({ child }, signal) => (child.kill(signal), once(child, "exit"));

describe("between visits", { concurrency: 3, timeout: 400_000 }, () => {
  let chromium;
  before(async () => (chromium = await openBrowser()));
  after(endAll);

  it("a page reads no further than a lost gap, unless it allows gaps", async () => {
    const [host, page] = [await daemon("host", "--retention-mib", "1"), await chromium.tab()];
    const publish = () => host.run("publish", "x".repeat(16_000)).catch(() => {});
    await until(async () => (await Promise.all(Array.from({ length: 16 }, publish)), (await host.status()).retained_after > 0));
    await stop(host, "SIGTERM");
    const { printed, run } = await daemonIn(host.data, "host");
    await run("publish", "last");
    const read = (options) =>
      page.evaluate(async ([link, options]) => {
        const [client, seen] = [await m.Client.join(link, { timeoutMs: 60_000, ...options }), []];
        try {
          for await (const { type, place } of client) {
            if (type === "gap") globalThis.gap = place;
            if (type !== "time" && seen.push(type) && type === "event") break;
          }
        } catch (error) {
          seen.push(error.cause);
        }
        return client.close(), seen;
      }, [printed.link, options]);
    assert.deepEqual(await read({}), ["gap", "lost"]);
    const start = await page.evaluate(() => gap);
    assert.deepEqual(await read({ start }), ["lost"]);
    assert.deepEqual(await read({ start: 0, allowGaps: true }), ["gap", "event"]);
  });

  it("a page fetches only what its last visit's snapshot lacks", async () => {
    const [host, page, state] = [await daemon("host"), await chromium.tab(), randomBytes(4_000_000)];
    const visit = async () => {
      state.writeUInt32LE(Date.now() % 2 ** 32, 1_000_000);
      const { place, position } = await ask(host, "events", { method: "POST", body: "an event" });
      await ask(host, `snapshots/${place}`, { method: "PUT", body: state });
      const fetched = () =>
        page.evaluate(async (link) => {
          let bytes = 0;
          const Plain = WebSocket;
          globalThis.WebSocket = class extends Plain {
            constructor(...words) {
              super(...words);
              this.addEventListener("message", ({ data }) => (bytes += data.byteLength));
            }
          };
          const client = await m.Client.join(link, { transports: "websocket" });
          globalThis.WebSocket = Plain;
          for await (const item of client) return client.close(), { position: item.type === "snapshot" && item.position, bytes };
        }, host.printed.link);
      let [last, most] = [undefined, 0];
      await until(async () => ((last = await fetched()), (most = Math.max(most, last.bytes)), last.position === position));
      return most;
    };
    assert.ok((await visit()) > 4_000_000);
    // Joining does not wait for the snapshot to be stored, and a reload would end that write.
    const isStored = async () => {
      const result = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
      const database = await result(indexedDB.open("murmuration-snapshot"));
      const count = await result(database.transaction("murmuration-snapshot").objectStore("murmuration-snapshot").count());
      return database.close(), count > 0;
    };
    await until(() => page.evaluate(isStored));
    await chromium.load(page);
    assert.ok((await visit()) < 1_000_000);
  });

  it("a game goes back when its host does, and plays on", async () => {
    const [first, backup, page] = [await chatHost(), newFolder(), await chromium.tab()];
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
    // The second visit is an hour later.
    await (await chromium.load(page)).evaluate(() => {
      for (const [name, uses] of Object.entries(localStorage).filter((it) => it[0].startsWith("murmuration:keys:") && it[1])) {
        localStorage.setItem(name, JSON.stringify(JSON.parse(uses).map(([hash, round, dateS]) => [hash, round, dateS - 3600])));
      }
    });
    const second = await page.evaluate(visit, printed.link);
    assert.ok(0 < second.from && second.from <= first.from, JSON.stringify([first, second]));
    assert.equal(first.retry, "Unknown");
  });

  it("a key's first use goes back with its host's rounds", async () => {
    const rounds = await (await chromium.tab()).evaluate(async () => {
      const [{ UsedKeys }, { Shelf }] = await Promise.all([import("/retries.js"), import("/storage.js")]);
      return [500, 100, 9000].map((round) => new UsedKeys(new Shelf({})).note("c0de", round) ?? null);
    });
    assert.deepEqual(rounds, [null, 100, 100]);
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
