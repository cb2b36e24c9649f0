// A game that does what its input says and prints what it is told. ../packages.py has the words.

import { createInterface } from "node:readline";

import { Client, GivenUp, Peer, Refused, Unknown } from "../../../bindings/node/dist/src/index.js";

const [world, dataDir, listen, contacts, ...place] = process.argv.slice(2);
const [position, history, checksum] = place.map(Number);
const options = { world, dataDir, listen, join: contacts.split(" "), noPortMapping: true };
const peer = world === "-" ? Client.fromDataDir(dataDir) : await Peer.start(options);
const say = (...words) => console.log(words.join(" "));

async function read() {
  try {
    for await (const it of peer.events({ position, history, checksum: checksum || undefined }, { allowGaps: true })) {
      const where = [it.position, it.history, it.checksum, it.time_ms];
      if (it.type === "event") say("event", ...where, it.broadcaster, it.payload.toString("hex"));
      else if (it.type === "presence") say(it.joined ? "joined" : "left", ...where, it.peer);
    }
  } catch (error) {
    if (!(error instanceof GivenUp)) throw error;
    say("given_up", error.stands);
  }
}

async function call(verb, ref, key, payload) {
  try {
    if (verb === "publish") {
      const receipt = await peer.publish(Buffer.from(payload, "hex"), key === "-" ? undefined : key);
      say(ref, "delivered", receipt.position);
    } else {
      const fate = await peer.lookUp(key);
      say(ref, fate.fate, fate.position);
    }
  } catch (error) {
    if (error instanceof Refused) say(ref, "refused");
    else if (error instanceof Unknown) say(ref, "unknown", error.key);
    else throw error;
  }
}

read();
for await (const line of createInterface({ input: process.stdin })) {
  if (line === "leave") break;
  call(...line.split(" "));
}
await peer.leave();
process.exit();
