//! One player's side of a game: what is the same on a member and on a client.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::gate::Gate;
use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{Certificate, LedgerVersion, PeerId, Position, Post, Topic, World};
use murmuration_client::Delivery;

use crate::context::millis;
use crate::envelope::{Body, MAX_MOVE_BYTES, Turn, mark, wrap};
use crate::host::Host;
use crate::outbox::{MAX_WAITING, Outbox};
use crate::prediction::{Prediction, Shown};
use crate::replica::Replica;
use crate::turns::Turns;
use crate::{GameError, MoveId, News};

/// The world seals a snapshot within seconds, so this many of the game's own are enough to compare.
pub(crate) const HASHES_KEPT: usize = 16;
/// How many of their positions it remembers, which is enough for a long replay.
const POSITIONS_KEPT: usize = 4096;
/// Stands for the number of an event that is not a move.
pub(crate) const UNNUMBERED: u64 = u64::MAX;

pub(crate) struct Player {
    pub id: PeerId,
    pub account: String,
    pub replica: Replica,
    pub outbox: Outbox,
    pub prediction: Prediction,
    /// The world's, as far as its peer knows for sure.
    pub ledger_version: LedgerVersion,
    /// The outcomes that the game has been given and has not come back from. With none, it says itself what it has heard.
    pub handed_out: Option<Vec<MoveId>>,
    certificate: Option<Certificate>,
    secrets: Secrets,
    sent: Sent,
    /// Where the state was loaded, and each snapshot's position since.
    snapshots: VecDeque<Position>,
}

/// What a player's commitments are made from.
pub(crate) struct Secrets {
    /// Their keys follow from this, so it is the same in every session.
    pub lasting: [u8; 32],
    /// Their nonces follow from this.
    pub random: [u8; 32],
}

/// What is accepted or on its way.
#[derive(Default)]
struct Sent {
    /// Each move before this number.
    moves_before: u64,
    /// The account, and whether that was for the second edition.
    account: Option<bool>,
    showdown_events: BTreeSet<Bytes>,
}

impl Player {
    pub fn new(
        (world, topic): (&World, Option<Topic>),
        (id, certificate): (PeerId, Option<Certificate>),
        secrets: Secrets,
        outbox: Outbox,
    ) -> Self {
        let mut certificate = certificate.filter(|it| Gate::new(world).check(id, it).is_ok());
        if let Some(it) = &mut certificate {
            it.account.take_if(|proof| proof.account_of(world, id).is_none());
        }
        let name = certificate.as_ref().and_then(|it| it.account.as_ref()?.account_of(world, id));
        Self {
            id,
            account: name.map_or_else(|| id.to_string(), Into::into),
            replica: Replica { topic, ..Replica::new(world.clone()) },
            outbox,
            prediction: Prediction::default(),
            ledger_version: LedgerVersion::V0,
            handed_out: Some(Vec::new()),
            certificate,
            secrets,
            sent: Sent::default(),
            snapshots: VecDeque::new(),
        }
    }

    pub fn position(&self) -> Position {
        self.replica.passed
    }

    /// An event in the player's topic.
    pub fn post(&self, payload: Bytes) -> Post {
        Post { topic: self.replica.topic.clone(), payload }
    }

    pub fn unsettled(&self) -> usize {
        self.outbox.moves.len()
    }

    pub fn play(&mut self, json: Bytes) -> Result<MoveId, GameError> {
        if json.len() > MAX_MOVE_BYTES {
            return Err(GameError::TooLarge);
        } else if self.unsettled() >= MAX_WAITING {
            return Err(GameError::OutboxFull);
        }
        self.outbox.push(Body::Move(json))
    }

    /// Puts a commitment in the outbox, unless the player has made one. Returns the showdown's ID if so.
    pub fn commit(
        &mut self,
        name: &str,
        value: &[u8],
        time: Duration,
    ) -> Result<Option<[u8; 32]>, GameError> {
        let (id, showdown) = self.replica.record.open_showdown(name, time)?;
        showdown.check(Some(value)).map_err(GameError::bad_request)?;
        if !showdown.players.is_empty() && !showdown.players.contains(&self.id) {
            return Err(GameError::BadRequest(format!(
                "this player is not in the showdown {name:?}"
            )));
        }
        let tally = &self.replica.record.bids[&id].tally;
        if self.outbox.commitments.contains_key(&tally.id) {
            return Ok(None);
        }
        let Secrets { lasting, random } = &mut self.secrets;
        *random = blake3::hash(random).into();
        let event = tally.commitment(self.id, lasting, prefix(random), value);
        self.outbox.commit(tally.id, (event, millis(showdown.commit_by)), millis(time))?;
        Ok(Some(tally.id))
    }

    /// Whether no game of the first edition alone can be reading.
    fn may_use_second_edition(&self) -> bool {
        self.ledger_version >= LedgerVersion::V2 || self.replica.record.is_second_edition
    }

    fn marked(&self, payload: Bytes) -> Bytes {
        let is_due = self.may_use_second_edition() && !self.replica.record.is_second_edition;
        if is_due { mark(&payload) } else { payload }
    }

    /// What the world must be shown before the player's moves count for its account.
    fn unshown_account(&self) -> Option<Body> {
        let (certificate, record) = (self.certificate.as_ref()?, &self.replica.record);
        let name = record.accounts.get(&self.id).filter(|_| !record.has_void_account(self.id));
        let differs = name != certificate.account.map(|_| &self.account);
        if !self.may_use_second_edition() {
            return certificate
                .account
                .filter(|_| differs)
                .map(|it| Body::Account(it.into(), None));
        }
        // Without a renewal's date, anyone could void the account with a ban that the renewal has lifted.
        let is_renewed = name.is_some() && record.is_news(self.id, certificate.into());
        (differs || is_renewed).then(|| match certificate.account {
            Some(proof) => Body::Account(proof.into(), Some((*certificate).into())),
            None => Body::NoAccount((*certificate).into()),
        })
    }

    /// Fails if the world would never count the player's moves for its account. A ban is for its peer to report.
    pub fn check_account(&self) -> Result<(), GameError> {
        let last = self.replica.record.standings.get(&self.id).filter(|it| !it.is_ban);
        let is_old = |it: &Certificate| last.is_some_and(|last| it.validity.issued <= last.issued);
        if self.certificate.as_ref().is_some_and(is_old) && self.unshown_account().is_some() {
            return Err(GameError::bad_request(
                "a later certificate has changed this key's account; use its newest certificate",
            ));
        }
        Ok(())
    }

    /// The events to publish for the player's account or else its moves, with their numbers.
    pub fn take_envelopes(&mut self) -> Vec<(u64, Bytes)> {
        if let Some(body) = self.unshown_account() {
            let edition = self.may_use_second_edition();
            let is_due = self.sent.account.replace(edition) != Some(edition);
            return Vec::from_iter(
                is_due.then(|| (UNNUMBERED, self.marked(wrap(Turn::ANY, &body)))),
            );
        }
        self.sent.account = None;
        let envelopes = self.outbox.envelopes_from(self.sent.moves_before);
        if let Some((last, _)) = envelopes.last() {
            self.sent.moves_before = last.saturating_add(1);
        }
        envelopes.into_iter().map(|(number, payload)| (number, self.marked(payload))).collect()
    }

    /// The commitments and keys to publish. The stream must have been read up to `time`.
    pub fn take_showdown_events(&mut self, time: Duration) -> Vec<Bytes> {
        let due = BTreeSet::from_iter(self.replica.record.bids.values().filter_map(|bids| {
            if time >= bids.tally.terms.commit_by {
                return bids.tally.opening(self.id, &self.secrets.lasting);
            }
            let (event, _) = self.outbox.commitments.get(&bids.tally.id)?;
            let is_due = bids.awaits(self.id, &self.account) && self.unshown_account().is_none();
            is_due.then(|| self.marked(event.clone()))
        }));
        let sent = std::mem::replace(&mut self.sent.showdown_events, due);
        self.sent.showdown_events.difference(&sent).cloned().collect()
    }

    /// The moves from this number on, and the account, may not have been accepted.
    pub fn send_again(&mut self, from: u64) {
        (self.sent.moves_before, self.sent.account) = (self.sent.moves_before.min(from), None);
    }

    /// Nor may its commitments and keys.
    pub fn send_all_again(&mut self, from: u64) {
        self.send_again(from);
        self.sent.showdown_events.clear();
    }

    /// Brings the host's second state up to date. It returns false if the final state will do.
    pub fn predict<'a>(
        &mut self,
        host: &mut dyn Host,
        others: impl ExactSizeIterator<Item = Shown<'a>>,
        time: Duration,
    ) -> Result<bool, GameError> {
        let (present, has_state) =
            ((self.id, &*self.account, time), self.replica.record.version > 0);
        Ok(has_state
            && self.prediction.refresh(host, &self.replica, (&self.outbox, others), present)?)
    }

    /// Applies an item whose timers have fired. Returns the snapshot of its position, if one is due.
    pub fn apply(
        &mut self,
        host: &mut dyn Host,
        time_ms: u64,
        delivery: &Delivery,
    ) -> Result<Option<Bytes>, GameError> {
        let replica = &mut self.replica;
        replica.passed = match delivery {
            Delivery::Event(it) => it.position,
            Delivery::Presence(it) => it.position,
            Delivery::Time(_) | Delivery::Gap(_) => replica.passed,
        };
        match delivery {
            Delivery::Event(it) if replica.takes(it) => replica.event(host, time_ms, it)?,
            Delivery::Presence(it) if replica.topic.is_none() => {
                replica.presence(host, time_ms, *it)?
            }
            _ => return Ok(None),
        }
        self.prediction.expire();
        Ok(self.replica.snapshot.take())
    }

    /// Reports the moves that have had their turn.
    pub fn settle(&mut self) {
        let (none, Replica { record, news, .. }) = (Turns::default(), &mut self.replica);
        let before = self.outbox.moves.len();
        self.outbox.settle(record.players.get(&self.id).unwrap_or(&none), news);
        if self.outbox.moves.len() < before {
            self.prediction.expire();
        }
    }

    /// The next news for the game.
    pub fn take_news(&mut self) -> Option<News> {
        let news = self.replica.news.pop_front()?;
        if let (News::Settled { id, .. }, Some(handed_out)) = (&news, &mut self.handed_out) {
            handed_out.push(*id);
        }
        Some(news)
    }

    /// The game has come back, so it has dealt with the news that it was given.
    pub fn acknowledge(&mut self) {
        let ids = self.handed_out.iter_mut().flat_map(|it| it.drain(..));
        ids.for_each(|it| self.outbox.hear(it));
    }

    /// A snapshot was taken at the present position.
    pub fn note_snapshot(&mut self) {
        self.snapshots.truncate(POSITIONS_KEPT - 1);
        self.snapshots.push_front(self.position());
    }

    /// Whether the game has passed this position and found no snapshot due. If the world has sealed one there, the
    /// game has drifted, since the positions follow from the state.
    pub fn has_skipped(&self, position: Position) -> bool {
        self.snapshots.back().is_some_and(|oldest| (*oldest..=self.position()).contains(&position))
            && !self.snapshots.contains(&position)
    }

    /// Checks that the snapshot which was just loaded is of the position that it was offered for.
    pub fn check_loaded(&mut self, position: Position) -> Result<(), GameError> {
        self.prediction.expire();
        (self.snapshots, self.outbox.judged_at) = ([position].into(), None);
        let other = || GameError::Broken("was given a snapshot of another position".into());
        (position == self.position()).then_some(()).ok_or_else(other)
    }

    /// The game has caught up with the world.
    pub fn become_ready(&mut self) {
        self.send_all_again(0);
        self.replica.news.push_back(News::Ready);
    }
}
