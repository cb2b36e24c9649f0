/** What can go wrong. `docs/errors.md` lists the codes. */

export class MurmurationError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** The call had no effect, and never will. */
export class Refused extends MurmurationError {
  override name = "Refused";
}

/** The client is no longer running. */
export class Stopped extends Refused {
  override name = "Stopped";

  constructor(
    message: string,
    /** The code of what stopped it, such as `barred` or `given_up`. */
    override readonly cause: string,
  ) {
    super("stopped", message);
  }
}

/** The event may or may not be delivered. Publish it again with the same key. */
export class Unknown extends MurmurationError {
  override name = "Unknown";
}

export interface Problem {
  error: string;
  message: string;
}

export function errorOf({ error, message }: Problem): MurmurationError {
  return error === "unknown" ? new Unknown(error, message) : new Refused(error, message);
}
