//! Taking turns to say hello, when much of a large world has started again at once.
//!
//! Every peer must fetch and check each hello, and a contested round drops those that it has. If all were said at once,
//! or into a window that is full, they would contest their rounds, be said again, and so keep the world from starting.
//! So a crowd says none while the world stands still, and then as many as an ordinary load has parcels. As in
//! Ethernet, a peer whose hello was left out draws its next turn from twice as many.

use crate::net::Net;
use crate::params::{ALL_COLLECT, WINDOW};
use crate::types::Round;
use crate::types::rng::Rng;

/// About so many peers share a turn.
const HELLOS_PER_TURN: usize = 256;
/// Only one round in so many is a turn, so that the others can share its vote.
const ROUNDS_PER_TURN: u64 = 4;
/// The turns are spread at most this many times as widely as at first.
const WIDEST_SPREAD: usize = 8;

/// How many of the `members` seem to be waiting to say hello, if they are a crowd: more than a council without hubs has.
/// It goes by the neighbours that it hears.
pub(super) fn size(net: &Net, members: usize) -> Option<usize> {
    let heard = net.witnesses().filter(|it| it.alive);
    let waiting = heard.clone().filter(|it| !it.heartbeat.flags.serving).count();
    Some((members * waiting).checked_div(heard.count()).unwrap_or(members))
        .filter(|&it| it > ALL_COLLECT)
}

#[derive(Default)]
pub(super) struct Turns {
    drawn: Option<Round>,
    /// How many this peer has taken.
    taken: u32,
}

impl Turns {
    /// The round to say hello in, if its turn has come. A hello that is said now is in good time for the `soonest`.
    pub fn take(
        &mut self,
        rng: &mut Rng,
        waiting: usize,
        (soonest, last_open): (Round, Round),
    ) -> Option<Round> {
        let next = Round(soonest.0.next_multiple_of(ROUNDS_PER_TURN));
        let turns = waiting.div_ceil(HELLOS_PER_TURN)
            * 2usize.saturating_pow(self.taken).min(WIDEST_SPREAD);
        let draw = || next + ROUNDS_PER_TURN * rng.usize(..turns) as u64;
        let turn = *self.drawn.get_or_insert_with(draw);
        // Where every seal takes as long as the window, no hello is ever in good time.
        let round = if last_open >= turn + WINDOW { next.min(last_open) } else { next };
        (turn..=last_open).contains(&round).then(|| {
            (self.drawn, self.taken) = (None, self.taken + 1);
            round
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// How many of a crowd say hello in each round, if none is ever sealed and each says this many.
    fn hellos(crowd: usize, times: u32, seed: u64) -> BTreeMap<u64, usize> {
        let (mut rng, mut said) = (Rng::with_seed(seed), BTreeMap::new());
        for _ in 0..crowd {
            let mut turns = Turns { drawn: None, taken: times - 1 };
            let turn = (1..).find_map(|it| turns.take(&mut rng, crowd, (Round(it), Round(it + 8))));
            *said.entry(turn.unwrap().0).or_default() += 1;
        }
        said
    }

    #[test]
    fn a_crowd_of_any_size_fills_no_round_and_spreads_out_when_it_fails() {
        for (seed, crowd) in (0..).zip([300, 2000, 10_000]) {
            let [first, second] = [1, 2].map(|times| hellos(crowd, times, seed));
            let most = |said: &BTreeMap<u64, usize>| said.values().copied().max().unwrap();
            assert!(
                most(&first) < HELLOS_PER_TURN * 5 / 4 && most(&second) < HELLOS_PER_TURN * 3 / 4
            );
            assert!(first.keys().all(|it| it % ROUNDS_PER_TURN == 0 && *it <= 160), "{first:?}");
        }
    }

    #[test]
    fn no_turn_comes_while_the_window_is_full_unless_it_always_is() {
        let (mut rng, mut turns) = (Rng::with_seed(0), Turns::default());
        assert!((33..99).all(|it| turns.take(&mut rng, 300, (Round(it), Round(32))).is_none()));
        assert_eq!(turns.take(&mut rng, 300, (Round(99), Round(100))), Some(Round(100)));
        let is_said = |&it: &u64| turns.take(&mut rng, 300, (Round(it + 9), Round(it))).is_some();
        assert!((100..160).find(is_said) > Some(140));
    }
}
