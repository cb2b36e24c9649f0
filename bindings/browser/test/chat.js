// A game whose state lists its moves.

/** Opens it as `game`, and returns what was said once the outbox is empty. */
export const play = (page, link, inSession = false) =>
  page.evaluate(async ([link, inSession]) => {
    class Chat extends m.Game {
      static moves = { say: ["string"] };
      said = [];
      say(ctx, text) {
        this.said.push(text);
      }
    }
    const client = await m.Client.join(link, { timeoutMs: 60_000, ...(inSession && { storage: sessionStorage }) });
    [globalThis.game, globalThis.news, globalThis.settled] = [new m.Session(client, Chat), [], []];
    game.on("news", (it) => (news.push(it.cause ?? it.type), it.type === "settled" && settled.push(it.value[1])));
    await game.until(() => game.isReady && game.unsettled === 0);
    return [...game.state.said];
  }, [link, inSession]);
