/** Games that are given as source, and copies of them that need no peer. */

import { Game, Illegal, Shell } from "../src/rules.js";

process.removeAllListeners("warning"); // these rules fail on purpose

/** One program's copy of the game that `source` returns. */
export class Copy {
  readonly shell: Shell;
  version = 1;

  constructor(readonly source: string) {
    this.shell = new Shell(new Function("Game", "Illegal", `"use strict"; ${source}`)(Game, Illegal));
  }

  order = (...order: unknown[]) => this.shell.obey(JSON.stringify(order));
  run = (rule: string, call: unknown, verb = "run", index = 0) => this.order(verb, index, rule, call, ["ann", "ann", 0, 0, null]);
  play = (...args: unknown[]) => this.run("move", ["act", ...args]);
  save = () => this.order("save");
  seen = (index = 0) => JSON.stringify(this.shell.states[index]);

  restarted(): Copy {
    const copy = new Copy(this.source);
    copy.shell.obey(`["load",0,${(copy.version = this.version)},${this.save()}]`);
    return copy;
  }
}

/** A game with one move, which takes `a` and `b`. */
export const playing = (body: string, members = "") =>
  new Copy(`return class extends Game { static moves = { act: ["any", "any"] }; d = {}; l = []; ${members}; act(ctx, a, b) { ${body} } }`);
export const isTaken = (answer: string) => answer === "" || answer.startsWith('{"asked"');
export const told = (answer: string): any => JSON.parse(answer).asked?.told[0] ?? answer;

/** The same game with a second version, whose migration has that body. */
export const patched = ({ source }: Copy, body: string): Copy =>
  new Copy(`return class extends Game { static version = 2; static previous = (() => { ${source} })(); migrate(ctx, old) { ${body} } }`);
