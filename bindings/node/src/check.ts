/** Building a game's rules, and playing them with no network, for its own tests. */

import { createHash } from "node:crypto";

import { loadNative } from "./native.js";
import { openBridge } from "./peer.js";
import { plain } from "./rules.js";
import type { News, Outcome } from "./session.js";
import { Refused } from "./types.js";

/**
 * Builds the `.js` or `.ts` file whose default export extends `Game`, and returns the path of the module. By default
 * that is beside the file. It blocks for a few seconds, since it also tries the module's `start`.
 */
export function buildGame(rules: string, out = rules.replace(/(\.\w+)?$/, ".wasm")): string {
  if (!out.endsWith(".wasm")) throw new Refused("bad_request", `a module's name must end in .wasm, and ${out} does not`);
  const mistake = loadNative().buildGame(rules, out);
  if (mistake) throw new Refused("bad_request", mistake);
  return out;
}

/** A made-up player's key and account. */
export function player(name: string): string {
  return createHash("sha256").update(name).digest("hex");
}

/** What happens in a made-up world. Each method adds a step, and returns the script. */
export class Script {
  readonly #steps: unknown[] = [];

  play(key: string, name: string, ...args: unknown[]): this {
    return this.#then({ play: [key, plain([name, ...args])] });
  }

  join(key: string): this {
    return this.#then({ join: key });
  }

  leave(key: string): this {
    return this.#then({ leave: key });
  }

  commit(key: string, showdown: string, value: unknown = null): this {
    return this.#then({ commit: [key, showdown, plain(value)] });
  }

  wait(ms: number): this {
    return this.#then({ wait: ms });
  }

  /** The owner activates the module at that path. */
  activate(module: string): this {
    return this.#then({ activate: module });
  }

  toJSON(): unknown[] {
    return this.#steps;
  }

  #then(step: unknown): this {
    this.#steps.push(step);
    return this;
  }
}

/** How a script has ended. */
export interface Checked<G> {
  /** The last state, as plain data. */
  state: G;
  /** What became of each move. */
  outcomes: Outcome[];
  /** All the news, with what the rules have told and logged. */
  news: News[];
  /** A hash of every state on the way. Pin it, to notice when the rules change. */
  digest: string;
}

/** Plays a script on the module at that path, just as every peer would. */
export function checkDeterminism<G = any>(module: string, script: Script, { topic }: { topic?: string } = {}): Checked<G> {
  if (typeof module !== "string") throw new TypeError("`checkDeterminism` takes the path of a module, as `buildGame` returns it");
  return openBridge().game("script", { module, topic, steps: script });
}
