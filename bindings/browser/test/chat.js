// A game whose state lists its moves.

import { daemon, moduleOf } from "./harness.js";

export const chatHost = () => daemon("host", "--game", moduleOf("chat"));

/** Opens it as `game`, and returns what was said once the outbox is empty. */
export const play = (page, link, inSession = false) =>
  page.evaluate(async ([link, inSession]) => {
    const client = await m.Client.join(link, { timeoutMs: 60_000, ...(inSession && { storage: sessionStorage }) });
    [globalThis.game, globalThis.news, globalThis.settled] = [new m.Session(client), [], []];
    game.on("news", (it) => (news.push(it.cause ?? it.type), it.type === "settled" && settled.push(it.value[1])));
    await game.until(() => game.isReady && game.unsettled === 0);
    return [...game.state.said];
  }, [link, inSession]);
