/** Sessions on real peers. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { buildGame, type Context, Game, type News, Peer, Session } from "../src/index.js";
import { Bank, Bank2, moduleOf } from "./bank.js";

const [listen, BANK] = ["127.0.0.1:0", moduleOf(Bank)];
const INDEX = new URL("../src/index.js", import.meta.url).href;

function folder(t: TestContext): (name: string) => string {
  const root = mkdtempSync(join(tmpdir(), "murmuration-"));
  t.after(() => rmSync(root, { recursive: true }));
  return (name) => join(root, name);
}

const host = (dataDir: string, game = BANK) => Peer.start({ dataDir, listen, host: { game, roundMs: 20, voters: ["host"] } });
const upTo = (length: number) => [...Array(length).keys()];
const run = (source: string, ...args: string[]) =>
  spawn("node", ["--input-type=module", "--eval", source, "program", ...args], { timeout: 120_000 });

describe("sessions", { concurrency: true, timeout: 240_000 }, () => {
  test("each move happens once, although its program is killed", async (t) => {
    const at = folder(t);
    await using ann = new Session(await host(at("ann")), Bank);
    const options = { dataDir: at("bob"), listen, ticket: await ann.peer.ticket() };
    for (const life of upTo(4)) {
      const program = `import { Peer, Session } from "${INDEX}";
        const game = new Session(await Peer.start(${JSON.stringify(options)}));
        await game.until(() => ${life} === 0 || game.isReady);
        for (let coins = 0; coins < 200; coins++) {
          game.moves.pay(${life} * 200 + coins);
          if (${life} % 2) await new Promise((resolve) => setTimeout(resolve, 1));
        }
        process.kill(process.pid, 9);`;
      assert.deepEqual(await once(run(program), "exit"), [null, "SIGKILL"]);
    }
    await using bob = new Session(await Peer.start(options), Bank);
    assert((await bob.moves.pay(800)).ok);
    await ann.until(() => ann.position >= bob.position);
    for (const game of [ann, bob]) assert.deepEqual(game.state.paid, { [bob.account]: upTo(801) });
  });

  test("a listener that throws stops neither the session nor the other news", async (t) => {
    const options = { dataDir: folder(t)("ann"), listen, host: { game: BANK, roundMs: 20 } };
    const program = `import { Peer, Session } from "${INDEX}";
      const game = new Session(await Peer.start(${JSON.stringify(options)}));
      let uncaught = 0;
      process.on("uncaughtException", () => ++uncaught === 3 && process.exit(0));
      game.on("news", (news) => news.type === "settled" && null.sprite);
      await Promise.all([game.moves.pay(1), game.moves.pay(2)]);
      game.moves.pay(3);`;
    assert.deepEqual(await once(run(program), "exit"), [0, null]);
  });

  test("the outcomes that a listener quits before come in the next session", async (t) => {
    const at = folder(t);
    const program = `import { Peer, Session } from "${INDEX}";
      const game = new Session(await Peer.start(${JSON.stringify({ dataDir: at("ann"), listen, host: { game: BANK, roundMs: 20, voters: ["host"] } })}));
      for (let coins = 0; coins < 20; coins++) game.moves.pay(coins);
      game.on("news", (news) => news.type === "settled" && process.exit(game.close()));`;
    assert.deepEqual(await once(run(program), "exit"), [0, null]);
    await using game = new Session(await host(at("ann")), Bank);
    const heard: unknown[] = [];
    game.on("news", (news) => news.type === "settled" && heard.push(news.value));
    await game.moves.pay(20);
    assert.deepEqual(heard, upTo(21).map((coins) => ["pay", coins]));
  });

  test("a move that is open when its session ends is unknown, and has its turn", async (t) => {
    await using peer = await host(folder(t)("ann"));
    const first = new Session(peer, Bank);
    const move = first.moves.pay(1);
    first.close();
    await assert.rejects(move, { name: "Unknown", code: "unknown" });
    const second = new Session(peer, Bank);
    await second.moves.pay(2);
    assert.deepEqual(second.state.paid[second.account], [1, 2]);
    second.close();
  });

  test("a table that is taken before the state has loaded stays up to date", async (t) => {
    class Plots extends Game {
      static moves = { claim: ["integer"] };
      static tables = ["land"];
      land: Record<number, string> = { 1: "first" };
      claim(_: Context, plot: number) {
        this.land[plot] = "mine";
      }
    }
    await using game = new Session(await host(folder(t)("ann"), moduleOf(Plots)), Plots);
    const tables = [game.state.land, game.predicted.land];
    for (const land of tables) assert.deepEqual({ ...land }, { 1: "first" });
    await game.moves.claim(7);
    for (const land of tables) assert.deepEqual({ ...land }, { 1: "first", 7: "mine" });
  });

  test("moves are predicted, and a patch reaches a game that was not updated", async (t) => {
    const at = folder(t);
    await using ann = new Session(await host(at("ann")), Bank2);
    await using bob = new Session(await Peer.start({ dataDir: at("bob"), listen, ticket: await ann.peer.ticket() }), Bank);
    await ann.until(() => ann.isReady);
    await bob.until(() => bob.isReady);
    for (const coins of upTo(50)) {
      ann.moves.pay(coins);
      ann.moves.misbehave("illegal");
      assert.deepEqual(ann.predicted.paid[ann.account], upTo(coins + 1));
      assert(!ann.state.paid[ann.account]?.includes(coins));
      await sleep(5);
    }
    assert.deepEqual(await ann.moves.misbehave("illegal"), { ok: false, reason: "no" });
    assert.throws(() => ann.play("pay", "much"), TypeError);
    assert.throws(() => bob.play("forgive"), TypeError);
    assert((await ann.activate(at("ann/world.toml.owner-key"), moduleOf(Bank2))).ok && ann.state.patched);
    assert.deepEqual(ann.predicted, ann.state);
    await bob.until(() => bob.version === 2);
    assert((await bob.play("forgive")).ok);
    assert.deepEqual({ ...bob.state }, { ...ann.state });
  });

  test("each topic has its own state and outbox, and one activation patches all", async (t) => {
    class Banks extends Bank {
      static topics = [...Array(1024).keys()].map(String);
    }
    class Banks2 extends Banks {
      static version = 2;
      patched = true;
    }
    const at = folder(t);
    await using peer = await host(at("ann"), moduleOf(Banks));
    assert.throws(() => new Session(peer, Bank, { topic: "7" }), /not among/);
    const first = new Session(peer, Banks2, { topic: "7" });
    first.moves.pay(7);
    first.close();
    const second = new Session(peer, Banks2);
    await second.moves.pay(0);
    assert((await second.activate(at("ann/world.toml.owner-key"), moduleOf(Banks2))).ok);
    assert.deepEqual(second.state.paid, { [second.account]: [0] });
    second.close();
    const third = new Session(peer, Banks2, { topic: "7" });
    await third.until(() => third.isReady && third.unsettled === 0 && third.version === 2);
    assert.deepEqual([third.state.paid, third.state.patched], [{ [third.account]: [7] }, true]);
    third.close();
  });

  test("another player's move shows before it is final", async (t) => {
    const at = folder(t);
    await using ann = new Session(await Peer.start({ dataDir: at("ann"), listen, host: { game: BANK, voters: ["host"] } }), Bank);
    await using bob = new Session(await Peer.start({ dataDir: at("bob"), listen, ticket: await ann.peer.ticket() }), Bank);
    ann.showTentative();
    while (ann.predicted.paid[bob.account]?.length === ann.state.paid[bob.account]?.length) {
      bob.moves.pay(1);
      await sleep(10, undefined, { signal: t.signal });
    }
    await ann.until(() => ann.predicted.paid[bob.account]?.length === ann.state.paid[bob.account]?.length);
  });

  test("the state acts as read-only plain data, from before it is loaded until after the session", async (t) => {
    await using game = new Session(await host(folder(t)("ann")), Bank);
    assert.deepEqual({ ...game.state }, { paid: {}, other: null });
    await game.moves.misbehave("for (const key of ['__proto__', 10, -1, 9]) this.paid[key] = [1]; ({ ['__proto__']: { a: [] } })");
    await game.until(() => Array.isArray(game.state.other));
    await game.moves.misbehave("this.bag = { ['__proto__']: { a: [] } }; 0");
    const paid = { [game.account]: [666, 666], ["__proto__"]: [1], 9: [1], 10: [1], "-1": [1] };
    const [{ state }, bag] = [game as Session, { ["__proto__"]: { a: [] } }];
    assert.deepEqual([state.paid, state.bag, Object.keys(state)], [paid, bag, ["bag", "other", "paid"]]);
    assert.deepEqual(JSON.parse(JSON.stringify(state)).paid, paid);
    assert.match(inspect(state, { breakLength: Infinity }), /^Bank { bag: { \['__proto__'\]: .* paid: { '9': \[ 1 \], '10'/);
    assert.deepEqual([state.paid.constructor, "toString" in state.paid, state.bag.constructor, state.paid["\ud800"]], [undefined, false, undefined, undefined]);
    assert.deepEqual([state.total(game.account), state instanceof Bank, game.count("paid")], [1332, true, 5]);
    assert.deepEqual([state.helped(), `${state.bag}`, state.paid.hasOwnProperty], [[{ paid, bag: [bag] }, true, false], "[object Object]", undefined]);
    assert.deepEqual(game.rows("paid", { after: -1, limit: 2 }), [["9", [1]], ["10", [1]]]);
    const changes = ["it.other = 1", "delete it.bag", "it.paid.a = 1", "it.paid[9].push(1)", "it.bag.__proto__.a[0] = 1"];
    for (const change of changes) assert.throws(() => new Function("it", change)(state), /only a rule/);
    game.close();
    await game.peer.stop();
    assert.deepEqual([state.paid[game.account], game.predicted.paid[9]], [[666, 666], [1]]);
  });

  test("views that are held, and a copy that follows `changed`, stay equal to the state under random moves", async (t) => {
    class Edits extends Game {
      static moves = { set: ["string", "any", "any"] };
      static tables = ["t"];
      t = {};
      set(_: Context, field: string, row: string | null, value: unknown) {
        const [holder, key] = row === null ? [this as any, field] : [this.t, row];
        if (value === null) delete holder[key];
        else holder[key] = value;
      }
    }
    await using game = new Session(await host(folder(t)("ann"), moduleOf(Edits)));
    const [model, copy]: any[] = [{ t: {} }, { t: {} }];
    const edit = (it: any, field: string, row: string | null | undefined, value: unknown) => {
      const [holder, key] = row == null ? [it, field] : [it.t, row];
      if (value == null) delete holder[key];
      else holder[key] = JSON.parse(JSON.stringify(value));
    };
    game.on("news", (news) => {
      for (const [field, row] of news.type === "changed" ? news.entries : []) {
        edit(copy, field, row, row === undefined ? game.state[field] : game.state[field][row]);
      }
    });
    await game.until(() => game.isReady);
    const [final, predicted] = [game.state, game.predicted];
    const tables = [final.t, predicted.t];
    let seed = 1;
    const roll = (sides: number) => (seed = (seed * 48271) % 2147483647) % sides;
    for (const _ of upTo(40)) {
      for (const _ of upTo(1 + roll(5))) {
        const value = [null, roll(9), { a: [roll(9)] }][roll(3)];
        const many = Object.fromEntries(upTo([0, 3, 1000, 1001][roll(4)]).map((it) => [it, 0]));
        const args = [["t", String(roll(6)), value], ["t", "k" + roll(3), value], ["f" + roll(3), null, value], ["t", null, many]][roll(7) % 4];
        edit(model, ...(args as [string, string | null, unknown]));
        game.moves.set(...args);
        const row = roll(6);
        assert.deepEqual(tables[1][row], model.t[row]);
        if (roll(2)) assert.deepEqual(predicted, model);
      }
      await game.until(() => game.unsettled === 0);
      assert.deepEqual([final, predicted, copy, ...tables], [model, model, model, model.t, model.t]);
    }
  });

  test("a session that begins after a cursor gives exactly the news after it", async (t) => {
    await using peer = await host(folder(t)("ann"));
    const moves: Extract<News, { type: "move" }>[] = [];
    const first = new Session(peer).on("news", (news) => {
      if (news.type === "move" && moves.push(news) === 10) first.hold(news.cursor);
    });
    await Promise.all(upTo(1200).map((coins) => first.moves.pay(coins)));
    first.close();
    const again: typeof moves = [];
    const second = new Session(peer, { after: moves[9].cursor }).on("news", (news) => news.type === "move" && again.push(news));
    assert.throws(() => first.count("paid"), { name: "Stopped" });
    await second.until(() => second.isReady);
    assert.deepEqual(again, moves.slice(10));
    second.close();
  });

  test("two programs play the market, which is little but its rules", async (t) => {
    const at = folder(t);
    const source = readFileSync("dist/examples/market.js", "utf8")
      .replace('"market.wasm"', JSON.stringify(buildGame("examples/market-rules.ts", at("market.wasm"))))
      .replace("./market-rules.js", "./dist/examples/market-rules.js")
      .replaceAll("{ dataDir,", `{ dataDir, listen: "${listen}",`);
    assert(readFileSync("examples/market.ts", "utf8").split("\n").filter((line) => line).length <= 22);
    const start = (...args: string[]) => {
      const program = run(source, ...args);
      const lines = createInterface(program.stdout)[Symbol.asyncIterator]();
      const shown = async (typed: string, words: string): Promise<string> => {
        for (program.stdin.write(`${typed}\n`); ; ) {
          const { value } = await lines.next();
          if (value.includes(words)) return value;
        }
      };
      return { program, shown };
    };
    const ann = start(at("ann"));
    const bob = start(at("bob"), (await ann.shown("", "join with")).split(" ").at(-1)!);
    await ann.shown("claim 7", "ok: true");
    await bob.shown("claim 7", "taken");
    await ann.shown("auction 7", "for sale");
    await bob.shown("", "for sale");
    assert.equal(await bob.shown("bid 7 50", "buys plot 7 for 50"), await ann.shown("", "buys"));
    for (const { program } of [bob, ann]) {
      program.stdin.end();
      assert.deepEqual(await once(program, "exit"), [0, null]);
    }
  });
});
