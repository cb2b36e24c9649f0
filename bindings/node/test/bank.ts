/** Rules to test with, and their modules. */

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { buildGame, type Context, Game, Illegal } from "../src/index.js";

export class Bank extends Game {
  static moves = { pay: ["integer"], misbehave: ["string"] };
  static tables = ["paid"];
  paid: Record<string, number[]> = {};
  other: unknown = null;

  pay(ctx: Context, coins: number) {
    (this.paid[ctx.account] ??= []).push(coins);
  }

  helped(this: any) {
    return [structuredClone({ paid: this.paid, bag: [this.bag] }), this.paid.hasOwnProperty(9), this.bag.hasOwnProperty("a")];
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

  total(account: string): number {
    return (this.paid[account] ?? []).reduce((sum, it) => sum + it, 0);
  }
}

export class Bank2 extends Bank {
  static version = 2;
  static moves = { ...Bank.moves, forgive: [] };
  patched = true;

  forgive(ctx: Context) {
    delete this.paid[ctx.account];
  }
}

const folder = mkdtempSync(join(tmpdir(), "murmuration-rules-"));
process.on("exit", () => rmSync(folder, { recursive: true }));
let files = 0;

/** Builds a class from its own text and that of its bases, and returns the module's path. */
export function moduleOf(game: typeof Game): string {
  const lines = [`export default ${game.name};`];
  for (let it = game; it !== Game; it = Object.getPrototypeOf(it)) lines.unshift(String(it));
  const file = join(folder, `rules-${files++}.js`);
  writeFileSync(file, [`import { Game, Illegal } from "murmuration-peer";`, ...lines].join("\n"));
  return buildGame(file);
}
