// A shared total, with the whole snapshot loop: counter DIR [TICKET]
// Each player adds 1 five times, and waits for a total of 10.

import { setTimeout as sleep } from "node:timers/promises";

import { Peer } from "murmuration-peer";

const SNAPSHOT_EVERY = 4; // the same in every copy; a real game takes one in thousands

/** Applies the stream to the total. Each turn of the loop starts from a snapshot. */
async function follow(peer: Peer): Promise<number> {
  for (let needed = 0; ; ) {
    const snapshot = await peer.snapshot(needed);
    if (!snapshot && needed) {
      await sleep(1000); // never play on past a gap
      continue;
    }
    let total = Number(snapshot?.data.toString() ?? 0);
    for await (const item of peer.events(snapshot)) {
      if (item.type === "desync" || (item.type === "gap" && item.reason === "lost")) {
        needed = item.type === "desync" ? item.position : item.through;
        break;
      }
      if (item.type !== "event") continue;
      if (item.payload.toString() === "add") total += 1;
      if (item.position % SNAPSHOT_EVERY === 0) {
        await peer.putSnapshot(item, Buffer.from(`${total}`)).catch((error) => {
          if (error.code !== "desync") throw error; // the stream tells of that too
        });
      }
      if (total >= 10) return total;
    }
  }
}

async function main(dataDir: string, ticket?: string) {
  const listen = "127.0.0.1:0"; // leave this out to play with other machines
  await using peer = await Peer.start({ dataDir, listen, ...(ticket ? { ticket } : { host: {} }) });
  if (!ticket) console.log(await peer.ticket());
  const game = follow(peer);
  await peer.live();
  await Promise.all([1, 2, 3, 4, 5].map(() => peer.publish("add")));
  console.log("total", await game);
}

void main(process.argv[2], process.argv[3]);
