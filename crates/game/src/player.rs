//! One player's side of a game: who it is, and what it has to publish.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::gate::Gate;
use murmuration_chain::types::{Certificate, PeerId, World};

use crate::envelope::{Body, MAX_MOVE_BYTES, Turn, wrap};
use crate::error::MAX_WAITING;
use crate::outbox::Outbox;
use crate::record::Record;
use crate::turns::WINDOW;
use crate::{GameError, MoveId, Outcome, lock, millis};

/// Stands for the number of an event that is not a move.
pub(crate) const UNNUMBERED: u64 = u64::MAX;
/// A move that was short of steps is sent again after this much world time, and twice as much each time. The longest
/// pause lets an account's credit grow to a whole rule's.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(64)];

/// The screen and the engine share this.
pub(crate) struct Player {
    pub world: World,
    pub id: PeerId,
    pub account: String,
    pub outbox: Mutex<Outbox>,
    certificate: Option<Certificate>,
    /// The keys of its commitments follow from this, so it is the same in every session.
    secret: [u8; 32],
}

/// What is accepted or on its way.
pub(crate) struct Sender {
    /// Each move before this number.
    moves_before: u64,
    has_sent_account: bool,
    showdown_events: BTreeSet<Bytes>,
    /// How many moves may be on their way. It halves when the world defers one, and grows as they are settled.
    window: usize,
    pause: Duration,
    /// When to send a deferred move again.
    resume_at: Option<Duration>,
    /// When a commitment was last put off, until it is sent again, and the pause that follows.
    put_off: (Option<Duration>, Duration),
}

impl Player {
    pub fn new(
        world: &World,
        (id, certificate): (PeerId, Option<Certificate>),
        secret: [u8; 32],
        outbox: Outbox,
    ) -> Self {
        let mut certificate = certificate.filter(|it| Gate::new(world).check(id, it).is_ok());
        if let Some(it) = &mut certificate {
            it.account.take_if(|proof| proof.account_of(world, id).is_none());
        }
        let name = certificate.as_ref().and_then(|it| it.account.as_ref()?.account_of(world, id));
        let account = name.map_or_else(|| id.to_string(), Into::into);
        Self { world: world.clone(), id, account, outbox: outbox.into(), certificate, secret }
    }

    pub fn play(&self, json: Bytes) -> Result<MoveId, GameError> {
        let mut outbox = lock(&self.outbox);
        if json.len() > MAX_MOVE_BYTES {
            return Err(GameError::TooLarge);
        } else if outbox.moves.len() >= MAX_WAITING {
            return Err(GameError::OutboxFull);
        }
        outbox.push(Body::Move(json))
    }

    /// Puts a commitment in the outbox, unless the player has made one. The `nonce` must be random.
    pub fn commit(
        &self,
        record: &Record,
        (name, value): (&str, &[u8]),
        time: Duration,
        nonce: [u8; 16],
    ) -> Result<(), GameError> {
        let bids = record.showdown_named(name, time)?;
        bids.terms.check(Some(value)).map_err(GameError::bad_request)?;
        if !bids.admits(record, self.id) {
            return Err(GameError::BadRequest(format!(
                "this player is not in the showdown {name:?}"
            )));
        }
        let mut outbox = lock(&self.outbox);
        let has_counted = || !bids.awaits(record, self.id, &self.account);
        if outbox.commitments.get(&bids.id).is_some_and(|it| !it.0.is_empty() || has_counted()) {
            return Ok(());
        }
        let event = bids.tally(record, self.id).commitment(self.id, &self.secret, nonce, value);
        outbox.commit(bids.id, (event, millis(bids.terms.commit_by)), millis(time))
    }

    /// What the world must be shown before the player's moves count for its account.
    pub fn unshown_account(&self, record: &Record) -> Option<Body> {
        let certificate = self.certificate.as_ref()?;
        let name = record.name(self.id).filter(|_| !record.has_void_account(self.id));
        let differs = name.as_ref() != certificate.account.map(|_| &self.account);
        // Without a renewal's date, anyone could void the account with a ban that the renewal has lifted.
        let is_renewed = name.is_some() && record.is_news(self.id, certificate.into());
        (differs || is_renewed).then(|| match certificate.account {
            Some(proof) => Body::Account(proof.into(), Some((*certificate).into())),
            None => Body::NoAccount((*certificate).into()),
        })
    }

    /// Fails if the world would never count the player's moves for its account. A ban is for its peer to report.
    pub fn check_account(&self, record: &Record) -> Result<(), GameError> {
        let is_banned = |it: &Certificate| {
            record.standing(self.id).is_some_and(|last| last.is_ban && last > it.into())
        };
        let is_old = |it: &Certificate| {
            !is_banned(it) && !record.admits(it, it.account.as_ref().zip(Some(&*self.account)))
        };
        if self.certificate.as_ref().is_some_and(is_old) && self.unshown_account(record).is_some() {
            return Err(GameError::bad_request(
                "a later certificate or a ban has changed this key's account; use its newest certificate, or get a new one",
            ));
        }
        Ok(())
    }
}

impl Default for Sender {
    fn default() -> Self {
        let (moves_before, has_sent_account, showdown_events, resume_at) = Default::default();
        Self {
            moves_before,
            has_sent_account,
            showdown_events,
            window: WINDOW,
            pause: PAUSES[0],
            resume_at,
            put_off: (None, Duration::ZERO),
        }
    }
}

impl Sender {
    /// The events that are due, with their numbers. The stream must have been read up to `time`.
    pub fn take(&mut self, player: &Player, record: &Record, time: Duration) -> Vec<(u64, Bytes)> {
        let account = player.unshown_account(record);
        let mut outbox = lock(&player.outbox);
        let closed = record.showdowns_of(player.id).filter(|it| time >= it.terms.commit_by);
        let mut due = BTreeSet::from_iter(
            closed.filter_map(|it| it.tally(record, player.id).opening(player.id, &player.secret)),
        );
        let counted = Vec::from_iter(record.showdowns_of(player.id).map(|it| it.id));
        let is_awaited = |id: &[u8; 32]| {
            record.showdowns(id).any(|it| it.awaits(record, player.id, &player.account))
        };
        counted.into_iter().filter(|it| !is_awaited(it)).for_each(|it| outbox.spend_commitment(it));
        let mut open = Vec::new();
        let unspent = outbox.commitments.iter().filter(|it| !it.1.0.is_empty());
        for (id, (event, by_ms)) in unspent.filter(|_| account.is_none()) {
            if millis(time) < *by_ms && is_awaited(id) {
                due.insert(event.clone());
                open.push((event, Duration::from_millis(*by_ms)));
            }
        }
        let is_resting = self.resend_commitments(&open, (record, player.id), time);
        let sent = std::mem::replace(&mut self.showdown_events, due);
        let mut events = Vec::from_iter(
            self.showdown_events.difference(&sent).map(|it| (UNNUMBERED, it.clone())),
        );
        let has_sent_account = std::mem::replace(&mut self.has_sent_account, account.is_some());
        if let Some(body) = account {
            events.extend((!has_sent_account).then(|| (UNNUMBERED, wrap(Turn::ANY, &body))));
        } else if !is_resting && self.resume_at.is_none_or(|it| it <= time) {
            let from = if self.resume_at.take().is_some() { 0 } else { self.moves_before };
            let envelopes = outbox.envelopes_from(from, self.window);
            self.moves_before = envelopes.last().map_or(from, |it| it.0.saturating_add(1));
            events.extend(envelopes);
        }
        events
    }

    /// Has the `open` commitments sent again once a pause is over, which ends well before the first of their times.
    /// Returns whether they wait for the player's rest to end. A move could begin the next one, so those wait too.
    fn resend_commitments(
        &mut self,
        open: &[(&Bytes, Duration)],
        (record, player): (&Record, PeerId),
        time: Duration,
    ) -> bool {
        let (Some(since), pause) = self.put_off else { return false };
        let Some(by) = open.iter().map(|it| it.1).min() else {
            self.put_off = (None, Duration::ZERO);
            return false;
        };
        let pause = pause.min(by.saturating_sub(since) / 2).max(PAUSES[0]);
        let is_resting = record.player(player).is_some_and(|it| millis(time) < it.rests_until_ms);
        if !is_resting && time >= since + pause {
            open.iter().for_each(|it| _ = self.showdown_events.remove(it.0));
            self.put_off = (None, 2 * pause);
        }
        is_resting
    }

    /// Takes the news of one of the player's own moves. A commitment whose deposit was put off is told of as one.
    pub fn on_own_move(&mut self, json: &[u8], outcome: &Outcome, time: Duration) {
        if json.starts_with(br#"["committed","#) {
            let (since, pause) = self.put_off;
            self.put_off = match outcome.is_put_off() {
                true => (Some(time), pause),
                false => (since, Duration::ZERO),
            };
        }
    }

    /// The moves from this number on may not have been accepted, nor may any other event.
    pub fn send_again(&mut self, from: u64) {
        (self.moves_before, self.has_sent_account) = (self.moves_before.min(from), false);
        self.showdown_events.clear();
    }

    /// The world has had too few steps for the move with this number, and so has passed over those behind it.
    pub fn on_deferred(&mut self, number: u64, time: Duration) {
        if self.resume_at.is_none() {
            let passed_over = self.moves_before.saturating_sub(number).min(self.window as u64);
            self.window = (passed_over as usize / 2).max(self.window / 4).max(1);
            self.resume_at = Some(time + self.pause);
            self.pause = (2 * self.pause).min(PAUSES[1]);
        }
    }

    pub fn on_settled(&mut self) {
        (self.window, self.pause) = (WINDOW.min(self.window + 1), PAUSES[0]);
    }
}
