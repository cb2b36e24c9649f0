/** The game layer: its state, its check, and sessions on real peers. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { checkDeterminism, type Context, Game, Illegal, Peer, player, Script, Session } from "../src/index.js";
import { transact, undo, unwrap, wrap } from "../src/state.js";

const [listen, ANN] = ["127.0.0.1:0", player("ann")];
const INDEX = new URL("../src/index.js", import.meta.url).href;

class Bank extends Game {
  static moves = { pay: ["integer"], misbehave: ["string"] };
  paid: Record<string, number[]> = {};
  other: unknown = null;

  pay(ctx: Context, coins: number) {
    (this.paid[ctx.account] ??= []).push(coins);
  }

  misbehave(ctx: Context, how: string) {
    this.pay(ctx, 666);
    ctx.after(5, "ring", [1]);
    if (how === "illegal") throw new Illegal("no");
    this.other = eval(how);
  }

  ring(ctx: Context, token: unknown) {
    this.other = [ctx.now, token];
  }
}

class Bank2 extends Bank {
  static version = 2;
  static previous = Bank;
  patched = true;
}

function folder(t: TestContext): (name: string) => string {
  const root = mkdtempSync(join(tmpdir(), "murmuration-"));
  t.after(() => rmSync(root, { recursive: true }));
  return (name) => join(root, name);
}

const host = (dataDir: string) => Peer.start({ dataDir, listen, host: { roundMs: 20, voters: ["host"] } });
const upTo = (length: number) => [...Array(length).keys()];
const run = (source: string, ...args: string[]) =>
  spawn("node", ["--input-type=module", "--eval", source, "program", ...args], { timeout: 120_000 });

test("the state acts as plain data does, and any rule can be undone", () => {
  const edits = `d[k]=n;d[k]=[n];delete d[k];(d[k]??=[]).push({});d[k][0][k]=n;l.push([n]);l.pop();l.shift();l.reverse()
    l.unshift([k],[]);l.splice(n,1,[],[n]);l.length=Math.min(n,l.length);l.sort((a,b)=>a.length-b.length);l[n].push(k)
    d[k]=l.pop()??0;[l[0],l[1]]=[l[1]??[],l[0]??[]]`.split(/[;\n]/);
  let seed = 1;
  const roll = (sides: number) => (seed = (seed * 48271) % 2147483647) % sides;
  const [plain, state] = [{ d: {}, l: [] }, wrap({ d: {}, l: [] })];
  for (let turn = 0; turn < 5000; turn++) {
    const [k, n, before] = [["b", "a", "1", "0"][roll(4)], roll(9), JSON.stringify(state)];
    const edit = new Function("{d,l}", "k", "n", upTo(1 + roll(4)).map(() => edits[roll(edits.length)]).join(";"));
    let isKept = roll(3) > 0;
    try {
      const changes = transact(() => edit(state, k, n));
      if (!isKept) undo(changes);
    } catch {
      isKept = false;
    }
    if (isKept) edit(plain, k, n);
    else assert.equal(JSON.stringify(state), before, String(edit));
    assert.deepEqual(unwrap(state), plain, String(edit));
  }
});

test("a move that is illegal, malformed or throws changes nothing", () => {
  const faults = ["illegal", "null.x", "new Map()", "NaN", "this", "this.paid[ctx.account][4e9]=1", "throw 7"];
  const calls: [string, ...unknown[]][] = [["pay"], ["pay", "1"], ["pay", 0.5], ["ring", 1], ["constructor"]];
  calls.push(...faults.map((it): [string, string] => ["misbehave", it]));
  const script = calls.reduce((it, call) => it.play(ANN, ...call), new Script().play(ANN, "pay", 1));
  const { state, outcomes } = checkDeterminism(Bank, script.wait(100));
  assert.deepEqual(outcomes.map((it) => it.ok), [true, ...calls.map(() => false)]);
  assert.deepEqual({ ...state }, { paid: { [ANN]: [1] }, other: null });
  assert.throws(() => state.paid[ANN].push(2), /only a rule/);
});

test("a rule that would not run to its end is refused", () => {
  for (const rule of [async () => {}, function* () {}, async function* () {}]) {
    for (const name of ["buy", "start", "joined", "left", "migrate", "ring"]) {
      class Lazy extends Game {
        static moves = { buy: [] };
        buy() {}
        ring() {}
        start(ctx: Context) {
          ctx.after(1, "ring");
        }
      }
      Object.assign(Lazy.prototype, { [name]: rule });
      assert.throws(() => checkDeterminism(Lazy, new Script()), new RegExp(`${name} must run to its end`));
    }
  }
});

test("the check runs timers and patches, and finds planted faults", () => {
  const odd = "this.paid.__proto__ = this.paid.constructor ?? this.paid[ctx.account]";
  const script = new Script().wait(10).play(ANN, "misbehave", odd).play(ANN, "pay", 1).activate().wait(5);
  const expected = `{"other":[15,[1]],"paid":{"${ANN}":[666,1],"__proto__":[666]},"patched":true}`;
  assert.equal(JSON.stringify(checkDeterminism(Bank2, script).state), expected);
  for (const fault of ["Math.random()", "Math.floor(Date.now() / 1000)"]) {
    assert.throws(() => checkDeterminism(Bank, new Script().play(ANN, "misbehave", fault)), /not deterministic/);
  }
});

test("a showdown that names its players takes the values of those alone", () => {
  class Dice extends Game {
    static moves = { roll: [] };
    rolled: string[] = [];
    roll(ctx: Context) {
      ctx.showdown({ name: "die", commitMs: 4000, revealMs: 4000, players: [ctx.player] }, "done");
    }
    done(ctx: Context) {
      this.rolled = Object.keys(ctx.revealed!.values);
    }
  }
  const script = new Script().play(ANN, "roll").commit(player("bob"), "die", 1).commit(ANN, "die", 2).wait(9000);
  assert.deepEqual([...checkDeterminism(Dice, script).state.rolled], [ANN]);
});

describe("sessions", { concurrency: true, timeout: 240_000 }, () => {
  test("each move happens once, although its program is killed", async (t) => {
    const at = folder(t);
    await using ann = new Session(await host(at("ann")), Bank);
    const options = { dataDir: at("bob"), listen, ticket: await ann.peer.ticket() };
    for (const life of upTo(4)) {
      const program = `import { Game, Peer, Session } from "${INDEX}";
        const game = new Session(await Peer.start(${JSON.stringify(options)}), ${Bank});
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
    const options = { dataDir: folder(t)("ann"), listen, host: { roundMs: 20 } };
    const program = `import { Game, Peer, Session } from "${INDEX}";
      const game = new Session(await Peer.start(${JSON.stringify(options)}), ${Bank});
      let uncaught = 0;
      process.on("uncaughtException", () => ++uncaught === 3 && process.exit(0));
      game.on("news", (news) => news.type === "settled" && null.sprite);
      await Promise.all([game.moves.pay(1), game.moves.pay(2)]);
      game.moves.pay(3);`;
    assert.deepEqual(await once(run(program), "exit"), [0, null]);
  });

  test("the outcomes that a listener quits before come in the next session", async (t) => {
    const at = folder(t);
    const program = `import { Game, Peer, Session } from "${INDEX}";
      const game = new Session(await Peer.start(${JSON.stringify({ dataDir: at("ann"), listen, host: { roundMs: 20, voters: ["host"] } })}), ${Bank});
      for (let coins = 0; coins < 20; coins++) game.moves.pay(coins);
      game.on("news", (news) => news.type === "settled" && process.exit(game.close()));`;
    assert.deepEqual(await once(run(program), "exit"), [0, null]);
    await using game = new Session(await host(at("ann")), Bank);
    const heard: unknown[] = [];
    game.on("news", (news) => news.type === "settled" && heard.push(news.value));
    await game.moves.pay(20);
    assert.deepEqual(heard, upTo(21).map((coins) => ["pay", coins]));
  });

  test("moves are predicted, and a patch stops an old game", async (t) => {
    const at = folder(t);
    await using ann = new Session(await host(at("ann")), Bank2);
    await using bob = new Session(await Peer.start({ dataDir: at("bob"), listen, ticket: await ann.peer.ticket() }), Bank);
    const ended = once(bob, "error");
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
    assert((await ann.activate(at("ann/world.toml.owner-key"))).ok && ann.state.patched);
    assert.deepEqual(ann.predicted, ann.state);
    assert.match((await ended)[0].message, /update the game/);
    assert.deepEqual(bob.state.paid, ann.state.paid);
  });

  test("each topic has its own state and outbox, and one activation patches all", async (t) => {
    class Banks extends Bank {
      static topics = upTo(1024).map(String);
    }
    class Banks2 extends Banks {
      static version = 2;
      static previous: typeof Banks | undefined = Banks;
      patched = true;
    }
    const at = folder(t);
    await using peer = await host(at("ann"));
    assert.throws(() => new Session(peer, Bank, { topic: "7" }), /not among/);
    const first = new Session(peer, Banks2, { topic: "7" });
    first.moves.pay(7);
    first.close();
    const second = new Session(peer, Banks2);
    await second.moves.pay(0);
    assert((await second.activate(at("ann/world.toml.owner-key"))).ok);
    assert.deepEqual(second.state.paid, { [second.account]: [0] });
    second.close();
    Banks2.previous = undefined;
    const third = new Session(peer, Banks2, { topic: "7" });
    await third.until(() => third.isReady && third.unsettled === 0);
    assert.deepEqual([third.state.paid, third.state.patched], [{ [third.account]: [7] }, true]);
    third.close();
  });

  test("another player's move shows before it is final", async (t) => {
    const at = folder(t);
    await using ann = new Session(await Peer.start({ dataDir: at("ann"), listen, host: { voters: ["host"] } }), Bank);
    await using bob = new Session(await Peer.start({ dataDir: at("bob"), listen, ticket: await ann.peer.ticket() }), Bank);
    ann.showTentative();
    while (ann.predicted.paid[bob.account]?.length === ann.state.paid[bob.account]?.length) {
      bob.moves.pay(1);
      await sleep(10, undefined, { signal: t.signal });
    }
    await ann.until(() => ann.predicted.paid[bob.account]?.length === ann.state.paid[bob.account]?.length);
  });

  test("two programs play the market, which is little but its rules", async (t) => {
    const glue = readFileSync("examples/market.ts", "utf8").replace(/class Market.*?\n}\n/s, "");
    assert(glue.split("\n").filter((line) => line).length <= 20);
    const built = readFileSync("dist/examples/market.js", "utf8").replace("../src/index.js", INDEX);
    const [at, source] = [folder(t), built.replaceAll("{ dataDir,", `{ dataDir, listen: "${listen}",`)];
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
