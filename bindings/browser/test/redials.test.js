// When a page dials its dead gateways again, by a mock clock and with no browser.

import assert from "node:assert/strict";
import { it } from "node:test";

import { byWebTransport, mayDial } from "../dist/webtransport.js";

it("known_issue: a page finds a returned gateway within a minute, although the last to die stays away", async () => {
  let [now, living] = [0, "last"];
  performance.now = () => now;
  globalThis.WebTransport = class {
    incomingBidirectionalStreams = ReadableStream.from([{ readable: ReadableStream.from([Uint8Array.of(0)]), writable: new WritableStream() }]);
    constructor(url) {
      this.closed = this.ready = url === living ? Promise.resolve() : Promise.reject();
    }
  };
  /** Whether any gateway speaks within so many seconds. */
  const dialFor = async (seconds) => {
    for (const end = now + 1000 * seconds; now < end; now += 1000) {
      for (const url of ["first", "second", "last"]) {
        if (mayDial(url) && (await new Promise((resolve) => byWebTransport(url, [], resolve)))) return true;
      }
    }
    return false;
  };
  assert.equal(await dialFor(1), true);
  living = null;
  assert.equal(await dialFor(100), false);
  living = "second";
  await assert.rejects(async () => assert.ok(await dialFor(60), "the page still waits"), /the page still waits/);
  assert.equal(await dialFor(300), true);
});
