/** The check for determinism, for a game's own tests. */

import { createHash } from "node:crypto";

import { openBridge } from "./peer.js";
import { type Game, type GameClass, Shell } from "./rules.js";
import type { Outcome } from "./session.js";

/** A made-up player's key and account. */
export function player(name: string): string {
  return createHash("sha256").update(name).digest("hex");
}

/** What happens in a made-up world. Each method adds a step, and returns the script. */
export class Script {
  readonly #steps: unknown[] = [];

  play(key: string, name: string, ...args: unknown[]): this {
    return this.#then({ play: [key, [name, ...args]] });
  }

  join(key: string): this {
    return this.#then({ join: key });
  }

  leave(key: string): this {
    return this.#then({ leave: key });
  }

  commit(key: string, showdown: string, value: unknown = null): this {
    return this.#then({ commit: [key, showdown, value] });
  }

  wait(ms: number): this {
    return this.#then({ wait: ms });
  }

  /** The owner activates the next version. */
  activate(): this {
    return this.#then("activate");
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
  state: G;
  /** What became of each move. */
  outcomes: Outcome[];
  /** A hash of every state on the way. Pin it, to notice when a version's rules change. */
  digest: string;
}

/** Plays a script in the ways in which peers differ, and throws `Refused` if the states do. It blocks for up to a second. */
export function checkDeterminism<G extends Game>(game: GameClass<G>, script: Script): Checked<G> {
  const shell = new Shell(game);
  return { ...openBridge().game("check", [shell.versions, script], shell.obey), state: shell.states[0] };
}
