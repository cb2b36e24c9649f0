/** What the game layer's files, which Node.js shares, need of a browser. */

export { type Call, type Client as Peer, firstTopic, internals } from "./client.js";
export { Refused, Stopped, Unknown } from "./errors.js";

export const soon = (work: () => void): void => void setTimeout(work);
export const warn = (text: string): void => console.warn(text);

/** As in Node.js, except that what a listener throws is reported and stops nothing. */
export class EventEmitter<Events extends Record<string, unknown[]>> {
  readonly #listeners: { [Name in keyof Events]?: Set<(...args: Events[Name]) => void> } = {};

  on<Name extends keyof Events>(name: Name, listener: (...args: Events[Name]) => void): this {
    (this.#listeners[name] ??= new Set()).add(listener);
    return this;
  }

  off<Name extends keyof Events>(name: Name, listener: (...args: Events[Name]) => void): this {
    this.#listeners[name]?.delete(listener);
    return this;
  }

  protected emit<Name extends keyof Events>(name: Name, ...args: Events[Name]): void {
    if (name === "error" && !this.#listeners[name]?.size) reportError(args[0]);
    for (const listener of [...(this.#listeners[name] ?? [])]) {
      try {
        listener(...args);
      } catch (error) {
        reportError(error);
      }
    }
  }
}
