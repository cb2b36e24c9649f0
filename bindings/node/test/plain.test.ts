/** A rule does what the same code does to plain objects. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";

import { Copy, isTaken, patched, playing, told } from "./copies.js";

Object.assign(globalThis, { isDeepStrictEqual });

const choices = (text: string): string[] => text.split(/\s+\|\s/);
const CONSTANTS = `const START = { n: 1, list: [{ n: 2 }] }, HERO = Object.freeze({ n: 3, list: [] }), FIXED = Object.preventExtensions({ n: 4, list: [] });
  const CARDS = [5, 6, 7].map((n) => Object.freeze({ n }));`;
const NEW = choices(`{ z: a, n: b, list: [] } | { n: a, x: { n: b, list: [b] } } | Object.seal({ n: a, x: null, list: [] }) | Object.freeze({ n: a, list: [b] })
  | { raw: a, get n() { return this.raw * 2; }, set n(it) { this.raw = Math.min(it, 5); } } | Object.assign(Object.create(null), { n: b })
  | Object.defineProperty({ n: a }, "unsaved", { value: 1 }) | Object.fromEntries([["n", 0], ...Array.from({ length: 100 }, (_, at) => ["k" + (99 - at), at])])`);
const PLACES = choices(`this.kept | this.d["k" + a] | this.l[this.l.length] | this.l[0] | this.kept.x | this.l[0].x`);
const OBJECTS = choices(`mine | mine | it | it | this.kept | this.d["k" + b] | this.l[0] | this.l.at(-1) | this.kept.x | CARDS[a % 3]`);
const LISTS = choices("row | row | this.l | this.l | it.list | this.kept.list");
const STATEMENTS = choices(`PLACE = mine | PLACE = mine = NEW | PLACE = OBJECT ?? null | it = OBJECT ?? it | it = PLACE ??= NEW | PLACE = { ...OBJECT, z: b }
  | it = this.kept = CONSTANT | this.kept.x = CONSTANT, it = this.kept.x | this.l.push(CONSTANT), it = this.l.at(-1)
  | this.l = row | this.l = row = [...CARDS, mine] | this.l = this.l.filter((each) => each !== it) | this.d = {} | delete this.d["k" + a]
  | mine.n += b | it.n = a | this.kept.n++ | mine["a" + b] = a | delete mine.z | Object.assign(it, { z: a, y: [b] }) | Object.freeze(mine)
  | LIST.push(OBJECT ?? a) | LIST.unshift(NEW) | it = [LIST.shift()].find((each) => each?.n) ?? it | LIST.reverse() | LIST.splice(a, 1) | LIST.fill(mine)
  | LIST.sort((x, y) => (x?.n ?? 0) - (y?.n ?? 0)) | LIST.length = 0 | row.splice(row.indexOf(OBJECT), 1) | this.l.splice(this.l.indexOf(OBJECT), 1)
  | ctx.tell([OBJECT === OBJECT, LIST.includes(OBJECT), this.l === row]) | ctx.tell([Object.keys(mine), Reflect.ownKeys(mine).length, Object.isFrozen(mine)])
  | ctx.tell([isDeepStrictEqual(mine, { ...mine }), isDeepStrictEqual(row, [...row]), mine instanceof Object, mine.hasOwnProperty?.("z") ?? null])
  | ctx.tell([mine, it, row]) | if (b === 0) throw new Illegal("no")`);
const PARTS: Record<string, string[]> = { NEW, PLACE: PLACES, OBJECT: OBJECTS, LIST: LISTS, CONSTANT: ["START", "HERO", "FIXED"] };

function generateGame(pick: <T>(items: T[]) => T): string {
  const statement = (): string => pick(STATEMENTS).replace(/NEW|PLACE|OBJECT|LIST|CONSTANT/g, (part) => pick(PARTS[part]));
  const body = (): string => Array.from({ length: pick([2, 4, 8]) }, statement).join(";\n    ");
  const rules = Array.from({ length: 16 }, (_, at) => `rule${at}(ctx, a, b) { let mine = ${pick(NEW)}, it = mine, row = [mine];\n    ${body()} }`);
  return `${CONSTANTS} return class extends Game {
    static moves = { act: ["integer", "integer", "integer"] };
    d = {}; kept = { n: 0, list: [] }; l = [{ n: 0 }];
    act(ctx, rule, a, b) { this["rule" + rule](ctx, a, b); }
    ${rules.join("\n")} }`;
}

/** A copy by JSON, which throws for a number that JSON lacks. */
const copied = (value: unknown): any => JSON.parse(JSON.stringify(value, (_, it) => (Number.isNaN(it) ? assert.fail() : it)));

const objectsIn = (value: any): object[] => (Object(value) === value ? [value, ...Object.values(value).flatMap(objectsIn)] : []);

/** Plays a move with no part of the package, in a new program. It gives the next state, and the news unless the move throws. */
function playPlainly(source: string, state: object, args: number[]): [object, unknown[] | null] {
  const Plain = new Function("Game", "Illegal", `"use strict"; ${source}`)(class {}, Error);
  const [game, news] = [Object.assign(new Plain(), copied(state)), [] as unknown[]];
  const stored = objectsIn(game);
  try {
    game.act({ tell: (it: unknown) => news.push(copied(it)) }, ...args);
    copied(stored); // what a rule gives a stored object must be storable, even if it then removes that object
    return [copied(game), news];
  } catch {
    return [state, null];
  }
}

test("generated rules do the same to plain objects, to a running copy, to a predicted one and to one that restarts", () => {
  let taken = 0;
  for (let seed = 1; seed <= Number(process.env.SEEDS ?? 100); seed++) {
    let dice = seed * 7919;
    const pick = <T>(items: T[]): T => items[(dice = (dice * 48271) % 2147483647) % items.length];
    const move = (): number[] => [16, 4, 4].map((count) => pick([...Array(count).keys()]));
    const running = new Copy(generateGame(pick));
    running.order("load", 1, 1, null);
    let [plain, news]: [object, unknown] = [JSON.parse(running.save()), null];
    for (let turn = 0; turn < 30; turn++) {
      const [args, restarted] = [move(), running.restarted()];
      const where = `seed ${seed}, turn ${turn}: ${args}\n${running.shell.classes.get(1)!.prototype[`rule${args[0]}`]}`;
      for (const guess of [move(), args]) running.run("move", ["act", ...guess], "guess", 1);
      running.order("undo");
      running.run("move", ["act", ...args], "run", 1);
      const answer = running.play(...args);
      [plain, news] = playPlainly(running.source, plain, args);
      assert.deepEqual(isTaken(answer) ? (JSON.parse(answer || "{}").asked?.told ?? []) : null, news, `${where}\n${answer}`);
      assert.deepEqual([JSON.parse(running.save()), JSON.parse(running.seen(1))], [plain, plain], where);
      assert.deepEqual([restarted.play(...args), restarted.save()], [answer, running.save()], where);
      taken += Number(isTaken(answer));
    }
  }
  assert(taken > 1500, `only ${taken} moves were taken`);
});

test("a frozen or sealed object that a rule has stored is still that object", () => {
  const game = playing(`const cards = [1, 2, 3].map((n) => Object.freeze({ n })), deck = (this.d.deck = [...cards]);
    deck.splice(deck.indexOf(cards[0]), 1);
    const unit = Object.seal({ hp: 1 }); this.l.push(unit); unit.hp = 9`);
  assert.deepEqual([game.play(0, 0), game.save()], ["", '{"d":{"deck":[{"n":2},{"n":3}]},"l":[{"hp":9}]}']);
});

test("an object's getters and setters work until the rule that stores it ends", () => {
  const game = playing("this.d = { raw: 1, get hp() { return this.raw; }, set hp(it) { this.raw = Math.min(it, 10); } }; this.d.hp = 99");
  assert.deepEqual([game.play(0, 0), game.save()], ["", '{"d":{"raw":10,"hp":10},"l":[]}']);
});

test("an object that the same rule has stored is unchanged for Node's own comparison", () => {
  const game = playing(`const pot = (this.d = { wood: 1, gold: [2] });
    ctx.tell([Object.getOwnPropertySymbols(pot).length, isDeepStrictEqual(this.d, { wood: 1, gold: [2] })])`);
  assert.deepEqual(told(game.play(0, 0)), [0, true]);
});

test("a migration gets plain data, and what it asks for happens once", () => {
  const game = patched(playing(""), `ctx.tell(1); ctx.tell([isDeepStrictEqual(old, { d: {}, l: [] }), old.hasOwnProperty("d")])`);
  assert.deepEqual(JSON.parse(game.run("migrate", null)).asked?.told, [1, [true, true]]);
});

test("a rule fills a large grid that it has stored in little more memory than a few copies", () => {
  const program = `import { playing } from "${new URL("copies.js", import.meta.url)}";
    const game = playing("this.l = Array.from({ length: a }, () => Array(a).fill(0)); for (let at = 0; at < a * a; at++) this.l[at % a][Math.floor(at / a)] = 1");
    process.exit(Number(game.play(1024, 0) !== "" || game.save().includes("0")));`;
  execFileSync("node", ["--max-old-space-size=96", "--input-type=module", "--eval", program], { stdio: "pipe" });
});
