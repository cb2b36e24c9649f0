// The page that `bench/moves/run.py` times: `player.js LINK`.

import { createInterface } from "node:readline";

import { endAll, openBrowser } from "../test/harness.js";

const page = await (await openBrowser(undefined, "10.0.0.2")).tab();
await page.evaluate(async (link) => {
  globalThis.game = new m.Session(await m.Client.join(link));
  await game.until(() => game.isReady);
}, process.argv[2]);
console.log("ready");
const move = async () => {
  const start = performance.now();
  if (!(await game.play("buy", 7, false)).ok) throw new Error("the move was refused");
  return String(performance.now() - start);
};
for await (const _ of createInterface(process.stdin)) console.log(await page.evaluate(move));
await endAll();
