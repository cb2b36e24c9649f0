// When a page dials its dead gateways again, by a mock clock and with no browser.

import assert from "node:assert/strict";
import { it } from "node:test";

import { byWebTransport, mayDial } from "../dist/webtransport.js";

let [now, living] = [0, "last"];
performance.now = () => now;
globalThis.WebTransport = class {
  incomingBidirectionalStreams = ReadableStream.from([{ readable: ReadableStream.from([Uint8Array.of(0)]), writable: new WritableStream() }]);
  constructor(url) {
    this.closed = this.ready = url === living ? Promise.resolve() : Promise.reject();
  }
};

it("known_issue: a page finds a returned gateway within a minute, although the last to die stays away", async () => {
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

it("a page whose gateway holds finds the other within 20 s of its return", async () => {
  const { byWebTransport, mayDial } = await import("../dist/webtransport.js?afresh");
  const speaks = (url, isHolding) => new Promise((resolve) => byWebTransport(url, [], resolve, () => isHolding));
  /** The gateway "near" speaks every second. Returns whether "far" does within so many seconds. */
  const dialFor = async (seconds, isBack, isHolding) => {
    for (const end = now + 1000 * seconds; now < end; now += 1000) {
      living = "near";
      await speaks("near", isHolding);
      living = isBack ? "far" : null;
      if (mayDial("far") && (await speaks("far", isHolding))) return true;
    }
    return false;
  };
  assert.equal(await dialFor(90, false, false), false);
  assert.equal(await dialFor(10, false, true), false);
  assert.equal(await dialFor(21, true, true), true);
});
