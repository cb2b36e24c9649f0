//! A member's part in draws. All that it publishes follows from the final state, so it stores nothing.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{Naming, PeerId, Position, Post, World};

use super::panel::Panel;
use super::{Answer, Message, Secret};
use crate::engine::Link;
use crate::game::Game;
use crate::millis;
use crate::replica::Replica;

/// About so many members apply in an election, however large the world is.
const APPLICANTS: u64 = 24;
/// While an election has no result, twice as many apply after each such time, since some may run no game.
const WIDEN_MS: u64 = 3_000;
/// How often it looks at a replica that has not changed.
const LOOK_MS: u64 = 1_000;

pub(crate) struct Dealer {
    id: PeerId,
    secret: Secret,
    /// For each replica.
    seen: Vec<Seen>,
}

#[derive(Default)]
struct Seen {
    /// The replica's position and time, and the number of the last look by the clock.
    at: Option<(Position, u64, u64)>,
    /// These are accepted or on their way.
    duties: BTreeSet<Duty>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    Sign(u64, [u8; 32]),
    Apply(u64),
    Check,
    ShowVoters,
}

impl Dealer {
    pub fn new(id: PeerId, seed: [u8; 32]) -> Self {
        Self { id, secret: Secret::new(seed), seen: Vec::new() }
    }

    /// Any of its events may not have been accepted.
    pub fn send_again(&mut self) {
        self.seen.clear();
    }

    /// The events that have become due. The game must be final up to `time`.
    pub fn take(
        &mut self,
        link: &dyn Link,
        world: &World,
        game: &Game,
        time: Duration,
    ) -> Vec<Post> {
        let (now_ms, mut posts) = (millis(time), Vec::new());
        let (roster, naming) = (LazyCell::new(|| link.roster()), LazyCell::new(|| link.naming()));
        self.seen.resize_with(game.replicas.len(), Seen::default);
        for (replica, seen) in game.replicas.iter().zip(&mut self.seen) {
            let at = (replica.head.position, replica.head.time_ms, now_ms / LOOK_MS);
            let last = seen.at.replace(at);
            let Some(panel) = (last != Some(at)).then(|| replica.record.panel()).flatten() else {
                continue;
            };
            let mut duties = shares_owed(replica, self.id);
            // An unsigned lot could be chosen so that too few honest members apply to fill a list.
            let applicants = APPLICANTS << u32::from(replica.record.has_unsigned_lot());
            if panel.place_for(world, self.id, now_ms).is_some()
                && is_likely(&panel, self.id, (applicants, link.members()), world, now_ms)
            {
                duties.insert(Duty::Apply(panel.since_ms));
            }
            let is_next_look = last.is_none_or(|it| it.2 != at.2);
            let is_news = |it: &Naming| it.voters.contains(&self.id) && panel.is_news(it);
            if (is_next_look || panel.is_electing()) && naming.as_ref().is_some_and(is_news) {
                duties.insert(Duty::ShowVoters);
            }
            // In a quiet game nothing else would show that a dealer has gone, and a second would then hold up a draw.
            if panel.is_dealer(self.id)
                && is_next_look
                && replica.record.draws().next().is_none()
                && panel.dealers().iter().any(|it| !roster.contains(&it.id))
            {
                duties.insert(Duty::Check);
            }
            for duty in duties.difference(&seen.duties) {
                let message = match *duty {
                    Duty::Sign(serial, statement) => {
                        Message::Share(serial, prefix(&statement), self.secret.share(&statement))
                    }
                    Duty::Apply(_) => {
                        Message::Application(self.secret.key(), self.secret.prove(&self.id.0))
                    }
                    Duty::Check => Message::Check,
                    Duty::ShowVoters => Message::Voters(naming.clone().expect("it was just seen")),
                };
                posts.push(Post { topic: replica.topic.clone(), payload: message.encode() });
            }
            seen.duties = duties;
        }
        posts
    }
}

fn shares_owed(replica: &Replica, id: PeerId) -> BTreeSet<Duty> {
    let owed = replica.record.draws().filter(|(_, draw)| {
        draw.answers.iter().any(|(seat, answer)| seat.id == id && *answer == Answer::Awaited)
    });
    owed.map(|(serial, draw)| Duty::Sign(serial, draw.statement)).collect()
}

/// Whether the lot ranks this member well enough to be worth an event.
fn is_likely(
    panel: &Panel,
    id: PeerId,
    (applicants, members): (u64, usize),
    world: &World,
    now_ms: u64,
) -> bool {
    let rivals = if panel.named(world).is_empty() { members } else { panel.named(world).len() };
    let widenings = (now_ms.saturating_sub(panel.since_ms) / WIDEN_MS).min(32);
    let wanted = applicants << if panel.is_electing() { widenings } else { 0 };
    (u128::from(panel.rank(id)) * rivals as u128) >> u64::BITS < u128::from(wanted)
}
