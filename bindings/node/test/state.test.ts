/** A running state is what its snapshot would load, whatever the rules do and the players send. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { types } from "node:util";

import { Copy, isTaken, patched, playing, told } from "./copies.js";

const BUILTINS = [Object, Array, Function, String, Number].flatMap((it) => [it, it.prototype, it.prototype.toString]);
const builtins = () => BUILTINS.map((it) => Reflect.ownKeys(it).map((key) => [key, Reflect.getOwnPropertyDescriptor(it, key)]));
const deeper = <T>(frames: number, work: () => T): T => (frames > 0 ? [deeper(frames - 1, work)][0] : work());

const KEYS = ["b", "a", "10", "9", "", "__proto__", "constructor", "prototype", "toString", "toJSON", "length", "error", "keys", "call", "moves"];
const INDICES = [0, 0, 1, 2, -1, 0.5, 2 ** 31, 2 ** 32 - 2, 2 ** 32 - 1, 2 ** 32];
const PLACES = `this.d[a] | this.d[a][b] | (this.d[a] ??= {})[b] | ((this.d[a] ??= {})[b] ??= {})[a] | (this.d[b] = [])[a] | this.l[a] | this.l[a][b]
  | this.l[this.l.length] | this.kept | this.checked | this.kept[a] | this[a][b]`.split("|");
const VALUES = `a | b | -0 | NaN | undefined | "\\ud800" | {} | [] | { z: 1, [a]: { y: [b], x: 2 } } | [{}, [a]] | local | START | START.bag | FROZEN
  | this.l.pop() | this.d[b] | this.kept | { ...this.kept } | Object.keys(this.d[a] ?? this.kept) | JSON.stringify(START) | [this.kept, this.kept]
  | new Map() | Object.getOwnPropertyDescriptor(this, "l").value.push(1) | this.depth(roll)`.split("|");
const OTHERS = `delete this.d[a] | this.l.reverse() | this.l.length = 0 | this.l.unshift(local) | this.kept = START, this.kept.bag.push(a) | this.d = {}
  | local[a] = [b], this.d[b] = local | (local[a] ??= {})[b] = roll
  | ctx.after(1, "act", this.kept, a) | ctx.tell(this.l) | if (roll % 2) throw new Illegal("no") | if (roll % 5 === 0) throw b`.split("|");

function generateGame(pick: <T>(items: T[]) => T): string {
  const statement = () => pick([`${pick(PLACES)} = ${pick(VALUES)}`, `${pick(PLACES)} = ${pick(VALUES)}`, pick(OTHERS)]);
  const body = () => `const local = { n: 1, m: {} }; ${Array.from({ length: pick([1, 1, 2, 3]) }, statement).join("; ")};`;
  const rules = () => Array.from({ length: 12 }, (_, at) => `rule${at}(ctx, a, b, roll) { ${body()} }`).join("\n");
  return `const START = { gold: 1, bag: [] }, FROZEN = Object.freeze({ inner: {} });
    class Base extends Game {
      ${pick(["kept = {};", "kept = START;", "constructor() { super(); this.kept = [[]]; }"])}
      get checked() { return this.kept; }
      set checked(value) { this.kept = value; }
      depth(calls) { return calls > 0 ? this.depth(calls - 1) + 1 : 0; }
    }
    class First extends Base {
      static moves = { act: ["integer", "any", "any", "integer"] };
      l = []; d = {};
      act(ctx, rule, ...args) { this["rule" + rule](ctx, ...args); }
      ${rules()}
    }
    return class extends First {
      static version = 2; static previous = First;
      added = START;
      ${pick(["", "migrate(ctx, old) { super.migrate(ctx, old); for (const key in old.d) (this.added[key] ??= {}).keys = key; }"])}
      ${rules()}
    }`;
}

test("a running copy, a predicted one and one that restarts after each rule agree on generated games", () => {
  const pristine = builtins();
  let taken = 0;
  for (let seed = 1; seed <= 60; seed++) {
    let dice = seed * 7919;
    const pick = <T>(items: T[]) => items[(dice = (dice * 48271) % 2147483647) % items.length];
    const running = new Copy(generateGame(pick));
    let restarted = running.restarted();
    running.order("load", 1, 1, null);
    const argument = () => pick<unknown>(pick([KEYS, KEYS, INDICES, [{ message: { toString: 1 } }, [[]], null]]));
    const move = () => ["act", pick([...Array(12).keys()]), argument(), argument(), pick([0, 1, 2, 4, 996, 997, 998, 9000])];
    for (let turn = 0; turn < 80; turn++) {
      const [rule, call] = turn === 40 ? ["migrate", null] : ["move", move()];
      const [before, where] = [running.seen(), `seed ${seed}, turn ${turn}: ${JSON.stringify(call)}\n${running.source}`];
      running.run("move", move(), "guess", 1);
      running.run(rule, call, "guess", 1);
      running.order("undo");
      const answer = running.run(rule, call);
      assert.equal(deeper(3000, () => restarted.run(rule, call)), answer, where);
      assert(isTaken(answer) || (rule === "move" && running.seen() === before), where);
      if (isTaken(answer)) taken += Number(running.run(rule, call, "run", 1) === "");
      if (rule === "migrate") restarted.version++;
      restarted = restarted.restarted();
      assert.deepEqual([restarted.save(), restarted.seen(), running.seen(1)], [running.save(), running.seen(), running.seen()], where);
      assert.deepEqual(Object.keys(running.shell.states[0].l), Object.keys(restarted.shell.states[0].l), where);
    }
    assert.deepEqual(builtins(), pristine);
  }
  assert(taken > 1000, `only ${taken} moves were taken`);
});

test("any name is an ordinary key of an object that the same rule has stored", () => {
  const rules = [
    "this.d.x ??= {}; this.d.x[a] ??= {}; this.d.x[a][b] = 1",
    "((this.d.x ??= {})[a] ??= {})[b] = 1",
    "const d = (this.d = {}), x = (d.x = {}); if (!(a in x)) x[a] = {}; x[a][b] = 1",
    "this.l = []; this.l.push({ x: null }); this.l[0].x = {}; (this.l[0].x[a] ??= {})[b] = 1; this.d = this.l.pop()",
  ];
  for (const [rule, key] of rules.flatMap((rule) => KEYS.map((key) => [rule, key]))) {
    const game = playing(rule);
    assert.equal(game.play(key, "error"), "");
    assert.equal(game.restarted().save(), `{"d":{"x":{"${key}":{"error":1}}},"l":[]}`);
  }
});

test("a move that writes to a built-in object or to the game's class is refused, and leaves no trace", () => {
  const pristine = builtins();
  const paths = [["__proto__", "error"], ["__proto__", "toString"], ["constructor", "hasOwn"], ["toString", "call"]];
  for (const rule of ["const totals = {}; (totals[a] ??= {})[b] = 1", "this.l[a][b] = 1", "ctx.account[a][b] = 1"]) {
    for (const path of paths) assert.match(playing(rule).play(...path), /inherited key|of undefined/);
  }
  assert.deepEqual(builtins(), pristine);
  const game = playing("this[a][b] = 1");
  assert.deepEqual([game.play("constructor", "moves"), game.play("act", "x"), game.play("d", "x")].map(isTaken), [false, false, true]);
});

test("a program may add to a built-in object between rules", (t) => {
  const game = playing("this.l.push(this.l.added)");
  game.play(0, 0);
  Object.assign(Array.prototype, { added: 7 });
  t.after(() => Reflect.deleteProperty(Array.prototype, "added"));
  assert.equal(game.play(0, 0), "");
});

test("a name that the state holds is an ordinary key too, in a rule and in a migration", () => {
  const count = (from: string) => `this.n = {}; for (const name of ${from}) (this.n[name] ??= []).push(1)`;
  for (const [from, key] of ["$.l", "Object.keys($.d)"].flatMap((from) => KEYS.map((key) => [from, key]))) {
    const game = patched(playing(`if (b) { ${count(from.replace("$", "this"))} } else this.d[a] = this.l.push(a)`), count(from.replace("$", "old")));
    assert.deepEqual([game.play(key, false), game.play(0, true)], ["", ""]);
    assert(game.save().endsWith(`"n":{"${key}":[1]}}`), key);
    assert.deepEqual([game.run("migrate", null), game.save()], ["", `{"n":{"${key}":[1]}}`]);
  }
});

test("an object that the same rule has stored is still the rule's own, and its keys are sorted from the next rule on", () => {
  const game = playing(`if (b) return ctx.tell(Object.keys(this.d));
    const bid = { who: 1, coins: 2 }; this.l.push(bid); bid.at = 3;
    const d = (this.d = {}); for (let at = a; at > 0; at--) this.d["k" + at] = at;
    ctx.tell([this.l.at(-1) === bid, this.d === d, Object.keys(this.l.at(-1)), Object.keys(this.d)]);`);
  for (const length of [3, 500]) {
    const keys = Array.from({ length }, (_, at) => `k${length - at}`);
    assert.deepEqual(told(game.play(length, false)), [true, true, ["who", "coins", "at"], keys]);
    assert.deepEqual(told(game.play(length, true)), keys.sort());
  }
});

test("an array refuses every key that its snapshot would drop, before a loop can meet it", () => {
  for (const array of ["this.l", "(this.l = [])", "[]"]) {
    const game = playing(`const l = ${array}; l[a] = 1; this.d.l = l; this.d.l.forEach(() => {})`);
    for (const index of [-1, 0.5, 1, "x", 2 ** 32 - 2, 2 ** 32 - 1, 2 ** 32]) assert(!isTaken(game.play(index, 0)), `${array}[${index}]`);
  }
});

test("a constant that a rule stores and then changes is the same for the next rule", () => {
  const stores = ["this.l = [it]", "this.l = [null]; this.l[0] = it", "this.l = [0]; this.l.fill(it)", "this.l = [0]; this.l.unshift(it)"];
  for (const [store, lock] of stores.flatMap((it) => ["", "Object.seal", "Object.freeze"].map((lock) => [it, lock]))) {
    const game = playing(`const it = this.constructor.SOLDIER; ${store}; this.l[0].hp += 5`, `static SOLDIER = ${lock}({ hp: 10 })`);
    const [answer, stored] = lock === "Object.freeze" ? [/read only property 'hp'/, undefined] : [/^$/, { hp: 15 }];
    for (const it of [game.play(0, 0), game.play(0, 0)]) assert.match(it, answer);
    assert.deepEqual(JSON.parse(game.save()).l[0], stored);
  }
});

test("a move cannot reach the prototype of an array that its rule has stored", () => {
  const game = playing("this.l = [[0]]; this.l[a][b] = 1; this.l.push(2)");
  assert.deepEqual([game.play("__proto__", "push"), game.play(0, 0)].map(isTaken), [false, true]);
});

test("a move cannot delete from a built-in object", () => {
  assert.match(playing("delete ({})[a][b]").play("__proto__", "__proto__"), /inherited key/);
  assert(Object.hasOwn(Object.prototype, "__proto__"));
});

test("a game's class may build a table at its first use", () => {
  assert.equal(playing("this.l = this.constructor.prices", "static get prices() { return (this.built ??= [7]); }").play(0, 0), "");
});

test("an inner part of a constant is as it was for the next rule, even if the constant is frozen", () => {
  const rules = ["const hero = (this.d[a] = HERO); hero.bag.push(a)", "const { bag } = HERO; this.d[a] = HERO; bag.push(a)"];
  for (const [rule, lock] of rules.flatMap((it) => ["", "Object.freeze"].map((lock) => [it, lock]))) {
    const game = playing(`const { HERO } = this.constructor; ${rule}`, `static HERO = ${lock}({ bag: [] })`);
    assert.deepEqual([game.play("a", 0), game.play("b", 0), JSON.parse(game.save()).d.b.bag], ["", "", ["b"]]);
  }
});

test("a constant that a migration stores and then changes is as it was for the next one", () => {
  const migrations = ["this.d = old.d; this.d.x = START; this.d.x.gold++", "for (const it of [old.d]) { it.x = START; it.x.gold++; } this.d = old.d"];
  migrations.push("const d = structuredClone(old.d); d.x = START; d.x.gold++; this.d = d", `structuredClone([old.d]); ${migrations[1]}`);
  const plainUses = ['old.d.hasOwnProperty("x")', "`${old.d}`", "Object.freeze(old)", "Object.seal(old)", 'if (!("valueOf" in old)) throw 0'];
  plainUses.push('Object.defineProperty(old, "it", { get: () => 1 }); ({ ...old }); old.it', "old[Symbol()] = 1", "old.l = []; old.l[3] = 0");
  plainUses.push('structuredClone(new Map([["d", old.d]])).get("d").x', "structuredClone({ d: old.d, s: new Set([old.d]), n: NaN }).s.size");
  plainUses.push("const loop = [old.d, undefined]; loop.push(loop); structuredClone(loop)", "old.l[0] = old.d; if (old.l.indexOf(old.d)) throw 0");
  migrations.push(...plainUses.map((it) => `${it}; ${migrations[1]}`));
  migrations.push('const { d } = old; Object.defineProperty(d, "x", { value: START }); d.x.gold++; this.d = d');
  migrations.push("old.l.unshift(START); old.d.x = old.l.shift(); old.d.x.gold++; this.d = old.d");
  migrations.push("old.l.unshift(old.d); const [d] = old.l.splice(0, 1); d.x = START; d.x.gold++; this.d = d");
  for (const migration of migrations) {
    const game = new Copy(`const START = { gold: 1 }; ${patched(playing("this.d.x = null"), migration).source}`);
    for (const _ of ["predicted", "final"]) {
      game.order("load", 0, 1, null);
      assert.deepEqual([game.play(0, 0), game.run("migrate", null), game.save()], ["", "", '{"d":{"x":{"gold":2}}}']);
    }
  }
});

test("a constant that a migration stores after 50,000 objects is as it was for the next one", () => {
  const game = new Copy(`const START = { gold: 1 }; ${patched(playing(""), "old.l.forEach(() => {}); old.d.x = START; this.gold = ++old.d.x.gold").source}`);
  const saved = ["predicted", "final"].map(() => {
    game.order("load", 0, 1, { d: {}, l: Array(50_001).fill({}) });
    assert.equal(game.run("migrate", null), "");
    return game.save();
  });
  assert.deepEqual(saved, ['{"gold":2}', '{"gold":2}']);
});

test("a migration searches a long array, and drains it from its start, in little time", () => {
  const program = `import { patched, playing } from "${new URL("copies.js", import.meta.url)}";
    const game = patched(playing(""), "for (this.n = 0; !old.l.includes(0) && old.l.shift(); ) this.n++");
    game.order("load", 0, 1, { d: {}, l: Array(60_000).fill({}) });
    process.exit(Number(game.run("migrate", null) + game.save() !== '{"n":60000}'));`;
  execFileSync("node", ["--input-type=module", "--eval", program], { timeout: 120_000 });
});

test("known_issue: a migration that searches with a callback takes no trap for each item", () => {
  const trapped: boolean[] = [];
  Reflect.set(globalThis, "noteSearch", (array: object) => trapped.push(types.isProxy(array)));
  const game = patched(playing(""), "old.l.find((it, at, array) => noteSearch(array))");
  game.order("load", 0, 1, { d: {}, l: [1] });
  assert.equal(game.run("migrate", null), "");
  assert.throws(() => assert.deepEqual(trapped, [false, false]), assert.AssertionError);
  assert.deepEqual(trapped, [true, false]);
});

test("known_issue: a constant that a migration stores in an object of a cloned Map is as it was for the next one", () => {
  const migration = 'const d = structuredClone(new Map([[1, old.d]])).get(1); d.x = START; d.x.gold++; this.gold = d.x.gold';
  const game = new Copy(`const START = { gold: 1 }; ${patched(playing(""), migration).source}`);
  const saved = ["predicted", "final"].map(() => {
    game.order("load", 0, 1, null);
    assert.equal(game.run("migrate", null), "");
    return game.save();
  });
  assert.throws(() => assert.equal(saved[0], saved[1]), assert.AssertionError);
});

test("a game may have a getter with the name of a hook", () => {
  const game = playing("this.d = this.left", "get left() { return this.l.length; }");
  assert.equal(game.play(0, 0), "");
});

test("known_issue: a constant that a migration stores after a clone by another name is as it was for the next one", () => {
  const { source } = patched(playing(""), "clone(old.d); old.d.x = START; this.gold = ++old.d.x.gold");
  const game = new Copy(`const START = { gold: 1 }, clone = structuredClone; ${source}`);
  const saved = ["predicted", "final"].map(() => {
    game.order("load", 0, 1, null);
    assert.equal(game.run("migrate", null), "");
    return game.save();
  });
  assert.throws(() => assert.equal(saved[0], saved[1]), assert.AssertionError);
});

test("an object that the same rule has stored is unchanged for Node's own comparison", () => {
  const game = playing("const pot = (this.d = { wood: 1, gold: 2 }); ctx.tell(Object.getOwnPropertySymbols(pot).length)");
  assert.deepEqual(JSON.parse(game.play(0, 0)).asked.told, [0]);
});

test("known_issue: a new object keeps its prototype in a move whose text has an inherited name", () => {
  const game = playing("const pot = (this.d = {}); ctx.tell(Object.getPrototypeOf(pot) === Object.prototype)");
  assert.equal(told(game.play("a builder", 0)), true);
  assert.throws(() => assert.equal(told(game.play("a constructor", 0)), true), assert.AssertionError);
});

test("a refused move leaves no key on a constant array", () => {
  const game = playing("this.l = this.constructor.ROW; this.l[a] = b", "static ROW = [0]");
  for (const key of ["x", -1, 2 ** 32 - 2, "__proto__"]) game.play(key, {});
  assert.deepEqual(game.shell.states[0].constructor.ROW, [0]);
});

test("known_issue: a constant that a rule changes before the state has seen it is as it was for the next rule", () => {
  const game = playing("const hero = (this.d = {}); hero.bag = this.constructor.BAG; hero.bag.push(a)", "static BAG = []");
  assert.deepEqual([game.play("a", 0), game.play("b", 0)], ["", ""]);
  assert.throws(() => assert.deepEqual(JSON.parse(game.save()).d.bag, ["b"]), assert.AssertionError);
});

test("a change through a setter is undone", () => {
  const game = playing("this.gold = a; if (b) throw new Illegal('no')", "set gold(it) { this.d.gold = it; }");
  game.play(90, false);
  game.play(80, true);
  assert.equal(game.save(), '{"d":{"gold":90},"l":[]}');
});

test("a state that grows deeper with each move is refused before it cannot be saved or migrated", () => {
  const growths = ["end.next = { next: { next: {} } }", "end.next = this.l.pop() ?? {}; this.l.push({ next: { next: {} } })"];
  for (const growth of growths) {
    const { source } = playing(`let end = this.d; while (end.next) end = end.next; ${growth}`);
    const game = new Copy(`const First = (() => { ${source} })(); return class extends First { static version = 2; static previous = First }`);
    const answers = Array.from({ length: 400 }, () => game.play(0, 0));
    assert.equal(answers[300], "");
    assert.match(answers.at(-1)!, /nests too deeply/);
    assert.equal(game.restarted().run("migrate", null), "");
  }
});

/** The deepest recursion that a game takes, when its program has already used so many frames. */
function deepest(game: Copy, frames: number): number {
  let calls = 0;
  for (let step = 2 ** 16; step >= 1; step /= 2) if (deeper(frames, () => game.play(calls + step, 0)) === "") calls += step;
  return calls;
}

test("a game's methods nest as deeply in one program as in another", () => {
  const game = playing("this.fill(a)", "fill(left) { [left - 1].forEach((it) => it > 0 && this.fill(it)); }");
  assert.deepEqual([deepest(game, 0), deepest(game, 2000)], [999, 999]);
});

test("known_issue: a function that is no method of the game nests as deeply in one program as in another", () => {
  const game = playing("const fill = (left) => left > 0 && !fill(left - 1); fill(a)");
  assert.throws(() => assert.equal(new Set([0, 1000, 2000].map((it) => deepest(game, it))).size, 1), assert.AssertionError);
});

test("a migration reads sorted keys, and a later version's fields are checked at once", () => {
  const second = (members: string) =>
    new Copy(`class First extends Game { d = { b: { z: 1, y: 2 } } }
      return class extends Game { static version = 2; static previous = First; ${members} }`);
  const game = second("migrate(ctx, old) { this.keys = Object.keys(structuredClone(old.d).b); }");
  game.run("migrate", null);
  assert.equal(game.save(), '{"keys":["y","z"]}');
  assert.throws(() => second("index = new Map()"), /cannot hold a Map/);
});

test("a migration of a large state takes little more memory than a few copies", () => {
  const program = `import { Game, Shell } from "${new URL("../src/rules.js", import.meta.url)}";
    const { obey } = new Shell(class extends Game { static version = 2; static previous = Game; });
    const saved = JSON.stringify({ tiles: Array(200_000).fill({ k: 0, o: null, h: 1 }) });
    obey('["load",0,1,' + saved + "]");
    obey('["run",0,"migrate",null,[]]');
    process.exit(Number(obey('["save"]') !== saved));`;
  execFileSync("node", ["--max-old-space-size=128", "--input-type=module", "--eval", program]);
});

test("a snapshot has the bytes that release 427adc4f wrote, and those load", () => {
  const pinned = String.raw`{"d":{"cat":{"7":null,"wood":1,"gold":[0,0.1],"axe":false},"ann":{"7":null,"wood":1,"gold":[0,0.1],"axe":true}},"l":[{"who":"ann","at":{"y":1,"x":"\ud800é"}},{"who":"cat","at":{"y":1,"x":"\ud800é"}},{"who":"bob","at":{"y":1,"x":"\ud800é"}}]}`;
  const game = playing(`const stock = (this.d[a] ??= { wood: 1, gold: [-0, 0.1] }); stock.axe = b; stock[7] = null;
    this.l.unshift({ who: a, at: { y: 1, x: "\\ud800é" } }); if (b) delete this.d.bob`);
  for (const [name, flag] of [["bob", false], ["cat", false], ["ann", true]]) game.play(name, flag);
  assert.equal(game.save(), pinned);
  assert.equal(game.restarted().save(), pinned);
});

test("a copy of an object that the same rule has stored is saved as release 427adc4f saved it", () => {
  const game = playing("this.d.x = { price: 1, level: 2 }; this.l.push({ id: 0, ...this.d.x, at: 3 }); Object.assign(this.d, (this.z = { y: 1 }))");
  game.play(0, 0);
  assert.equal(game.save(), '{"d":{"x":{"price":1,"level":2},"y":1},"l":[{"id":0,"price":1,"level":2,"at":3}],"z":{"y":1}}');
});
