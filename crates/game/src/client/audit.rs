//! Compares a client's game of one topic with the world's sealed snapshots.
//!
//! Such a client learns where a snapshot fell only once it has played on. So it keeps a pointer to its game every so
//! often, with the events since. When a sealed section comes, it plays from the last pointer before that up to it.
//! It also plays those events to their end, which must give the game that followed, in case that was miscomputed.

use std::collections::VecDeque;

use murmuration_chain::types::Position;
use murmuration_client::{Client, Delivery, Item, SealedSections};

use crate::engine::{Dispute, Rival};
use crate::game::{Game, Progress};
use crate::replica::Stage;

/// A comparison runs at most twice so many events again, which fits in a frame.
const STRETCH_EVENTS: usize = 64;
/// It forgets older events than these take, even if no snapshot is sealed. Each counts for what it may keep alive.
const MOST_BYTES: usize = 64 << 20;
const EVENT_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Audit {
    /// The game as it was, and the events that it then took.
    stretches: VecDeque<(Game, Vec<Item>)>,
    bytes: usize,
    /// It wants a snapshot past this position.
    after: Position,
}

fn size(item: &Item) -> usize {
    EVENT_BYTES + if let Delivery::Event(it) = &item.delivery { it.payload.len() } else { 0 }
}

impl Audit {
    /// The game has been loaded, or has taken an item.
    pub fn note(&mut self, game: &Game, item: Option<&Item>) {
        let (Some(item), Some((_, events))) = (item, self.stretches.back_mut()) else {
            (self.stretches, self.bytes) = ([(game.clone(), Vec::new())].into(), 0);
            self.after = game.clock.position;
            return;
        };
        self.bytes += size(item);
        events.push(item.clone());
        if events.len() >= STRETCH_EVENTS || game.clock.position == game.clock.rescued_at {
            self.stretches.push_back((game.clone(), Vec::new()));
        }
        if self.bytes > MOST_BYTES {
            self.forget_one();
            self.after = self.after.max(self.stretches[0].0.clock.position);
        }
    }

    fn forget_one(&mut self) {
        self.bytes -=
            self.stretches.pop_front().iter().flat_map(|it| &it.1).map(size).sum::<usize>();
    }

    /// The game must have taken all that the client has.
    pub fn compare(
        &mut self,
        client: &mut Client,
        stage: &mut Stage,
        game: &Game,
    ) -> Option<Dispute> {
        let SealedSections { position, bytes, reached } = client.sealed_sections(self.after)?;
        self.after = reached;
        while self.stretches.get(1).is_some_and(|it| it.0.clock.position <= position) {
            self.forget_one();
        }
        let sealed = Game::decode(&bytes)
            .and_then(|it| Some((it.clock.time_ms, it.replicas.first()?.hash())));
        let (time_ms, rival) =
            (sealed.map(|it| it.0), Rival::Replica(sealed.unwrap_or_default().1));
        let (first, events) =
            self.stretches.front().filter(|it| it.0.clock.position <= position)?;
        let covered = events.iter().filter(|it| it.place.position <= position);
        let next = self.stretches.get(1).map_or(game, |it| &it.0);
        let is_sound =
            Rival::Replica(hash_after(stage, first, covered, time_ms.unwrap_or_default())?)
                == rival
                && hash_after(stage, first, events.iter(), next.time_ms)?
                    == hash_after(stage, next, [].iter(), next.time_ms)?;
        (!is_sound).then_some(Dispute { position, time_ms, rival, is_sealed: true })
    }
}

/// The hash of a copy of the game that has taken these items, and then fired the timers up to a time.
fn hash_after<'a>(
    stage: &mut Stage,
    game: &Game,
    items: impl Iterator<Item = &'a Item>,
    time_ms: u64,
) -> Option<[u8; 32]> {
    let mut copy = game.clone();
    for item in items {
        while matches!(copy.step(stage, item).ok()?, Progress::Fired) {}
    }
    while copy.fire(stage, time_ms).ok()? {}
    Some(copy.replicas.first()?.hash())
}
