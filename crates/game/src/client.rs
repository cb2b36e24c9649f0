//! Keeps a game in step with a client, as `engine` does with a member. It has no I/O, so it runs in a browser.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use murmuration_chain::types::{
    Gap, Identity, Manifest, Offer, Phase, Position, Snapshot, Ticket, Time, Topic,
};
use murmuration_client::stream::bookmark::checksum_of_gap;
use murmuration_client::{Bookmark, Client, Delivery, Ended, Item, Output, Reading, Start};

use crate::audit::{Audit, Step};
use crate::context::millis;
use crate::host::Host;
use crate::outbox::Outbox;
use crate::player::{HASHES_KEPT, Player, Secrets, UNNUMBERED};
use crate::replica::{Replica, first_version};
use crate::{GameError, News, Wait};

/// The pause after a call that failed. The client has tried for a while already.
const RETRY: Duration = Duration::from_secs(1);
/// An audit takes one step for each of the game's own, and gains by so many in each update.
const AUDITS_GAIN: usize = 8;

pub(crate) struct Engine {
    pub player: Player,
    is_loaded: bool,
    /// The stream's last item, while the timers before it fire.
    held: Option<Item>,
    time: Duration,
    own_snapshots: VecDeque<Offer>,
    /// A loaded game of one topic has this, and takes no snapshots.
    audit: Option<Audit>,
    topics_place: Option<usize>,
    /// While the game is ready, when it may next publish.
    send_at: Option<Time>,
    calls: BTreeMap<Ticket, u64>,
    ended: Option<GameError>,
}

impl Engine {
    /// The client must have been started at [`Start::Snapshot`] of position 0, and nobody else may read it.
    pub fn new(
        client: &Client,
        identity: &Identity,
        (topic, topics): (Option<Topic>, Vec<Topic>),
        outbox: Outbox,
        seed: [u8; 32],
    ) -> Self {
        let me = (identity.id(), identity.certificate().copied());
        // Nobody is ever shown this signature, and it is the same in every run.
        let signature = identity.sign(b"murmuration commitment secret");
        let lasting = blake3::derive_key("murmuration commitment", signature.0.as_flattened());
        let secrets = Secrets { lasting, random: seed };
        Self {
            topics_place: topics.iter().position(|it| Some(it) == topic.as_ref()),
            player: Player::new((&client.link().world, topic), me, secrets, outbox),
            is_loaded: false,
            held: None,
            time: Duration::ZERO,
            own_snapshots: VecDeque::new(),
            audit: None,
            send_at: None,
            calls: BTreeMap::new(),
            ended: None,
        }
    }

    pub fn time(&self) -> Duration {
        self.time.max(Duration::from_millis(self.player.replica.record.time_ms))
    }

    pub fn is_ready(&self) -> bool {
        self.send_at.is_some()
    }

    /// Takes each of the client's outputs.
    pub fn on_output(&mut self, client: &mut Client, now: Time, output: &Output) {
        match *output {
            Output::Accepted(ticket, _) => drop(self.calls.remove(&ticket)),
            Output::Refused(ticket, _) | Output::Unknown(ticket) => {
                if let Some(number) = self.calls.remove(&ticket) {
                    let first =
                        std::mem::take(&mut self.calls).into_values().fold(number, u64::min);
                    self.player.send_all_again(first);
                    self.send_at = self.send_at.map(|_| now + RETRY);
                }
            }
            Output::Phase(phase) => {
                if phase != Phase::Live {
                    let why = if phase == Phase::Holding { Wait::Holding } else { Wait::Joining };
                    self.wait(why, client.status().reason);
                }
            }
            Output::Ended(Ended::GivenUp(_)) => {
                self.go_back(
                    (client, now),
                    Wait::Recovery,
                    crate::news::GOING_BACK.into(),
                    Position(0),
                );
            }
            Output::Ended(ended) => {
                (self.ended, self.send_at) = (Some(GameError::Client(ended)), None)
            }
            Output::Dial(..) | Output::Send(..) | Output::Close(_) => {}
        }
    }

    /// Does up to so many steps of work. Returns whether there is more. An error waits until its news has been taken.
    pub fn update(
        &mut self,
        client: &mut Client,
        now: Time,
        host: &mut dyn Host,
        steps: usize,
    ) -> Result<bool, GameError> {
        for step in 0..steps {
            let audits = if step == 0 { AUDITS_GAIN } else { 1 };
            let outcome =
                self.ended.clone().map_or_else(|| self.audit((client, now), host, audits), Err);
            match outcome.and_then(|()| self.step(client, now, host)) {
                Ok(true) => self.player.settle(),
                Ok(false) => return self.catch_breath(client, now).map(|()| false),
                Err(error) if self.player.replica.news.is_empty() => {
                    return Err(self.ended.insert(error).clone());
                }
                Err(error) => self.ended = Some(error),
            }
        }
        Ok(true)
    }

    fn audit(
        &mut self,
        (client, now): (&mut Client, Time),
        host: &mut dyn Host,
        steps: usize,
    ) -> Result<(), GameError> {
        for _ in 0..steps {
            match self.audit.as_mut().map_or(Ok(Step::Idle), |it| it.step(host))? {
                Step::Idle => break,
                Step::Worked => {}
                Step::Differs(position) => self.mend((client, now), position),
            }
        }
        Ok(())
    }

    /// Fires one timer, or else takes one thing from the stream. Returns false if there was nothing.
    fn step(
        &mut self,
        client: &mut Client,
        now: Time,
        host: &mut dyn Host,
    ) -> Result<bool, GameError> {
        let item = match self.held.take().map(Reading::Item).or_else(|| client.read(now)) {
            None => {
                let own = &self.player.replica;
                return self
                    .audit
                    .iter_mut()
                    .try_for_each(|it| it.begin(client, own, host))
                    .map(|()| false);
            }
            Some(Reading::Item(Item {
                delivery: Delivery::Gap(Gap::Lost { through, .. }),
                ..
            })) => {
                if self.is_loaded && through <= self.player.position() {
                    self.player.replica.lose(through);
                } else {
                    self.cross_gap((client, now), through.max(self.player.position() + 1));
                }
                return Ok(true);
            }
            Some(Reading::Snapshot { place, bytes, before }) => {
                self.load(host, |it, host| it.restore(host, &bytes))?;
                self.player.check_loaded(place.position)?;
                let uncounted = self.player.replica.uncounted();
                match uncounted.filter(|it| *it + (before.len() as u64) < place.position) {
                    Some(position) => {
                        // The game has had no event up to there, as after a gap.
                        let checksum = Some(checksum_of_gap(position));
                        client.restart(now, Start::After(Bookmark { position, checksum, ..place }))
                    }
                    None => uncounted.iter().flat_map(|_| &before).for_each(|it| self.count(it)),
                }
                self.is_loaded = true;
                return Ok(true);
            }
            Some(Reading::Item(
                item @ Item { delivery: Delivery::Event(_) | Delivery::Presence(_), .. },
            )) if self.is_loaded && item.place.position <= self.player.position() => {
                self.count(&item);
                return Ok(true);
            }
            Some(Reading::Item(item)) => item,
        };
        let replica = &mut self.player.replica;
        let event = if let Delivery::Event(it) = &item.delivery { Some(it) } else { None };
        if !std::mem::replace(&mut self.is_loaded, true) {
            self.load(host, |it, host| it.begin(host, first_version(&it.world)))?;
            self.player.check_loaded(Position(0))?;
        } else if replica.needs_snapshot(millis(item.time), event) {
            self.cross_gap((client, now), self.player.position() + 1);
            return Ok(true);
        } else if replica.due(millis(item.time)).is_some() {
            replica.fire(host)?;
        } else {
            return self.apply(host, &item).map(|()| true);
        }
        self.held = Some(item);
        self.player.prediction.expire();
        Ok(true)
    }

    fn load(
        &mut self,
        host: &mut dyn Host,
        load: impl Fn(&mut Replica, &mut dyn Host) -> Result<(), GameError>,
    ) -> Result<(), GameError> {
        let own = &mut self.player.replica;
        load(own, host)?;
        self.audit = self.topics_place.map(|it| Audit::new((own, it), host, load)).transpose()?;
        Ok(())
    }

    fn apply(&mut self, host: &mut dyn Host, item: &Item) -> Result<(), GameError> {
        self.time = item.time;
        if let (Some(audit), Delivery::Event(event)) = (&mut self.audit, &item.delivery) {
            audit.note(millis(item.time), event);
        }
        if let Some(bytes) = self.player.apply(host, millis(item.time), &item.delivery)? {
            self.player.note_snapshot();
            let snapshot = Snapshot { position: item.place.position, bytes };
            self.own_snapshots.truncate(HASHES_KEPT - 1);
            Manifest::of(&snapshot)
                .into_iter()
                .for_each(|it| self.own_snapshots.push_front(it.offer()));
        }
        Ok(())
    }

    /// Counts an item from before the snapshot.
    fn count(&mut self, item: &Item) {
        if let Delivery::Event(event) = &item.delivery {
            self.player.replica.count(event, item.time);
            self.audit.iter_mut().for_each(|it| it.copy.count(event, item.time));
        }
    }

    /// The game has applied all that the client has. It may now be ready, and have something to send.
    fn catch_breath(&mut self, client: &mut Client, now: Time) -> Result<(), GameError> {
        let differs = |sealed: &&Offer| {
            self.own_snapshots.iter().any(|it| it.position == sealed.position && it != *sealed)
                || (self.is_loaded && self.player.has_skipped(sealed.position))
        };
        if self.audit.is_none()
            && let Some(&Offer { position, .. }) = client.sealed_snapshots().iter().find(differs)
        {
            self.mend((client, now), position);
        } else if self.is_loaded && !self.is_ready() && client.status().phase == Phase::Live {
            self.player.become_ready();
            self.send_at = Some(now);
        }
        if self.is_ready() {
            self.player.check_account()?;
        }
        self.send(client, now);
        Ok(())
    }

    pub fn send(&mut self, client: &mut Client, now: Time) {
        if self.send_at.is_none_or(|it| now < it) {
            return;
        }
        self.player.ledger_version = client.ledger_version();
        let others = self.player.take_showdown_events(self.time());
        let others = others.into_iter().map(|it| (UNNUMBERED, it));
        let mut events = others.chain(self.player.take_envelopes());
        while let Some((number, payload)) = events.next() {
            match client.publish(now, self.player.post(payload), None) {
                Ok(ticket) => drop(self.calls.insert(ticket, number)),
                Err(_) => {
                    return self
                        .player
                        .send_all_again(events.map(|it| it.0).fold(number, u64::min));
                }
            }
        }
    }

    fn mend(&mut self, client: (&mut Client, Time), position: Position) {
        let words = format!("this game's state at position {position} differs from the world's");
        self.go_back(client, Wait::Desync, words, position);
    }

    fn cross_gap(&mut self, client: (&mut Client, Time), through: Position) {
        self.go_back(
            client,
            Wait::Gap,
            format!("fetching a snapshot from position {through} on"),
            through,
        );
    }

    fn go_back(
        &mut self,
        (client, now): (&mut Client, Time),
        why: Wait,
        words: String,
        at_least: Position,
    ) {
        self.wait(why, words);
        (self.is_loaded, self.held, self.time, self.own_snapshots, self.audit) = Default::default();
        client.restart(now, Start::Snapshot(at_least));
    }

    fn wait(&mut self, why: Wait, words: String) {
        (self.send_at, self.calls) = Default::default();
        self.player.replica.news.push_back(News::Waiting(why, words));
    }
}
