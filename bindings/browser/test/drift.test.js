// Generated rules and hostile moves give one hash on a member, a member that keeps being killed, and pages.
// The hash covers the state, the timers and the allowances, and so each rule's steps too.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { buildGame } from "../../node/dist/src/index.js";
import { ask, daemon, daemonIn, endAll, newFolder, openBrowser, until } from "./harness.js";

const SEEDS = process.env.SEEDS?.split(",").map(Number) ?? [1, 2, 3];
const [RULES, BURSTS, MOVES_EACH] = [24, 4, 160];

function dice(seed) {
  const below = (end) => ((seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) >>> 8) % end;
  return { below, pick: (items) => items[below(items.length)] };
}

/** Each `#` stands for a smaller expression. They lean on all that has made copies of native rules differ. */
const VALUES = ["a", "b", "a", "b", "7", "0.1", "ctx.now", "ctx.account", "this.total", "this.land[a]", "shared.count", "[].added"];
const EXPRESSIONS = [
  "# + #", "# * #", "# / #", "# % #", "(#) ** 0.3", "Math.sin(#)", "Math.exp(#)", "Math.hypot(#, #)", "(#) | 0", "[#, #]", "({ [#]: # })",
  "String(#).normalize('NFD').toUpperCase()", "Number(#).toString(36)", "JSON.stringify(#)", "JSON.parse(#)", "[#, #, #].sort()",
  "String(#).localeCompare(#)", "new Date(#).toJSON()", "String(new BigUint64Array(Float64Array.of(0 / #).buffer))", "[...new Set([#, #])]",
  "String(3n ** BigInt(Math.abs(# | 0) % 99))", "/(a*)*b/.test(#)", "Object.keys(this.land).slice(-2)", "down(#)", "(shared.count += 1)",
];
const STATEMENTS = [
  "this.land[#] = #;", "this.land[a] = #;", "this.land[b] = [#];", "delete this.land[#];", "this.total = Number(#) || 0;", "this.last = #;",
  "this.list.push(#), this.list.length > 9 && this.list.shift();", "ctx.tell(# ?? 0);", "Array.prototype.added = #;", "shared[#] = #;",
  "try { this.last = #; } catch (error) { this.last = String(error); }", "if (# > #) throw new Illegal(String(#));",
  "for (let i = 0; i < a; i++) this.total += i % 3;", "this.total = new Uint8Array(b).length;", "ctx.after(50, 'later', # ?? 0);",
  "if (a === 13) this.land = {};", "if (b === 13) this.total = Math.random();", "this.total = down(a) + down(b);",
];
const SMALL = [0, 1, 2, 3, 7, 13, -1, 0.5, 40, "7", "north", "", true, null, [1], { x: 1 }];
const HOSTILE = [400, 5000, 1e6, 2e9, 1e308, -1e308, 5e-324, 2 ** 53, "__proto__", "constructor", "\ud800", "é\0", "a".repeat(40), "[".repeat(900), "x".repeat(2000)];

function generate({ below, pick }) {
  const fill = (text, room) => text.replaceAll("#", () => (room > 0 && below(3) > 0 ? `(${fill(pick(EXPRESSIONS), room - 1)})` : pick(VALUES)));
  const body = (first = pick(STATEMENTS)) => [first, ...Array.from({ length: below(3) }, () => pick(STATEMENTS))].map((it) => fill(it, below(3))).join(" ");
  const names = Array.from({ length: RULES }, (_, it) => `rule${it}`);
  return `import { Game, Illegal } from "murmuration-peer";
    const shared = { count: 0 };
    const down = (depth) => (depth > 0 ? down(depth - 1) + 1 : 0);
    export default class extends Game {
      static tables = ["land"];
      static moves = { ${names.map((it) => `${it}: ["any", "any"]`)} };
      land = {}; list = []; total = 0; last = null;
      later(ctx, a, b = 3) { this.list.push(a); ${body().replaceAll("ctx.after", "Array.of")} }
      ${names.map((it, index) => `${it}(ctx, a, b) { ${body(STATEMENTS[index])} }`).join("\n")}
    }`;
}

const openGame = (page, link) =>
  page.evaluate(async (link) => {
    globalThis.game = new m.Session(await m.Client.join(link, { timeoutMs: 60_000 }));
    globalThis.reasons = [];
    await game.on("news", (it) => it.type === "move" && reasons.push(it.outcome.reason ?? "taken")).until(() => game.isReady);
  }, link);

describe("generated rules", { concurrency: true, timeout: 600_000 }, () => {
  let chromium;
  const reasons = [];
  before(async () => (chromium = await openBrowser()));
  after(endAll);

  async function play(seed) {
    const [random, folder] = [dice(seed), newFolder()];
    mkdirSync(folder);
    writeFileSync(join(folder, "rules.js"), generate(random));
    const host = await daemon("host", "--game", buildGame(join(folder, "rules.js")));
    const rejoin = () => daemonIn(join(folder, "guest"), "join", host.printed.ticket, "--follow-only", "--gateway");
    const pages = [await chromium.tab(), await chromium.tab()];
    await openGame(pages[0], host.printed.link);

    const argument = () => random.pick(random.below(6) > 0 ? SMALL : HOSTILE);
    const move = () => JSON.stringify([`rule${random.below(RULES)}`, argument(), argument()]);
    const damaged = () => Buffer.from(move()).map((it) => (random.below(9) > 0 ? it : random.below(256)));
    let guest = await rejoin();
    for (let burst = 0; burst < BURSTS; burst++) {
      const fromPage = pages[0].evaluate((moves) => Promise.allSettled(moves.map(async (it) => game.playJson(JSON.parse(it)))), Array.from({ length: 20 }, move));
      const events = Array.from({ length: MOVES_EACH }, () => (random.below(10) > 0 ? move() : damaged()));
      await Promise.all([fromPage, ...events.map((body) => ask(host, "events", { method: "POST", body }))]);
      guest.child.kill("SIGKILL");
      await once(guest.child, "exit");
      guest = await rejoin();
    }
    await openGame(pages[1], host.printed.link);

    // A hash covers the timers that come before its position, so one more event follows them.
    await ask(host, "moves", { method: "POST", body: "0" });
    const { position } = await host.status();
    assert(position >= BURSTS * MOVES_EACH);
    const atPage = (page) => page.evaluate(() => `${game.position} ${game.hash}`);
    const atMember = (member) => ask(member, "state?path=total").then((it) => `${it.position} ${it.hash}`);
    let all;
    const agree = async () => new Set((all = await Promise.all([atMember(host), atMember(guest), ...pages.map(atPage)]))).size === 1;
    await until(agree).catch(() => assert.fail(`seed ${seed}: ${all.join(", ")}`));
    assert.match(all[0], new RegExp(`^${position} [0-9a-f]{64}$`));
    reasons.push(...(await pages[0].evaluate(() => reasons)));
  }

  it("end in one hash at a member, a restarted member, a page that saw it all and a late one", async () => {
    await Promise.all(SEEDS.map(play));
    for (const ending of [/^taken$/, /steps/, /nest too deeply/, /memory/, /not a move/]) {
      assert(reasons.some((it) => ending.test(it)), `no move ended as ${ending}`);
    }
    assert(reasons.filter((it) => it === "taken").length > reasons.length / 5, "too few moves were taken");
  });
});
