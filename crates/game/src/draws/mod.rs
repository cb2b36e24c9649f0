//! Random numbers for rules. `docs/game-layer.md` says who can bias them.
//!
//! A rule makes a *wish*, which is a timer with no time. All wishes of one round go into one *draw*. The *dealers* sign
//! that once the round is sealed, and publish their *shares* as events. Enough shares give the draw's value, and each wish
//! then fires with a seed that follows from it.
//!
//! **No wish joins a draw that an honest dealer may have signed.** A dealer acts on final states only, and a draw takes
//! wishes only from the event that opens it and the rest of that round, or else at the time of one timer.
//!
//! `shares` has the cryptography, `panel` chooses the dealers, and `dealer` is a member's side.

mod dealer;
mod panel;
mod shares;

use std::collections::BTreeSet;

use bytes::Bytes;
use murmuration_chain::types::{
    Event, HistoryId, MEMBERS_PREFIX, Naming, PeerId, Timestamp, World,
};
use serde::{Deserialize, Serialize};

use self::panel::Seat;
use crate::envelope::pack;
use crate::library::Halt;
use crate::record::{Kind, Record, key};
use crate::replica::{Replica, Stage};
use crate::timers::Timer;

pub(crate) use self::dealer::Dealer;
pub(crate) use self::shares::{Key, Secret, Share};

/// A dealer's share is overdue after this long. A stall can take 3.2 s of it, and an idle world 1.6 s.
const PATIENCE_MS: u64 = 5_000;
/// A game begins a draw this often at most, after a burst of so many. Its topics share that rate as they do steps.
const PACE: (u64, u64) = (25, 8);
/// So many topics may begin a draw at the same time, and all bursts together have so many more.
const TOPICS_AT_ONCE: u64 = 128;
/// Stands for the draw of the wishes that are in none.
const WAITING: u64 = u64::MAX;

/// An event of the dealers. The ledger delivers none from a client, whose keys may be free.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// For the draw with this serial number, whose statement starts with these bytes.
    Share(u64, [u8; 8], Share),
    /// With the proof of that key.
    Application(Key, Share),
    /// A dealer asks for a draw, to show that another has gone.
    Check,
    /// The stream does not say that the owner has named other voters, so one of those shows it.
    Voters(Naming),
}

/// What makes a draw's statement one that nobody has signed before, even after a recovery or a rescue.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stamp {
    Round(u64),
    Timer(u64),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Purpose {
    Wishes,
    /// It waits for the whole list, and two honest ones of any three keep it secret.
    Lot,
    /// It has its value, and is kept to see who stays silent.
    Done,
    /// It needs every share, since cheaters may have all places but one. It begins again without any who give none.
    FirstLot,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Answer {
    Awaited,
    /// It is checked only when it is needed.
    Given(Share),
    False,
}

#[derive(Serialize, Deserialize)]
struct Draw {
    statement: [u8; 32],
    purpose: Purpose,
    answers: Vec<(Seat, Answer)>,
    is_overdue: bool,
}

#[derive(Serialize, Deserialize)]
struct Wish {
    timer: Timer,
    /// The dealers whose silence has undone an earlier draw of it.
    silent: BTreeSet<PeerId>,
}

#[derive(Default, Serialize, Deserialize)]
struct Pace {
    /// The last draw, and which wishes it takes.
    last: Option<(u64, Stamp, Option<HistoryId>)>,
    busy_until_ms: u64,
    /// When the waiting wishes are next looked at.
    wake_ms: u64,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        [MEMBERS_PREFIX, &pack(self)].concat().into()
    }

    pub fn decode(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes(payload.strip_prefix(MEMBERS_PREFIX)?).ok()
    }
}

impl From<Timestamp> for Stamp {
    /// A timestamp counts 256ths of a round.
    fn from(timestamp: Timestamp) -> Self {
        Self::Round(timestamp.0 >> 8)
    }
}

fn draw_key(serial: u64) -> Vec<u8> {
    key(Kind::Draw, &[&serial.to_be_bytes()])
}

fn wish_key(draw: u64, rest: &[u8]) -> Vec<u8> {
    key(Kind::Wish, &[&draw.to_be_bytes(), rest])
}

impl Draw {
    fn is_lot(&self) -> bool {
        matches!(self.purpose, Purpose::Lot | Purpose::FirstLot)
    }

    fn given(&self) -> Vec<(Key, Share)> {
        self.answers.iter().filter_map(|(seat, it)| Some((seat.key, it.share()?))).collect()
    }

    fn silent(&self) -> impl Iterator<Item = PeerId> {
        self.answers.iter().filter(|it| it.1.share().is_none()).map(|it| it.0.id)
    }

    /// Leaves only true shares. A dealer has one try, so a cheater cannot make this run often.
    fn check(&mut self) {
        if shares::are_true(&self.statement, &self.given()) {
            return;
        }
        for (seat, answer) in &mut self.answers {
            if answer
                .share()
                .is_some_and(|it| !shares::are_true(&self.statement, &[(seat.key, it)]))
            {
                *answer = Answer::False;
            }
        }
    }

    fn value(&mut self) -> Option<[u8; 32]> {
        (self.given().len() >= shares::needed(self.answers.len())).then(|| self.check())?;
        shares::value(&self.shares())
    }

    fn shares(&self) -> Vec<(Key, Option<Share>)> {
        self.answers.iter().map(|it| (it.0.key, it.1.share())).collect()
    }
}

impl Answer {
    fn share(self) -> Option<Share> {
        if let Self::Given(share) = self { Some(share) } else { None }
    }
}

impl Record {
    fn draws(&self) -> impl Iterator<Item = (u64, Draw)> {
        let all = self.under(&key(Kind::Draw, &[]));
        all.filter_map(|it| Some((u64::from_be_bytes(it.0), postcard::from_bytes(it.1).ok()?)))
    }

    /// The serial number, the statement and the dealers of each draw that wishes wait for.
    #[cfg(test)]
    pub fn statements(&self) -> Vec<(u64, [u8; 32], Vec<PeerId>)> {
        let open = self.draws().filter(|it| it.1.purpose == Purpose::Wishes);
        let dealers = |it: &Draw| it.answers.iter().map(|it| it.0.id).collect();
        open.map(|(serial, it)| (serial, it.statement, dealers(&it))).collect()
    }

    fn has_wishes(&self, draw: u64) -> bool {
        self.0.prefixed(&wish_key(draw, &[])).next().is_some()
    }

    fn take_wishes(&mut self, draw: u64) -> Vec<([u8; 8], Wish)> {
        let all = self.under(&wish_key(draw, &[]));
        let wishes = all.filter_map(|it| Some((it.0, postcard::from_bytes(it.1).ok()?))).collect();
        self.0.delete_prefix(&wish_key(draw, &[]));
        wishes
    }

    /// Those who have let a draw fail.
    fn overdue_dealers(&self) -> BTreeSet<PeerId> {
        let overdue = self.draws().filter(|it| it.1.is_overdue);
        overdue.flat_map(|it| Vec::from_iter(it.1.silent())).collect()
    }

    /// Gives up each draw that cannot end without a barred dealer. Its wishes wait for another.
    fn take_back_draws(&mut self, is_barred: impl Fn(PeerId) -> bool) {
        for (serial, draw) in Vec::from_iter(self.draws()) {
            let silent = BTreeSet::from_iter(draw.silent().filter(|it| is_barred(*it)));
            let dealers = draw.answers.len();
            if draw.purpose == Purpose::Wishes && dealers - silent.len() < shares::needed(dealers) {
                for (number, mut wish) in self.take_wishes(serial) {
                    wish.silent.extend(&silent);
                    self.put(&wish_key(WAITING, &number), &wish);
                }
                self.0.delete(&draw_key(serial));
            }
        }
    }

    /// What the timer with this serial number is told, if a draw has set it off.
    pub fn drawn(&self, serial: u64) -> Option<Box<serde_json::value::RawValue>> {
        serde_json::from_slice(self.0.get(&key(Kind::Drawn, &[&serial.to_be_bytes()]))?).ok()
    }

    pub fn forget_drawn(&mut self, serial: u64) {
        self.0.delete(&key(Kind::Drawn, &[&serial.to_be_bytes()]));
    }
}

impl Replica {
    /// Notes a wish. Unless an event has made it, it is dealt at the end of a period, with those of the other timers.
    pub fn wish(&mut self, world: &World, serial: u64, timer: Timer) {
        self.put_wish(world, &serial.to_be_bytes(), &Wish { timer, silent: BTreeSet::new() });
    }

    /// Has the wishes of every open draw wait for another.
    pub fn deal_again(&mut self, world: &World) {
        let open = self.record.draws().filter(|it| it.1.purpose == Purpose::Wishes);
        for serial in Vec::from_iter(open.map(|it| it.0)) {
            self.record.0.delete(&draw_key(serial));
            for (number, wish) in self.record.take_wishes(serial) {
                self.put_wish(world, &number, &wish);
            }
        }
    }

    fn put_wish(&mut self, world: &World, number: &[u8], wish: &Wish) {
        self.record.put(&wish_key(WAITING, number), wish);
        let (now_ms, period_ms) = (self.head.time_ms, u64::from(world.round_ms.max(1)));
        self.deal_at((now_ms - now_ms % period_ms).saturating_add(period_ms));
    }

    fn pace(&self) -> Pace {
        self.record.get(&key(Kind::Pace, &[])).unwrap_or_default()
    }

    fn deal_at(&mut self, wake_ms: u64) {
        let pace = self.pace();
        if pace.wake_ms <= self.head.time_ms {
            self.wake_at(wake_ms);
            self.record.put(&key(Kind::Pace, &[]), &Pace { wake_ms, ..pace });
        }
    }

    /// Puts the waiting wishes in the draw of the round that has this timestamp.
    pub fn deal_in_round(&mut self, world: &World, timestamp: Timestamp) {
        self.deal(world, timestamp.into());
    }

    fn deal(&mut self, world: &World, stamp: Stamp) {
        if !self.record.has_wishes(WAITING) {
            return;
        }
        let (pace, Self { head, .. }) = (self.pace(), &*self);
        let is_open = |&(serial, last, history): &(u64, Stamp, _)| {
            let draw = || self.record.get::<Draw>(&draw_key(serial));
            (last, history) == (stamp, head.history)
                && draw().is_some_and(|it| it.purpose == Purpose::Wishes)
        };
        let open = pace.last.filter(is_open).map(|it| it.0);
        let Some(draw) = open.or_else(|| self.begin_dealing(world, pace, stamp)) else { return };
        for (number, wish) in self.record.take_wishes(WAITING) {
            self.record.put(&wish_key(draw, &number), &wish);
        }
    }

    /// Opens a draw for wishes, unless they must wait for dealers or for their turn.
    fn begin_dealing(&mut self, world: &World, mut pace: Pace, stamp: Stamp) -> Option<u64> {
        let (panel, now_ms) = (self.record.panel().unwrap_or_default(), self.head.time_ms);
        if panel.needs_election(now_ms) {
            self.call_election(world, stamp);
        }
        let share = self.head.pools.share;
        let each_ms = PACE.0 * share.of_rates();
        let burst_ms = (PACE.1 * each_ms).min(PACE.0 * TOPICS_AT_ONCE);
        let free_ms = pace.busy_until_ms.saturating_sub(burst_ms).max(now_ms);
        let turn_ms = share.turn_ms(self.topic.as_ref(), (PACE.0, TOPICS_AT_ONCE), free_ms);
        if panel.dealers().is_empty() {
            return None;
        } else if now_ms < turn_ms {
            self.deal_at(turn_ms);
            return None;
        }
        let serial = self.open_draw(world, panel.dealers(), Purpose::Wishes, stamp);
        pace.last = Some((serial, stamp, self.head.history));
        pace.busy_until_ms = pace.busy_until_ms.max(now_ms).saturating_add(each_ms);
        self.record.put(&key(Kind::Pace, &[]), &pace);
        Some(serial)
    }

    fn open_draw(&mut self, world: &World, seats: &[Seat], purpose: Purpose, stamp: Stamp) -> u64 {
        let serial = self.wake_at(self.head.time_ms.saturating_add(PATIENCE_MS));
        let named = (world.id(), &self.topic, self.head.history, stamp, serial);
        let draw = Draw {
            statement: blake3::derive_key("murmuration draw", &pack(&named)),
            purpose,
            answers: seats.iter().map(|it| (*it, Answer::Awaited)).collect(),
            is_overdue: false,
        };
        self.record.put(&draw_key(serial), &draw);
        serial
    }

    /// Takes an event that only members may publish.
    pub fn dealers_event(&mut self, stage: &mut Stage, event: &Event) -> Result<(), Halt> {
        let (id, world) = (event.id.broadcaster, stage.world);
        match Message::decode(&event.payload) {
            Some(Message::Share(serial, start, share)) => {
                self.take_share(stage, (serial, start), (id, share), event.id.timestamp.into())?
            }
            Some(Message::Application(key, proof)) => {
                self.take_application(world, (Seat { id, key }, proof), event.id.timestamp.into())
            }
            // The owner may have signed a list that was never sealed, which a stranger must not bring in.
            Some(Message::Voters(naming))
                if naming.voters.contains(&id) && !self.has_given_up(stage, &naming) =>
            {
                self.take_naming(world, naming)
            }
            Some(Message::Check)
                if self.record.panel().is_some_and(|it| it.is_dealer(id))
                    && self.record.draws().next().is_none() =>
            {
                self.begin_dealing(world, self.pace(), event.id.timestamp.into());
            }
            _ => {}
        }
        Ok(())
    }

    fn take_share(
        &mut self,
        stage: &mut Stage,
        (serial, start): (u64, [u8; 8]),
        (dealer, share): (PeerId, Share),
        stamp: Stamp,
    ) -> Result<(), Halt> {
        let draw = self.record.get::<Draw>(&draw_key(serial));
        let Some(mut draw) = draw.filter(|it| it.statement.starts_with(&start)) else {
            return Ok(());
        };
        let is_awaited = |it: &&mut (Seat, Answer)| it.0.id == dealer && it.1 == Answer::Awaited;
        let Some((_, answer)) = draw.answers.iter_mut().find(is_awaited) else { return Ok(()) };
        *answer = Answer::Given(share);
        if draw.is_lot() && draw.answers.iter().all(|it| it.1 != Answer::Awaited) {
            self.draw_lot(stage.world, (serial, draw), stamp);
            return Ok(());
        }
        let value = (draw.purpose == Purpose::Wishes).then(|| draw.value()).flatten();
        if value.is_some() {
            draw.purpose = Purpose::Done;
        }
        let awaits_none = draw.is_overdue || draw.silent().next().is_none();
        if draw.purpose == Purpose::Done && awaits_none {
            self.record.0.delete(&draw_key(serial));
        } else {
            self.record.put(&draw_key(serial), &draw);
        }
        value.map_or(Ok(()), |it| self.grant_wishes(stage, serial, it))
    }

    fn draw_lot(&mut self, world: &World, (serial, mut draw): (u64, Draw), stamp: Stamp) {
        draw.check();
        self.record.0.delete(&draw_key(serial));
        let signers = draw.answers.iter().filter(|it| it.1.share().is_some());
        let signers = Vec::from_iter(signers.map(|it| it.0));
        match draw.purpose {
            Purpose::FirstLot if signers.is_empty() => self.open_unsigned_election(),
            // Each cheater thus has one more try, and no choice among the lots of every subset.
            Purpose::FirstLot if signers.len() < draw.answers.len() => {
                self.open_draw(world, &signers, Purpose::FirstLot, stamp);
            }
            Purpose::FirstLot => self.open_election(&pack(&draw.given())),
            _ => self.open_election(&pack(&(draw.statement, shares::lot(&draw.shares())))),
        }
    }

    /// Fires the wishes of a draw. One that is short of steps keeps its seed in the backlog.
    fn grant_wishes(&mut self, stage: &mut Stage, draw: u64, value: [u8; 32]) -> Result<(), Halt> {
        for (number, Wish { timer, silent }) in self.record.take_wishes(draw) {
            let result =
                self.record.bare_result(blake3::keyed_hash(&value, &number).into(), silent);
            self.record.0.put(&key(Kind::Drawn, &[&number]), result.get().as_bytes());
            self.ring_in_turn(stage, (self.head.time_ms, u64::from_be_bytes(number)), &timer)?;
        }
        Ok(())
    }

    /// Fires the wishes that wait, with a value that anyone can foresee. Returns whether there were any.
    pub fn pretend_to_draw(&mut self, stage: &mut Stage) -> Result<bool, Halt> {
        let has_wishes = self.record.has_wishes(WAITING);
        self.grant_wishes(stage, WAITING, [0; 32]).map(|()| has_wishes)
    }

    /// Takes a timer of [`wake_at`](Self::wake_at), which may be the deadline of the draw with its serial number.
    pub fn wake(&mut self, world: &World, serial: u64) {
        let stamp = Stamp::Timer(self.head.time_ms);
        match self.record.get::<Draw>(&draw_key(serial)) {
            Some(draw) if draw.is_lot() => self.draw_lot(world, (serial, draw), stamp),
            Some(mut draw) => {
                if self.record.has_wishes(serial) {
                    draw.is_overdue = true;
                    draw.check();
                    self.record.put(&draw_key(serial), &draw);
                } else {
                    self.record.0.delete(&draw_key(serial));
                }
                let silent = Vec::from_iter(draw.silent());
                if !silent.is_empty() {
                    self.unseat(world, &silent, stamp);
                }
            }
            None => self.go_on_electing(world, stamp),
        }
        self.deal(world, stamp);
    }
}
