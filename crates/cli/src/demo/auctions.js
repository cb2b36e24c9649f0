// The visitor's part of the page: the open auctions, and what became of its latest bid.

const LOTS = 4;
const RAISE = 20;
const AUCTION_DAYS = 15;

const $ = (selector, within = document) => within.querySelector(selector);
const write = (node, text) => node.textContent !== text && (node.textContent = text);

/** The island on each card. An auction keeps its card, so that no button moves under the pointer. */
const lots = Array(LOTS).fill();

/** Whether the visitor's bid is on its way. */
export const isOpen = (bid) => Boolean(bid) && bid.position === null && !bid.failure;

/** Draws what the visitor's own peer reports. `name` gives a player's name, and `post` sends a request. */
export function drawMarket(report, name, post) {
  const { islands, day, coins, bid } = report;
  const forSale = (island) => islands[island]?.auction && name(islands[island].owner) !== "you";
  const waiting = [...islands.keys()].filter((island) => forSale(island) && !lots.includes(island));
  waiting.sort((a, b) => islands[a].auction.ends - islands[b].auction.ends);
  write($("#purse"), `you have ${coins} coins`);

  lots.forEach((shown, index) => {
    const island = (lots[index] = forSale(shown) ? shown : waiting.pop());
    const card =
      $("#auctions").children[index] ??
      $("#auctions").appendChild($("#lot").content.firstElementChild.cloneNode(true));
    const { good, auction } = islands[island] ?? {};
    const leader = auction?.bidder && name(auction.bidder);
    const offer = auction?.coins + RAISE;
    // A guess changes only what is shown. The coins move when the bid is final.
    const isGuessed =
      auction && isOpen(bid) && bid.tentative_ms !== null && bid.action.island === island;
    const best = isGuessed
      ? `${bid.action.coins} coins, you?`
      : `${auction?.coins} coins, ${leader ?? "no bid yet"}`;
    card.className = `lot ${!auction ? "empty" : isGuessed ? "tentative" : leader === "you" ? "yours" : ""}`;
    write($("b", card), auction ? `Island ${island}, ${good}` : "No auction");
    write($("span", card), auction ? best : "\u00a0");
    Object.assign($("progress", card), {
      max: AUCTION_DAYS,
      value: auction ? auction.ends - day : 0,
    });
    const button = $("button", card);
    write(button, auction ? `Bid ${offer}` : "Bid");
    button.disabled = !auction || leader === "you" || offer > coins || isOpen(bid);
    button.onclick = () => post(`bids/${island}/${offer}`);
  });
  if (bid) drawBid(report, name);
}

function drawStage(id, state, detail) {
  $(id).className = state;
  write($(`${id} span`), state ? detail : "");
}

function drawBid({ bid, islands }, name) {
  const { action, tentative_ms, final_ms, position, failure } = bid;
  write($("#bid"), `${action.coins} coins for island ${action.island}`);
  drawStage("#sent", "reached", "by your peer");
  drawStage("#tentative", tentative_ms === null ? "" : "reached", `${tentative_ms} ms`);
  drawStage("#final", position ? "reached" : "", `${final_ms} ms, event ${position}`);

  const { owner, auction } = islands[action.island];
  const leader = auction?.bidder && name(auction.bidder);
  let outcome =
    tentative_ms === null ? "It is on its way." : "Most likely in. The council is voting on it.";
  if (failure) outcome = `${position ? "Every peer turned it down" : "Not published"}: ${failure}.`;
  else if (position && leader === "you") outcome = "You have the best bid, at every peer.";
  else if (position && leader) outcome = `You were outbid by ${leader}, and have your coins back.`;
  else if (position && owner && name(owner) === "you") outcome = "You won the island.";
  else if (position) outcome = "That auction is over.";
  write($("#outcome"), outcome);
}
