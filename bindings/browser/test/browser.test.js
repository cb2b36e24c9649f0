import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { after, before, describe, it } from "node:test";

import * as node from "../../node/dist/src/index.js";
import { ask, endAll, moduleOf, newFolder, openBrowser, proxy, start, until, world } from "./harness.js";

/** Joins, and keeps each event as a member would print it. */
async function follow(page, link, options = {}) {
  await page.evaluate(async ([link, options]) => {
    [globalThis.client, globalThis.events] = [await m.Client.join(link, options), []];
    (async () => {
      for await (const { type, position, place, id, time_ms, payload } of client) {
        if (type !== "time") events.push([position, place, id, time_ms, btoa(String.fromCharCode(...payload))]);
      }
    })();
  }, [link, options]);
  return page;
}

const status = (page) => page.evaluate(() => client.status());
const bid = (page, count) =>
  page.evaluate((count) => Promise.all(Array.from({ length: count }, () => client.publish("bid 10", { topic: "ore" }))), count);

async function assertSameAs(member, pages, count) {
  const lines = (await member.run("tail", "--json", "--after", "0", "--count", String(count))).split("\n").map((it) => JSON.parse(it));
  for (const page of pages) {
    await until(async () => (await page.evaluate(() => events.length)) >= count);
    assert.deepEqual(await page.evaluate(() => events), lines.map((it) => [it.position, it.place, it.id, it.time_ms, it.payload]));
  }
  assert.equal((await member.status()).position, count);
}

describe("in Chromium", { concurrency: true, timeout: 240_000 }, () => {
  let chromium;
  before(async () => (chromium = await openBrowser()));
  after(endAll);

  it("clients on WebTransport have a member's stream, although their gateway is killed", async () => {
    const members = await world([["--page", "https://game.example/play"], [], []]);
    const { link } = members[0].printed;
    assert.match(link, /^https:\/\/game.example\/play#murmweb1/);
    const pages = [
      await follow(await chromium.tab(), link, { transports: "encrypted" }),
      await follow(await chromium.tab(), members[0].printed.ticket, { transports: "encrypted", topics: ["ore"] }),
    ];
    await Promise.all(pages.map((it) => bid(it, 10)));
    const { gateway } = await status(pages[0]);
    const bids = Promise.all(pages.map((it) => bid(it, 100)));
    members.find((it) => it.gateway === gateway).child.kill("SIGKILL");
    await bids;
    await assertSameAs(members.find((it) => it.gateway !== gateway), pages, 220);
  });

  it("a client whose UDP is blocked uses a WebSocket, and leaves a gateway that changes an event", async () => {
    const fronts = [await proxy(), await proxy()];
    const members = await world(fronts.map((it) => ["--gateway-advertise", it.address]));
    fronts.forEach((it, index) => (it.gateway = members[index].gateway));
    const page = await follow(await chromium.tab(), await members[1].run("status", "--link"));
    let liar;
    for (const front of fronts) {
      front.lie = (bytes) => {
        if (bytes.includes("bid 10") && (liar ??= front) === front) bytes.write("bid 99", bytes.indexOf("bid 10"));
        return bytes;
      };
    }
    await bid(page, 1);
    assert.equal((await status(page)).last_fault, `${liar.address}: it has sent something false`);
    await bid(page, 9);
    await assertSameAs(members[0], [page], 10);
  });

  it("a game is played with a member from its snapshot, with a sealed bid, and through a reload", async () => {
    const options = { dataDir: newFolder(), host: { game: moduleOf("market"), presence: true }, listen: "127.0.0.1:0", gateway: "127.0.0.1:0" };
    const host = new node.Session(await node.Peer.start(options));
    try {
      await Promise.all(Array.from({ length: 600 }, () => host.moves.claim(0)));
      const link = await host.peer.link();
      const play = (page) =>
        page.evaluate(async (link) => {
          globalThis.game = new m.Session(await m.Client.join(link), (await import("/market.js")).default);
          globalThis.news = [];
          await game.on("news", (it) => news.push(it)).until(() => game.isReady && game.unsettled === 0);
          return game.account;
        }, link);
      const [ann, bob] = [await chromium.tab(), await chromium.tab()];
      const startsWithSnapshot = async (link) => {
        const client = await m.Client.join(link);
        for await (const item of client) return client.close(), item.type === "snapshot";
      };
      await until(() => bob.evaluate(startsWithSnapshot, link));
      const accounts = [await play(ann), await play(bob)];
      await assert.rejects(play(await chromium.load(await ann.context().newPage())), /in another tab/);

      const claim = () => (game.moves.claim(1), game.until(() => game.predicted.land[1]).then(() => [game.predicted.land[1], game.state.land[1] ?? null]));
      assert.deepEqual(await ann.evaluate(claim), [accounts[0], null]);
      assert.equal(await play(await chromium.load(ann)), accounts[0]);
      assert.deepEqual(await bob.evaluate(() => game.moves.claim(1)), { ok: false, reason: "that plot is taken, or too dear" });
      assert.ok(await ann.evaluate(() => news.find((it) => it.type === "loaded").position >= 500));

      const bidding = bob.evaluate(() => game.until(() => game.state.forSale[1]).then(() => game.commit("1", 30)));
      await Promise.all([ann.evaluate(() => game.moves.auction(1)), bidding]);
      await bob.evaluate(() => game.until(() => !game.state.forSale[1]));
      await host.until(() => !host.state.forSale[1]);
      assert.deepEqual(accounts.map((it) => host.state.coins[it]), [120, 70]);
      assert.equal(await bob.evaluate(() => JSON.stringify(game.state)), JSON.stringify(host.state));
    } finally {
      host.close();
      await host.peer.stop();
    }
  });

  it("a page opens chests that bare daemons deal, and computes the same loot", async () => {
    const [host] = await world([["--game", moduleOf("chests")], [], []]);
    await until(async () => (await host.status()).game?.state === "ready");
    const page = await chromium.tab();
    const loot = await page.evaluate(async (link) => {
      const game = new m.Session(await m.Client.join(link));
      for (let chest = 0; chest < 5; chest++) await game.play("open", chest).then(() => game.until(() => game.state.loot[chest]));
      return JSON.parse(JSON.stringify(game.state.loot));
    }, host.printed.link);
    await until(async () => (await ask(host, "state?path=loot/4")).value);
    assert.deepEqual((await ask(host, "state?path=loot")).value, loot);
    assert.equal(new Set(Object.values(loot).map((it) => it[0])).size, 5);
  });

  it("a page plays one topic of a game from its section, even one that was saved during a showdown", async () => {
    const options = { dataDir: newFolder(), host: { game: moduleOf("islands"), presence: true }, listen: "127.0.0.1:0", gateway: "127.0.0.1:0" };
    let host = new node.Session(await node.Peer.start(options));
    try {
      const [link, ann, bob] = [await host.until(() => host.isReady).then(() => host.peer.link()), await chromium.tab(), await chromium.tab()];
      const play = (page, topics) =>
        page.evaluate(async ([link, topics]) => {
          globalThis.game = new m.Session(await m.Client.join(link, { topics }), (await import("/islands.js")).default);
          globalThis.news = [];
          await game.on("news", (it) => news.push(it)).until(() => game.isReady);
          return game.account;
        }, [link, topics]);
      await assert.rejects(play(ann), /topics: \["north"\]/);
      await assert.rejects(play(ann, ["east"]), /"east" is not among/);
      const [seller, buyer] = [await play(ann, ["south"]), await play(bob, ["south"])];
      await ann.evaluate(() => Promise.all([game.moves.claim(0), game.moves.auction(0)]));
      await bob.evaluate(() => game.until(() => game.state.forSale[0]).then(() => (game.commit("0", 30), game.moves.claim(1))));
      assert.ok((await Promise.all(Array.from({ length: 600 }, () => host.moves.claim(0))))[0].ok);

      const startsWithSnapshot = async (link) => {
        const client = await m.Client.join(link, { topics: ["west"] });
        for await (const item of client) return client.close(), item.type === "snapshot";
      };
      await until(() => ann.evaluate(startsWithSnapshot, link));
      await play(await chromium.load(ann), ["south"]);
      for (const page of [ann, bob]) await page.evaluate(() => game.until(() => !game.state.forSale[0]));
      assert.ok(await ann.evaluate(() => news.find((it) => it.type === "loaded").position >= 500));
      assert.equal(await bob.evaluate(() => news.filter((it) => it.type === "move").length), 3);

      host.close();
      host = new node.Session(host.peer, { topic: "south" });
      await host.until(() => host.state.land?.[0] === buyer);
      assert.deepEqual([host.state.coins[seller], host.state.coins[buyer], host.state.notes.length], [120, 60, 5]);
      for (const page of [ann, bob]) assert.equal(await page.evaluate(() => JSON.stringify(game.state)), JSON.stringify(host.state));
    } finally {
      host.close();
      await host.peer.stop();
    }
  });

  it("a page of one topic is told of a desync if its engine miscomputes, and not otherwise", async () => {
    const options = { dataDir: newFolder(), host: { game: moduleOf("islands"), presence: true }, listen: "127.0.0.1:0", gateway: "127.0.0.1:0" };
    const host = new node.Session(await node.Peer.start(options));
    try {
      const link = await host.until(() => host.isReady).then(() => host.peer.link());
      const play = async (bugs) => {
        const page = await chromium.tab();
        await page.evaluate(async ([link, bugs]) => {
          // The host reads 91 where the rules have written 90.
          const { subarray } = Uint8Array.prototype;
          Uint8Array.prototype.subarray = function (...range) {
            const bytes = subarray.apply(this, range);
            const wrong = new TextDecoder().decode(bytes).indexOf('":90');
            return wrong >= 0 && bugs-- > 0 ? bytes.with(wrong + 3, bytes[wrong + 3] + 1) : bytes;
          };
          [globalThis.game, globalThis.news] = [new m.Session(await m.Client.join(link, { topics: ["south"] })), []];
          await game.on("news", (it) => news.push(it.cause ?? it.type)).until(() => game.isReady);
        }, [link, bugs]);
        return page;
      };
      const [sound, once, always] = [await play(0), await play(1), await play(1e9)];
      const isTold = (page) => page.evaluate(() => news.includes("desync"));
      await sound.evaluate(() => Promise.all([game.moves.claim(0), game.moves.auction(0)]).then(() => game.commit("0", 30)));
      await Promise.all(Array.from({ length: 600 }, () => host.moves.claim(0)));
      await sound.evaluate(() => game.moves.claim(1));
      await until(async () => (await isTold(once)) && isTold(always));
      await sound.evaluate(() => game.moves.claim(2));
      const state = (page) => page.evaluate(() => game.until(() => game.state.notes.length === 7).then(() => JSON.stringify(game.state.coins)));
      assert.equal(await state(once), await state(sound));
      assert.deepEqual([await isTold(sound), await always.evaluate(() => game.isReady)], [false, false]);
    } finally {
      host.close();
      await host.peer.stop();
    }
  });

  it("the tutorial's page trades with a member, by the tutorial's rules", async () => {
    const block = (language) => readFileSync("../../docs/tutorial.md", "utf8").split(`\`\`\`${language}\n`)[1].split("```")[0];
    const [folder, page] = [newFolder(), await (await openBrowser(block("html"))).tab()];
    mkdirSync(folder);
    writeFileSync(`${folder}/market.js`, block("js"));
    const host = { game: node.buildGame(`${folder}/market.js`), presence: true };
    const ann = new node.Session(await node.Peer.start({ dataDir: `${folder}/ann`, host, listen: "127.0.0.1:0", gateway: "127.0.0.1:0" }));
    try {
      assert.ok((await ann.moves.sell(4)).ok);
      await page.goto(`${page.url()}?again#${await ann.peer.ticket()}`);
      page.setDefaultTimeout(90_000);
      await page.getByText("You have 20 coins.").waitFor();
      for (const text of ["and has 6 ore", "No: there is no ore"]) {
        await page.getByRole("button", { name: "Buy" }).click();
        await page.getByText(text).waitFor();
      }
      await page.getByText("You have 16 coins.").waitFor();
      await ann.until(() => ann.state.coins[ann.account] === 24);
    } finally {
      ann.close();
      await ann.peer.stop();
    }
  });

  it("a bad link or option is named at once", async () => {
    const [{ printed }] = await world([[]]);
    const page = await chromium.tab();
    await assert.rejects(follow(page, printed.link.slice(0, -3)), /cut short/);
    await assert.rejects(follow(page, printed.link, { topics: [""] }), /topics: /);
    await assert.rejects(follow(page, printed.link, { start: "soon" }), /start: /);
    await follow(page, printed.link);
    assert.equal(await page.evaluate(() => client.publish(new Uint8Array(20_000)).catch((it) => it.code)), "too_large");
  });

  it("two tabs of the demo bid against each other", async () => {
    const [{ line }, context] = [await start("demo", "--peers", "2"), await chromium.browser.newContext()];
    const tabs = [await context.newPage(), await context.newPage()];
    for (const [index, tab] of tabs.entries()) {
      await tab.goto(`${line.trim()}bid`);
      await tab.getByRole("button", { name: `Bid ${index + 1}0` }).click();
    }
    await tabs[0].getByText(/Sold: a brass astrolabe to \w+ for 20/).waitFor();
    await tabs[1].getByText("You have 980 coins.").waitFor();
  });
});
