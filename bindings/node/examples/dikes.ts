// Dikes, in which friends hold eight dikes against the sea: node dist/examples/dikes.js DIR [TICKET]
// `build N` raises a dike, and `watch N` secretly guards it from the next tide on. At each tide a storm
// lowers one dike, unless somebody guards it. The Python package's `dikes.py` is the same game.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { Lost, Peer, Refused } from "murmuration-peer";

const TIDE_MS = 8000;
const SNAPSHOT_EVERY = 5; // the same in every copy; a busy game takes one in thousands
// The keys are in sorted order, so that both languages encode a state as the same bytes.
const NEW = { dikes: [2, 2, 2, 2, 2, 2, 2, 2], opened_at: 0, players: 0, position: 0, tide: 0 };
const BUILD = /^build ([0-7])$/;
let watched = "0"; // this player's secret, and so no part of the world

/** Applies the stream. If it cannot go on, it returns the position of the snapshot that it needs. */
async function play(peer: Peer, world: typeof NEW): Promise<number | undefined> {
  const stream = peer.events(world.position);
  function awaitTide() {
    const start = world.tide * TIDE_MS;
    stream.wakeAt(start + TIDE_MS);
    const times = { commitByMs: start + TIDE_MS / 2, revealByMs: start + TIDE_MS };
    return peer.commitReveal({ name: "storm", after: world.opened_at, ...times }, watched);
  }

  let storm = awaitTide();
  for await (const item of stream) {
    if (item.type === "gap" && item.reason === "lost") return item.through;
    if (item.type === "desync") {
      console.log("This copy differs from the world's, and loads that.");
      return item.position;
    }
    if (item.type === "time") {
      const result = await storm;
      const face = result.roll(8);
      if (face && ![...result.values.values()].map(String).includes(`${face - 1}`)) {
        world.dikes[face - 1] = Math.max(0, world.dikes[face - 1] - 1);
      }
      [world.tide, world.opened_at] = [world.tide + 1, world.position];
      console.log(`${result.values.size} kept watch: ${JSON.stringify(world)}`);
      storm = awaitTide();
    } else if (item.type === "presence" || item.type === "event") {
      const move = item.type === "event" && BUILD.exec(item.payload.toString());
      if (item.type === "presence") {
        world.players += item.joined ? 1 : -1;
      } else if (move) {
        world.dikes[Number(move[1])] += 1;
        console.log(`${item.broadcaster.slice(0, 4)} has raised dike ${move[1]}`);
      }
      world.position = item.position;
      if (item.position % SNAPSHOT_EVERY === 0) {
        // If it is refused for a desync, the stream says so too.
        await peer.putSnapshot(item.position, JSON.stringify(world)).catch(() => {});
      }
    }
  }
}

async function follow(peer: Peer) {
  for (let needed: number | undefined = 0; needed !== undefined; ) {
    try {
      const saved: string | undefined = (await peer.snapshot(needed))?.data.toString();
      if (saved || needed === 0) needed = await play(peer, saved ? JSON.parse(saved) : structuredClone(NEW));
      else await sleep(1000); // never play on past a gap
    } catch (error) {
      if (error instanceof Lost) needed = error.through;
      else if (error instanceof Refused) return console.log(error.message); // such as `too_old`
      else throw error;
    }
  }
}

async function showGuesses(peer: Peer) {
  for await (const guess of peer.tentative()) {
    if (guess.type === "likely" && BUILD.test(guess.payload.toString())) {
      console.log(`${guess.broadcaster.slice(0, 4)} seems to be building`);
    }
  }
}

async function showStates(peer: Peer) {
  for await (const { state, reason } of peer.states()) console.log(`(${state}: ${reason})`);
}

async function main(dataDir: string, ticket?: string) {
  const listen = "127.0.0.1:0"; // leave this out to play with other machines
  const how = ticket ? { ticket } : { host: { presence: true } };
  await using peer = await Peer.start({ dataDir, listen, rules: "dikes 1", ...how });
  console.log("Type `build N`, `watch N`, `invite`, or a fresh ticket. Ctrl-D quits.");
  for (const task of [follow, showGuesses, showStates]) void task(peer);
  for await (const line of createInterface(process.stdin)) {
    try {
      if (line === "invite") console.log(await peer.ticket());
      else if (line.startsWith("murm")) await peer.useTicket(line);
      else if (line.startsWith("watch ")) watched = line.slice("watch ".length);
      else await peer.publish(line, { signal: AbortSignal.timeout(5000) });
    } catch (error) {
      console.log("Not now:", (error as Error).message);
    }
  }
}

void main(process.argv[2], process.argv[3]);
