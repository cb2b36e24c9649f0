//! Keeps a game in step with a client, as `engine` does with a member. It has no I/O, so it runs in a browser.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{
    Gap, Identity, Manifest, Offer, Phase, Position, Snapshot, Ticket, Time, Topic,
};
use murmuration_client::showdown::Tally;
use murmuration_client::{Bookmark, Client, Delivery, Ended, Item, Output, Reading, Start};

use crate::context::millis;
use crate::host::Host;
use crate::outbox::Outbox;
use crate::player::Player;
use crate::record::TimerId;
use crate::replica::first_version;
use crate::{GameError, News, Wait};

/// The pause after a call that failed. The client has tried for a while already.
const RETRY: Duration = Duration::from_secs(1);
/// The world seals a snapshot within seconds, so this many of the game's own are enough to compare.
const HASHES_KEPT: usize = 16;

/// A showdown that is under way.
struct Open {
    tally: Tally,
    /// The game has had all of its events.
    is_whole: bool,
    has_revealed: bool,
}

pub(crate) struct Engine {
    pub player: Player,
    /// The keys of its commitments follow from the first, and their nonces from the second.
    secrets: ([u8; 32], [u8; 32]),
    is_live: bool,
    is_loaded: bool,
    /// The stream's last item, while the timers before it fire.
    held: Option<Item>,
    time: Duration,
    showdowns: BTreeMap<TimerId, Open>,
    own_snapshots: VecDeque<Offer>,
    /// While the game is ready: the first move that is not on its way, and when that may be sent.
    unsent: Option<(u64, Time)>,
    calls: BTreeMap<Ticket, u64>,
    ended: Option<GameError>,
}

impl Engine {
    /// The client must have been started at [`Start::Snapshot`] of position 0, and nobody else may read it.
    pub fn new(
        client: &Client,
        identity: &Identity,
        topic: Option<Topic>,
        outbox: Outbox,
        seed: [u8; 32],
    ) -> Result<Self, GameError> {
        let proof = identity.certificate().and_then(|it| it.account);
        // Nobody is ever shown this signature, and it is the same in every run.
        let signature = identity.sign(b"murmuration commitment secret");
        let secret = blake3::derive_key("murmuration commitment", signature.0.as_flattened());
        Ok(Self {
            player: Player::new((&client.link().world, topic), identity.id(), proof, outbox)?,
            secrets: (secret, seed),
            is_live: client.status().phase == Phase::Live,
            is_loaded: false,
            held: None,
            time: Duration::ZERO,
            showdowns: BTreeMap::new(),
            own_snapshots: VecDeque::new(),
            unsent: None,
            calls: BTreeMap::new(),
            ended: None,
        })
    }

    pub fn time(&self) -> Duration {
        self.time.max(Duration::from_millis(self.player.replica.record.time_ms))
    }

    pub fn is_ready(&self) -> bool {
        self.unsent.is_some()
    }

    /// Takes each of the client's outputs.
    pub fn on_output(&mut self, client: &mut Client, now: Time, output: &Output) {
        match *output {
            Output::Accepted(ticket, _) => drop(self.calls.remove(&ticket)),
            Output::Refused(ticket, _) | Output::Unknown(ticket) => {
                if let Some(number) = self.calls.remove(&ticket) {
                    let first =
                        std::mem::take(&mut self.calls).into_values().fold(number, u64::min);
                    self.unsent = self.unsent.map(|_| (first, now + RETRY));
                }
            }
            Output::Phase(phase) => {
                self.is_live = phase == Phase::Live;
                if !self.is_live {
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
                (self.ended, self.unsent) = (Some(GameError::Client(ended)), None)
            }
            Output::Dial(..) | Output::Send(..) | Output::Close(_) => {}
        }
    }

    pub fn commit(
        &mut self,
        client: &mut Client,
        now: Time,
        name: &str,
        value: &[u8],
    ) -> Result<(), GameError> {
        let terms = self.player.terms_for(name, value, client.status().time)?.terms;
        self.secrets.1 = blake3::hash(&self.secrets.1).into();
        let tally = Tally::new(&self.player.replica.world.id(), terms);
        let event =
            tally.commitment(self.player.id, &self.secrets.0, prefix(&self.secrets.1), value);
        client.publish(now, self.player.post(event), None).map(drop).map_err(GameError::bad_request)
    }

    /// Does up to so many steps of work. Returns whether there is more. An error waits until its news has been taken.
    pub fn update(
        &mut self,
        client: &mut Client,
        now: Time,
        host: &mut dyn Host,
        steps: usize,
    ) -> Result<bool, GameError> {
        for _ in 0..steps {
            match self.ended.clone().map_or_else(|| self.step(client, now, host), Err) {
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

    /// Fires one timer, or else takes one thing from the stream. Returns false if there was nothing.
    fn step(
        &mut self,
        client: &mut Client,
        now: Time,
        host: &mut dyn Host,
    ) -> Result<bool, GameError> {
        let item = match self.held.take().map(Reading::Item).or_else(|| client.read(now)) {
            None => return Ok(false),
            Some(Reading::Item(Item {
                delivery: Delivery::Gap(Gap::Lost { through, .. }),
                ..
            })) => {
                self.cross_gap((client, now), through.max(self.player.position() + 1));
                return Ok(true);
            }
            Some(Reading::Snapshot { place, bytes, before }) => {
                self.player.replica.restore(host, &bytes)?;
                self.player.check_loaded(place.position)?;
                // A section comes with no events before it, so those of its showdowns are read again.
                if let Some(&position) = self.player.replica.began.values().min() {
                    client
                        .restart(now, Start::After(Bookmark { position, checksum: None, ..place }));
                    self.open_showdowns(position);
                } else {
                    self.open_showdowns(place.position - before.len() as u64);
                    before.iter().for_each(|it| self.count(it));
                }
                self.is_loaded = true;
                return Ok(true);
            }
            Some(Reading::Item(item @ Item { delivery: Delivery::Event(_), .. }))
                if self.is_loaded && item.place.position <= self.player.position() =>
            {
                self.count(&item);
                return Ok(true);
            }
            Some(Reading::Item(item)) => item,
        };
        let replica = &mut self.player.replica;
        if !std::mem::replace(&mut self.is_loaded, true) {
            replica.begin(host, first_version(&replica.world))?;
        } else if let Some(id) = replica.due(millis(item.time)) {
            match self.showdowns.remove(&id) {
                Some(Open { is_whole: false, .. }) => {
                    self.cross_gap((client, now), self.player.position() + 1);
                    return Ok(true);
                }
                open => replica.fire(host, open.map(|it| it.tally.result()))?,
            }
        } else {
            return self.apply(host, &item).map(|()| true);
        }
        self.held = Some(item);
        self.open_showdowns(Position(0));
        self.player.prediction.expire();
        Ok(true)
    }

    fn apply(&mut self, host: &mut dyn Host, item: &Item) -> Result<(), GameError> {
        self.count(item);
        self.time = item.time;
        if let Some(bytes) = self.player.apply(host, millis(item.time), &item.delivery)? {
            let snapshot = Snapshot { position: item.place.position, bytes };
            self.own_snapshots.truncate(HASHES_KEPT - 1);
            Manifest::of(&snapshot)
                .into_iter()
                .for_each(|it| self.own_snapshots.push_front(it.offer()));
        }
        self.open_showdowns(Position(0));
        Ok(())
    }

    /// Starts to count the showdowns that the rules have opened. It will be shown all events after `seen_after`.
    fn open_showdowns(&mut self, seen_after: Position) {
        let replica = &mut self.player.replica;
        for it in replica.take_opened() {
            let (is_whole, tally) =
                (seen_after <= it.events.1, Tally::new(&replica.world.id(), it.terms));
            self.showdowns.insert(it.id, Open { tally, is_whole, has_revealed: false });
        }
    }

    fn count(&mut self, item: &Item) {
        let topic = &self.player.replica.topic;
        if let Delivery::Event(event) = &item.delivery
            && (topic.is_none() || event.topic == *topic)
        {
            let open =
                self.showdowns.values_mut().filter(|it| it.tally.terms.after < event.position);
            open.for_each(|it| it.tally.add(event.id.broadcaster, item.time, &event.payload));
        }
    }

    /// The game has applied all that the client has. It may now be ready, and have something to send.
    fn catch_breath(&mut self, client: &mut Client, now: Time) -> Result<(), GameError> {
        let differs = |sealed: &&Offer| {
            self.own_snapshots.iter().any(|it| it.position == sealed.position && it != *sealed)
        };
        if let Some(&Offer { position, .. }) = client.sealed_snapshots().iter().find(differs) {
            let words =
                format!("this game's state at position {position} differs from the world's");
            self.go_back((client, now), Wait::Desync, words, position);
        } else if self.is_live && self.is_loaded && !self.is_ready() {
            self.player.become_ready(self.time())?;
            self.unsent = Some((0, now));
        }
        let (time, is_ready) = (self.time(), self.is_ready());
        for open in
            self.showdowns.values_mut().filter(|it| is_ready && time >= it.tally.terms.commit_by)
        {
            if !open.has_revealed
                && let Some(event) = open.tally.opening(self.player.id, &self.secrets.0)
            {
                open.has_revealed = client.publish(now, self.player.post(event), None).is_ok();
            }
        }
        self.send(client, now);
        Ok(())
    }

    pub fn send(&mut self, client: &mut Client, now: Time) {
        let Some((unsent, _)) = self.unsent.filter(|it| now >= it.1) else { return };
        for (number, payload) in self.player.outbox.envelopes_from(unsent) {
            let Ok(ticket) = client.publish(now, self.player.post(payload), None) else { return };
            self.calls.insert(ticket, number);
            self.unsent = Some((number + 1, now));
        }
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
        (self.is_loaded, self.held, self.time, self.showdowns, self.own_snapshots) =
            Default::default();
        client.restart(now, Start::Snapshot(at_least));
    }

    fn wait(&mut self, why: Wait, words: String) {
        (self.unsent, self.calls) = Default::default();
        self.player.replica.news.push_back(News::Waiting(why, words));
    }
}
