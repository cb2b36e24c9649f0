/** Building rules, and playing them with no network. `crates/script` tests what rules can do. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { buildGame, checkDeterminism, type Context, Game, player, Script } from "../src/index.js";
import { Bank, Bank2, moduleOf } from "./bank.js";

const [ANN, BANK] = [player("ann"), moduleOf(Bank)];

test("a move that is illegal, malformed or throws changes nothing", () => {
  const faults = ["illegal", "null.x", "new Map()", "NaN", "this", "this.paid[ctx.account][4e9]=1", "throw 7", "for (;;);", "Math.random()"];
  const calls: [string, ...unknown[]][] = [["pay"], ["pay", "1"], ["pay", 0.5], ["ring", 1], ["constructor"]];
  calls.push(...faults.map((it): [string, string] => ["misbehave", it]));
  const script = calls.reduce((it, call) => it.play(ANN, ...call).wait(10_000), new Script().play(ANN, "pay", 1));
  const { state, outcomes } = checkDeterminism<Bank>(BANK, script);
  assert.deepEqual(outcomes.map((it) => it.ok), [true, ...calls.map(() => false)]);
  assert.deepEqual(state, { paid: { [ANN]: [1] }, other: null });
  assert.match(outcomes.at(-2)!.reason!, /steps at rules-0.js:\d+/);
  for (const value of [NaN, undefined, new Date(), new Map(), 1n, () => {}]) assert.throws(() => script.play(ANN, "pay", [value]), TypeError);
});

test("a script runs timers and patches", () => {
  const odd = "this.paid.__proto__ = this.paid['constructor'] ?? this.paid[ctx.account]";
  const script = new Script().wait(10).play(ANN, "misbehave", odd).play(ANN, "pay", 1).activate(moduleOf(Bank2)).wait(5);
  const { state, digest } = checkDeterminism(BANK, script);
  assert.deepEqual(state, { other: [15, [1]], paid: { [ANN]: [666, 1], ["__proto__"]: [666] }, patched: true });
  assert.equal(checkDeterminism(BANK, script).digest, digest);
  assert.notEqual(checkDeterminism(BANK, script.play(ANN, "forgive")).digest, digest);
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
  assert.deepEqual(checkDeterminism(moduleOf(Dice), script).state.rolled, [ANN]);
});

test("the package's command builds rules, and keeps the last module if they have a mistake", (t) => {
  const cwd = mkdtempSync(join(tmpdir(), "murmuration-"));
  t.after(() => rmSync(cwd, { recursive: true }));
  const build = (members: string) => {
    writeFileSync(join(cwd, "my.rules.ts"), `import { Game } from "murmuration-peer";\nexport default class extends Game {\n${members}\n}`);
    return spawnSync("node", [join(process.cwd(), "dist/src/build.js"), "my.rules.ts"], { cwd, encoding: "utf8" });
  };
  assert.equal(build("coins: number = 1").stdout, "my.rules.wasm\n");
  const built = readFileSync(join(cwd, "my.rules.wasm"));
  for (const mistake of ["coins: = 1", "coins = absent", "start() { absent; }"]) {
    const { status, stderr } = build(mistake);
    assert(status === 1 && stderr.includes("my.rules.ts:3"), stderr);
  }
  assert.throws(() => buildGame(join(cwd, "my.rules.ts"), join(cwd, "my.rules.ts")), /must end in .wasm/);
  assert.deepEqual(readdirSync(cwd), ["my.rules.ts", "my.rules.wasm"]);
  assert(readFileSync(join(cwd, "my.rules.wasm")).equals(built));
});
