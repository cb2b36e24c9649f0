//! A bot player. Only its *published* moves touch the world, so it may be as random as it likes.

use fastrand::Rng;
use murmuration_rules::PeerId;

use crate::{Action, Economy, Good, ISLANDS, Island, MAP_WIDTH};

/// A bot compares this many players' prices, however large the world is.
const SHOPS_TRIED: usize = 32;

/// Plays for one peer: settles near home, buys its upkeep, and haggles over islands.
#[derive(Debug)]
pub struct Bot {
    me: PeerId,
    rng: Rng,
}

impl Bot {
    /// A bot that plays as `me`.
    pub fn new(me: PeerId, seed: u64) -> Self {
        Self { me, rng: Rng::with_seed(seed) }
    }

    /// A sensible move. Others see the same openings, so it may yet lose a race.
    pub fn choose(&mut self, economy: &Economy) -> Action {
        let plan = match self.rng.u8(..100) {
            0..10 => self.claim(economy),
            10..13 => self.auction(economy),
            13..40 => self.bid(economy),
            40..85 => self.buy(economy),
            _ => None,
        };
        plan.unwrap_or_else(|| self.offer(economy))
    }

    /// How far an island is from the home that this bot's key picks.
    fn distance(&self, island: usize) -> usize {
        let home = usize::from(self.me.0[0]) % ISLANDS;
        let across = (home % MAP_WIDTH).abs_diff(island % MAP_WIDTH);
        across.pow(2) + (home / MAP_WIDTH).abs_diff(island / MAP_WIDTH).pow(2)
    }

    fn claim(&self, economy: &Economy) -> Option<Action> {
        let free = islands(economy, |island| island.owner.is_none());
        let island = free.min_by_key(|&island| self.distance(island))?;
        (economy.claim_price(self.me) <= economy.coins(self.me)).then_some(Action::Claim { island })
    }

    fn auction(&mut self, economy: &Economy) -> Option<Action> {
        let mine = islands(economy, |it| it.owner == Some(self.me) && it.auction.is_none());
        let island = mine.max_by_key(|&island| self.distance(island))?;
        Some(Action::Auction { island, reserve: self.rng.u32(10..40) })
    }

    fn bid(&mut self, economy: &Economy) -> Option<Action> {
        let open = islands(economy, |island| {
            let parties = island.auction.map(|auction| [island.owner, auction.bidder]);
            parties.is_some_and(|parties| !parties.contains(&Some(self.me)))
        });
        let island = open.min_by_key(|&island| self.distance(island))?;
        let coins = economy.islands()[&island].auction?.coins.checked_add(self.rng.u32(1..15))?;
        let worth = economy.coins(self.me) / (2 + self.distance(island) as u64 / 4);
        (u64::from(coins) <= worth).then_some(Action::Bid { island, coins })
    }

    fn buy(&mut self, economy: &Economy) -> Option<Action> {
        let stock = economy.players().get(&self.me)?.stock;
        let good = Good::ALL.into_iter().min_by_key(|&good| stock[good as usize])?;
        let amount = self.rng.u32(1..5);
        let neighbours = economy.players().range(self.me..);
        let shops = neighbours.chain(economy.players().range(..self.me)).take(SHOPS_TRIED);
        let shops = shops.filter_map(|(&seller, shop)| {
            let has_more = shop.stock[good as usize] > stock[good as usize] + u64::from(amount);
            Some((shop.prices[good as usize].filter(|_| has_more)?, seller))
        });
        let (limit, seller) = shops.min()?;
        Some(Action::Buy { seller, good, amount, limit: limit.saturating_add(2) })
    }

    fn offer(&mut self, economy: &Economy) -> Action {
        let good = Good::ALL[self.rng.usize(..3)];
        let stock = economy.players().get(&self.me).map_or(0, |me| me.stock[good as usize]);
        Action::Offer { good, price: 60 / (stock as u32 + 5) + self.rng.u32(1..3) }
    }
}

fn islands(economy: &Economy, keep: impl Fn(&Island) -> bool) -> impl Iterator<Item = usize> {
    economy.islands().iter().filter(move |(_, island)| keep(island)).map(|(&index, _)| index)
}
