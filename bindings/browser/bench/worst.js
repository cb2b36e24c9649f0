// How long another player's endless move holds up a page: `node bench/worst.js`.

import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { buildGame } from "../../node/dist/src/index.js";
import { ask, daemon, endAll, newFolder, openBrowser } from "../test/harness.js";

const BODIES = {
  nothing: "",
  loop: "for (;;);",
  write: "for (let row = 0; ; row++) this.rows[row] = row;",
  copy: "for (const bytes = new Uint8Array(30e6); ; ) bytes.copyWithin(1, 0);",
};

const folder = newFolder();
mkdirSync(folder);
writeFileSync(
  join(folder, "rules.js"),
  `import { Game } from "murmuration-peer";
  export default class extends Game {
    static tables = ["rows"];
    static moves = { ${Object.keys(BODIES).map((it) => `${it}: []`)} };
    rows = {};
    ${Object.entries(BODIES).map(([name, body]) => `${name}() { ${body} }`).join("\n")}
  }`,
);
try {
  const host = await daemon("host", "--game", buildGame(join(folder, "rules.js"), join(folder, "rules.wasm")));
  const page = await (await openBrowser()).tab();
  await page.evaluate(async (link) => {
    globalThis.game = new m.Session(await m.Client.join(link));
    await game.until(() => game.isReady);
    let last = performance.now();
    setInterval(() => ([globalThis.longestMs, last] = [Math.max(globalThis.longestMs, performance.now() - last), performance.now()]), 4);
  }, await host.run("status", "--link"));
  for (const name of Object.keys(BODIES)) {
    const times = [];
    while (times.length < 3) {
      await page.evaluate(() => (globalThis.longestMs = 0));
      const { position } = await ask(host, "moves", { method: "POST", body: JSON.stringify([name]) });
      await page.evaluate((position) => game.until(() => game.position >= position), position);
      // The pools fill again.
      await sleep(2500);
      times.push(Math.round(await page.evaluate(() => longestMs)));
    }
    console.log(`${name}: the page stood still for ${times.join(", ")} ms`);
  }
} finally {
  await endAll();
}
