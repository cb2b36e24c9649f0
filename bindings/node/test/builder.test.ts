/** Generated rules are refused with a file and a line, or do what they do under TypeScript's compiler and Node.js. */

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";

import ts from "typescript";

import { buildGame, checkDeterminism, Illegal, player, Script } from "../src/index.js";

const SEEDS = Number(process.env.SEEDS ?? 60);
const MOVES = 4;

/** Each word in capitals stands for one of its choices. A declaration defines `x#`, whose value the state then holds. */
const PARTS: Record<string, string[]> = {
  DECLARATION: [
    "EXPORT enum x# { A = MEMBER, B = MEMBER, C = NUMBER, D }",
    "enum x# { A = MEMBER, 'b c' = A } enum x# { D = MEMBER, E = A }",
    "enum x# { Ore = TEXT, Usual = Ore, Gem = `${Ore}${NUMBER}` } namespace x# { export const extra = NUMBER; }",
    "DECLARE const enum k# { A = 1 << 3, B, C = 'c', D = A | B } const x# = [k#.B, k#['C'], k#.D];",
    "const x# = (() => { enum Inner { A = MEMBER, B = NUMBER } return { ...Inner }; })();",
    "EXPORT namespace x# { INSIDE; export const last = shared; }",
    "namespace x# { INSIDE; } namespace x# { export const later = SEEN; }",
    "namespace x#.deep { INSIDE; } namespace x#.deep { export const later = SEEN; }",
    "namespace n# { export const { a, b: [c = NUMBER] } = { a: MEMBER, b: [] as number[] }; } import x# = n#.c;",
    "function f#() { return f#.rate; } namespace f# { export const rate = NUMBER; } const x# = f#();",
    "class c# { before = next(); declare unset: 1; maybe?: 1; constructor(readonly a = next(), public b = MEMBER) {} } const x# = Object.entries(new c#()).map(String);",
    "abstract class a#<T> { static count = next(); abstract gone: T; static { a#.count += NUMBER; } } const x# = [a#.count, 'gone' in a#.prototype];",
    "const x# = [String.raw`a\\n${NUMBER}RAW`, <number>NUMBER, (TEXT satisfies string)!.length];",
  ],
  INSIDE: [
    "export const shared = NUMBER",
    "export const own = MEMBER",
    "const shared = NUMBER; export const twice = 2 * shared",
    "export enum Kind { A = MEMBER } export const first = Kind.A",
    "function rate() { return NUMBER; } export namespace inner { export const value = rate(); }",
    "export KEYWORD own = 1; export const seen = own",
  ],
  SEEN: ["shared", "NUMBER", "MEMBER", "TEXT"],
  KEYWORD: ["const", "const", "let"],
  RAW: ["", "", "", "<b>", "</script>"],
  EXPORT: ["", "export"],
  DECLARE: ["", "declare"],
  MEMBER: ["NUMBER", "TEXT"],
  NUMBER: ["7", "-1.5", "2 ** 40", "7 % -4", "-9 >>> 28", "~5", "Item.Two", "Item['Two'] + 1", "count", "(count)", "next()", "'abc'.length", "1e21"],
  TEXT: ["'Ore'", "'A'", "Item.Ore", "usual", "(usual)", "usual + '!'", "`${usual}${count}`", "'é' + 1e21"],
  FIELD: ["[next(), next()]", "deck.splice(0, 2)", "{ 10000000000: 1, 9999999999: 2 }", "{ hp: 1 }", "{ hp: 1 }", "{ hp: 1, get isLow() { return this.hp < 3; } }"],
  STATEMENT: [
    "this.log.push(MEMBER)",
    "this.own.hp += 2",
    "this.log.push(this.own.isLow ?? null, this.doubled)",
    "this.pay(at)",
    "this.pay(NUMBER)",
    "console.log({ id: 1n }); console.assert(true)",
    "this.log.push(String(structuredClone([/a/g, new Map([[1, 2]]).size, new TypeError('t')])))",
    "if (at % 2) throw new Illegal('odd')",
  ],
  MOVE: ["act", "act", "act", "act", "act", "act", "right", "left", "start"],
};

function generate(seed: number): { text: string; move: string } {
  let dice = seed * 7919 + 1;
  const expand = (code: string): string =>
    code.replace(/\b[A-Z]{3,}\b/g, (name) => (name in PARTS ? expand(PARTS[name][(dice = (dice * 48271) % 2147483647) % PARTS[name].length]) : name));
  const [move, statements] = [expand("MOVE"), expand("STATEMENT; STATEMENT; STATEMENT;")];
  const text = `import { Game, Illegal } from "murmuration-peer";
    import { Item } from "./items.js";
    let last = 0;
    const next = () => ++last, usual = "Ore", count = 3, shared = 100, deck = [1, 2, 3, 4];
    ${[0, 1].map((at) => expand("DECLARATION").replaceAll("#", String(at))).join("\n")}
    export default class extends Game {
      static moves = { ${move}: ["integer"] };
      seen: unknown = JSON.parse(JSON.stringify([x0, x1]));
      own: any = ${expand("FIELD")};
      log: unknown[] = [];
      get doubled() { return 2 * this.log.length; }
      async pay(price: number) { if (price > 2) throw new Illegal("dear"); this.log.push(price); }
      ${move}(ctx: unknown, at = 0) { if (Array.isArray(this.own) || !this.own.hp) this.own = { hp: 1, was: this.own }; ${statements.replaceAll("next()", "4")} }
    }`;
  return { text, move };
}

/** Plays on one object, which is made again without a move that has thrown or left a promise rejected. */
async function inNode(file: string, move: string): Promise<[unknown, boolean[]]> {
  const [taken, quiet] = [[] as boolean[], console.log];
  const replay = async (moves: number[]) => {
    const game = new (await import(`${pathToFileURL(file)}?${taken.length}-${moves}`)).default();
    const [pay, payments] = [game.pay, [] as Promise<void>[]];
    Object.defineProperty(game, "pay", { value: (price: number) => payments.push(pay.call(game, price)) });
    console.log = () => {};
    try {
      for (const at of moves) game[move]({}, at);
    } finally {
      console.log = quiet;
      await Promise.all(payments);
    }
    return JSON.parse(JSON.stringify(game));
  };
  const kept = () => [...taken.keys()].filter((at) => taken[at]);
  while (taken.length < MOVES) taken.push(await replay([...kept(), taken.length]).then(Boolean, (it) => (assert(it instanceof Illegal, it), false)));
  return [await replay(kept()), taken];
}

test("generated rules are refused, or agree with Node.js", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "murmuration-"));
  t.after(() => rmSync(folder, { recursive: true }));
  mkdirSync(join(folder, "node_modules"));
  symlinkSync(process.cwd(), join(folder, "node_modules", "murmuration-peer"), "junction");
  writeFileSync(join(folder, "package.json"), `{ "type": "module" }`);
  writeFileSync(join(folder, "items.ts"), `export enum Item { Ore = "Ore", Two = 2 }`);
  const games = Array.from({ length: SEEDS }, (_, seed) => ({ ...generate(seed), file: join(folder, `game${seed}.ts`) }));
  for (const { file, text } of games) writeFileSync(file, text);
  const options = { target: ts.ScriptTarget.ES2022, module: ts.ModuleKind.NodeNext, strict: true, types: [], skipLibCheck: true };
  const program = ts.createProgram(games.map((it) => it.file), options);
  program.emit();

  let [agreed, refused] = [0, 0];
  for (const { file, text, move } of games) {
    if (program.getSemanticDiagnostics(program.getSourceFile(file)).length > 0) continue;
    let module;
    try {
      module = buildGame(file);
    } catch (error) {
      assert.match((error as Error).message, /game\d+\.ts:\d+/, text);
      refused += 1;
      continue;
    }
    const script = new Script();
    for (let at = 0; at < MOVES; at++) script.play(player("ann"), move, at);
    const { state, outcomes } = checkDeterminism(module, script);
    const found = [JSON.parse(JSON.stringify(state)), outcomes.map((it) => it.ok)];
    assert.deepEqual(found, await inNode(file.replace(/ts$/, "js"), move), text);
    agreed += 1;
  }
  assert(agreed > SEEDS / 3 && refused > SEEDS / 10, `${agreed} agreed, and ${refused} were refused`);
});
