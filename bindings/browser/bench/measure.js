// What a client costs in Chromium: `node bench/measure.js EVENTS_PER_S [TOPIC]`.
// Three daemons are the gateways, and the first publishes events of 100 bytes in the topics 0 to 99 by turns.

import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "../../node/dist/src/index.js";
import { endAll, openBrowser, world } from "../test/harness.js";

const SECONDS = 20;
const [rate, topic] = process.argv.slice(2);

const members = await world([[], [], []]);
const peer = Client.fromDataDir(members[0].data, { timeoutMs: 2000 });
const began = performance.now();
let sent = 0;
const load = setInterval(() => {
  for (; sent < ((performance.now() - began) * rate) / 1000; sent++) {
    peer.publish(Buffer.alloc(100), { topic: String(sent % 100) }).catch(() => {});
  }
}, 10);
try {
  const { browser, load: open } = await openBrowser();
  await sleep(SECONDS * 1000);
  const [link, joinsMs] = [await members[0].run("status", "--link"), []];
  let page;
  for (let visit = 0; visit < 5; visit++) {
    await page?.context().close();
    page = await (await browser.newContext()).newPage();
    const start = performance.now();
    await (await open(page)).evaluate(async ([link, topic]) => {
      globalThis.client = await m.Client.join(link, { start: "recent", topics: topic && [topic] });
      await client.publish("hello", { topic });
    }, [link, topic]);
    joinsMs.push(Math.round(performance.now() - start));
  }
  await page.evaluate(() => {
    globalThis.count = 0;
    (async () => {
      for await (const item of client) count += item.type === "event";
    })();
  });
  // A gateway serves a closed page until that has been silent for 20 s.
  await sleep(21_000);
  const tools = await browser.newBrowserCDPSession();
  const sum = (numbers) => numbers.reduce((a, b) => a + b);
  const busy = async (counts) => sum((await tools.send("SystemInfo.getProcessInfo")).processInfo.filter(counts).map((it) => it.cpuTime * 100));
  const totals = async () => [
    await busy(() => true),
    await busy((it) => it.type === "renderer"),
    await busy((it) => it.type.startsWith("network")),
    sum(await Promise.all(members.map(async (it) => (await it.status()).totals.client_bytes / 125))),
    await page.evaluate(() => count),
  ];
  const before = await totals();
  await sleep(SECONDS * 1000);
  const [all, pages, network, kbitPerS, eventsPerS] = (await totals()).map((it, at) => Number(((it - before[at]) / SECONDS).toFixed(1)));
  console.log(JSON.stringify({ linkToFirstReceiptMs: joinsMs, corePercent: { all, pages, network }, kbitPerS, eventsPerS }));
} finally {
  clearInterval(load);
  await endAll();
}
