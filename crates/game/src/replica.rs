//! A game as a pure function of the stream. It reads no peer, clock or disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::{Event, PeerId, Position, Signature, Topic, World};
use murmuration_client::Presence;
use murmuration_client::showdown::{Revealed, SHOWDOWN_PREFIX, Tally};

use crate::bids::Bids;
use crate::envelope::{Body, activation_text, is_marked, unwrap};
use crate::host::{Call, Host, Occasion, Refusal};
use crate::record::{Record, TimerId};
use crate::{GameError, News, Outcome};

/// A reason is stored, and may quote what a player sent.
const MAX_REASON_BYTES: usize = 200;

pub(crate) struct Replica {
    pub world: World,
    /// With one, it is given only that topic's events, and its state is one section of each snapshot.
    pub topic: Option<Topic>,
    /// How far the stream has got. Without a topic, that is the record's position.
    pub passed: Position,
    /// How far it had got when each open showdown began. A quiet topic's last event may be older than any log.
    pub began: BTreeMap<TimerId, Position>,
    pub record: Record,
    pub news: VecDeque<News>,
    /// The snapshot of the last position, if one was due there.
    pub snapshot: Option<Bytes>,
}

pub(crate) fn other_topics() -> GameError {
    GameError::Broken(
        "cannot load this world's snapshot, which a game with other topics made".into(),
    )
}

/// A replica's `passed` and `began`.
type Progress = (Position, BTreeMap<TimerId, Position>);

/// How far a section's stream had got, and its [contents](Replica::contents).
pub(crate) fn split_section(section: &[u8]) -> Result<(Progress, &[u8]), GameError> {
    postcard::take_from_bytes(section).map_err(|_| other_topics())
}

/// The version that a world begins with: the number at the end of its rules' name, or else 1.
pub(crate) fn first_version(world: &World) -> u32 {
    world.rules.rsplit(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0).max(1)
}

fn require(host: &dyn Host, version: u32) -> Result<(), GameError> {
    match host.versions().into_inner() {
        (_, has) if has < version => Err(GameError::NeedsUpdate { needs: version, has }),
        (oldest, _) if version < oldest => Err(GameError::NeedsOlderRules(version)),
        _ => Ok(()),
    }
}

impl Replica {
    pub fn new(world: World) -> Self {
        let (topic, passed, began, record, news) = Default::default();
        Self { world, topic, passed, began, record, news, snapshot: None }
    }

    pub fn begin(&mut self, host: &mut dyn Host, version: u32) -> Result<(), GameError> {
        require(host, version)?;
        host.load(version, None)?;
        (self.record, self.passed, self.began) =
            (Record::new(version), Position(0), BTreeMap::new());
        self.news.push_back(News::Loaded(Position(0)));
        let refusal = self.run(host, self.occasion(None), &Call::Start)?;
        refusal.map_or(Ok(()), |why| Err(GameError::Broken(format!("failed to start: {why}"))))
    }

    pub fn restore(&mut self, host: &mut dyn Host, snapshot: &Bytes) -> Result<(), GameError> {
        match &self.topic {
            None => self.load(host, snapshot).map(|()| self.passed = self.record.position)?,
            Some(topic) => {
                let section = Sections::split(snapshot).topics.remove(topic);
                self.restore_section(host, &section.ok_or_else(other_topics)?)?;
            }
        }
        self.news.push_back(News::Loaded(self.passed));
        Ok(())
    }

    pub fn restore_section(
        &mut self,
        host: &mut dyn Host,
        section: &[u8],
    ) -> Result<(), GameError> {
        let rest;
        ((self.passed, self.began), rest) = split_section(section)?;
        self.load(host, rest)
    }

    /// Its topic's section of a snapshot.
    #[cfg(feature = "member")]
    pub fn section(&self, host: &mut dyn Host) -> Result<Bytes, GameError> {
        let start =
            postcard::to_stdvec(&(self.passed, &self.began)).expect("plain data always encodes");
        Ok([start, self.contents(host)?].concat().into())
    }

    /// Its record and its state, which follow from its topic's events alone.
    pub fn contents(&self, host: &mut dyn Host) -> Result<Vec<u8>, GameError> {
        Ok([self.record.encode(), host.save()?].concat())
    }

    /// Works with the host turned to the topic with this place among the game's. The player gets no news of that.
    pub fn aside<T>(
        &mut self,
        host: &mut dyn Host,
        place: usize,
        work: impl FnOnce(&mut Self, &mut dyn Host) -> T,
    ) -> T {
        host.turn_to(Some(place));
        let result = work(self, host);
        host.turn_to(None);
        self.news.clear();
        result
    }

    fn load(&mut self, host: &mut dyn Host, bytes: &[u8]) -> Result<(), GameError> {
        let (record, state) = Record::restore(bytes)?;
        require(host, record.version)?;
        host.load(record.version, Some(state))?;
        self.record = record;
        if !self.record.is_second_edition {
            Vec::from_iter(self.record.timers.keys().copied())
                .into_iter()
                .for_each(|it| self.open(it));
        }
        Ok(())
    }

    /// Starts to count the showdown that a timer ends, if it ends one.
    fn open(&mut self, id: TimerId) {
        let tally = self.record.showdown(id).map(|terms| Tally::new(&self.world.id(), terms));
        self.record.bids.extend(tally.map(|it| (id, Bids::new(it))));
    }

    /// The position after which an open showdown's events come.
    pub fn start_of(&self, id: TimerId) -> Position {
        self.began.get(&id).copied().unwrap_or(self.record.bids[&id].tally.terms.after)
    }

    /// If the snapshot that was just loaded lacks tallies, the events after this position must be
    /// [counted](Self::count) again.
    pub fn uncounted(&self) -> Option<Position> {
        let starts = self.record.bids.keys().map(|&id| self.start_of(id));
        starts.min().filter(|it| !self.record.is_second_edition && *it < self.passed)
    }

    /// Counts an event for each open showdown.
    pub fn count(&mut self, event: &Event, time: Duration) {
        if event.payload.starts_with(SHOWDOWN_PREFIX) && self.takes(event) {
            let record = &mut self.record;
            let account = record.is_second_edition.then(|| record.account(event.id.broadcaster));
            record.bids.values_mut().for_each(|it| it.count(event, time, account.as_deref()));
        }
    }

    /// The events up to this position cannot be counted again.
    pub fn lose(&mut self, through: Position) {
        let lacks = Vec::from_iter(self.record.bids.keys().map(|&id| self.start_of(id) < through));
        self.record.bids.values_mut().zip(lacks).for_each(|(it, lacks)| it.lacks_events |= lacks);
    }

    pub fn takes(&self, event: &Event) -> bool {
        self.topic.is_none() || event.topic == self.topic
    }

    /// Whether it needs a tally that it lacks, for a timer up to this time or for the snapshots after this event.
    pub fn needs_snapshot(&self, time_ms: u64, event: Option<&Event>) -> bool {
        let is_marked = event.is_some_and(|it| self.takes(it) && is_marked(&it.payload));
        let mut needed = self.record.bids.iter().take_while(|(id, _)| is_marked || id.0 <= time_ms);
        needed.any(|(_, it)| it.lacks_events)
    }

    /// The next timer, if it comes before whatever happens at `time_ms`.
    pub fn due(&self, time_ms: u64) -> Option<TimerId> {
        self.record.timers.keys().next().copied().filter(|id| id.0 <= time_ms)
    }

    pub fn fire(&mut self, host: &mut dyn Host) -> Result<(), GameError> {
        let bids = self.due(u64::MAX).and_then(|id| self.record.bids.get(&id));
        self.fire_with(host, bids.map(|it| it.tally.result()))
    }

    /// Fires the next timer, with this as the result of its showdown.
    pub fn fire_with(
        &mut self,
        host: &mut dyn Host,
        revealed: Option<Revealed>,
    ) -> Result<(), GameError> {
        let (id, timer) = self.record.timers.pop_first().expect("a timer is due");
        self.record.time_ms = id.0;
        self.began.remove(&id);
        let players = revealed.iter().flat_map(|it| it.values.keys().chain(&it.withheld));
        let mut accounts = BTreeMap::from_iter(players.map(|&it| (it, self.record.account(it))));
        accounts.extend(self.record.bids.remove(&id).into_iter().flat_map(Bids::into_accounts));
        self.run(
            host,
            Occasion { revealed, accounts, ..self.occasion(None) },
            &Call::Timer(timer.json),
        )
        .map(drop)
    }

    pub fn presence(
        &mut self,
        host: &mut dyn Host,
        time_ms: u64,
        it: Presence,
    ) -> Result<(), GameError> {
        self.record.pass(it.position, time_ms, 0);
        self.record.players.entry(it.peer).or_default();
        if it.joined && self.record.has_void_account(it.peer) {
            self.record.accounts.remove(&it.peer);
        }
        self.greet(host, it.peer, it.joined)?;
        self.take_snapshot(host, false)
    }

    /// Whether the rules have yet to see a player join. A client is on no roster, so it joins with its first event.
    pub fn is_stranger(&self, player: PeerId) -> bool {
        self.world.presence && !self.record.players.contains_key(&player)
    }

    pub fn event(
        &mut self,
        host: &mut dyn Host,
        time_ms: u64,
        event: &Event,
    ) -> Result<(), GameError> {
        if self.topic.is_some() {
            self.record.position = self.record.position.max(event.position - 1);
        }
        self.record.pass(event.position, time_ms, event.payload.len());
        if !self.record.is_second_edition && is_marked(&event.payload) {
            self.record.begin_second_edition();
        }
        let (player, version) = (event.id.broadcaster, self.record.version);
        let content = unwrap(&event.payload);
        if let (true, Some((_, Body::Ban(ban)))) = (self.record.is_second_edition, &content) {
            self.ban(ban);
            return self.take_snapshot(host, false);
        } else if self.record.has_void_account(player) {
            self.rename(host, player, None)?;
        }
        self.count(event, Duration::from_millis(time_ms));
        if self.is_stranger(player) {
            self.record.players.entry(player).or_default();
            self.greet(host, player, true)?;
        }
        if let Some((turn, body)) = content
            && turn.is_none_or(|turn| self.record.players.entry(player).or_default().admit(turn))
        {
            let outcome = match body {
                Body::Move(json) => self.play(host, event, json)?,
                Body::Account(proof, certificate) => {
                    let certificate = certificate.filter(|_| self.record.is_second_edition);
                    self.name(host, player, certificate.as_deref(), Some(&proof))?
                }
                Body::NoAccount(certificate) if self.record.is_second_edition => {
                    self.name(host, player, Some(&certificate), None)?
                }
                Body::NoAccount(_) | Body::Ban(_) => {
                    self.play(host, event, event.payload.clone())?
                }
                Body::Activation(version, signature) => self.activate(host, version, &signature)?,
            };
            if let (Some(_), Outcome::Illegal(reason)) = (turn, outcome) {
                self.record.players.entry(player).or_default().refuse(&reason);
            }
        }
        // With a snapshot of the new version, newcomers need the old rules no more.
        self.take_snapshot(host, self.record.version != version)
    }

    fn play(
        &mut self,
        host: &mut dyn Host,
        event: &Event,
        json: Bytes,
    ) -> Result<Outcome, GameError> {
        let at = self.occasion(Some(event.id.broadcaster));
        let (position, account, before_told) = (at.position, at.account.clone(), self.news.len());
        let outcome = match self.run(host, at, &Call::Move(json.clone()))? {
            None => Outcome::Taken,
            Some(Refusal::Failed(_)) => Outcome::Illegal("the rules failed on this move".into()),
            Some(refusal) => {
                let reason = refusal.to_string();
                Outcome::Illegal(reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into())
            }
        };
        let news =
            News::Move { position, event: event.id, account, json, outcome: outcome.clone() };
        self.news.insert(before_told, news);
        Ok(outcome)
    }

    pub fn greet(
        &mut self,
        host: &mut dyn Host,
        player: PeerId,
        joined: bool,
    ) -> Result<(), GameError> {
        self.news.push_back(News::Presence { account: self.record.account(player), joined });
        let call = if joined { Call::Joined } else { Call::Left };
        self.run(host, self.occasion(Some(player)), &call).map(drop)
    }

    /// A migration that fails stops the game. Were it skipped, a mended game would replay this differently.
    fn activate(
        &mut self,
        host: &mut dyn Host,
        version: u32,
        signature: &Signature,
    ) -> Result<Outcome, GameError> {
        if version <= self.record.version {
            let present = self.record.version;
            return Ok(Outcome::Illegal(format!("the world plays by version {present} already")));
        } else if !self.world.owner.signed(&activation_text(&self.world, version), signature) {
            return Ok(Outcome::Illegal("only the world's owner can activate a version".into()));
        }
        require(host, version)?;
        // A migration must see, and leave, what a game that starts from a snapshot would have.
        let reload = |host: &mut dyn Host, version| {
            host.snapshot()?.map_or(Ok(()), |saved| host.load(version, Some(&saved)))
        };
        reload(host, self.record.version)?;
        while self.record.version < version {
            self.record.version += 1;
            if let Some(why) = self.run(host, self.occasion(None), &Call::Migrate)? {
                return Err(migration_failed(self.record.version, &why));
            }
            reload(host, self.record.version)?;
        }
        self.news.push_back(News::Patched(version));
        Ok(Outcome::Taken)
    }

    pub fn occasion(&self, player: Option<PeerId>) -> Occasion {
        let mut at =
            Occasion::new(None, Duration::from_millis(self.record.time_ms), self.record.position);
        if let Some(player) = player {
            (at.player, at.account) = (player, self.record.account(player));
        }
        at
    }

    fn run(
        &mut self,
        host: &mut dyn Host,
        mut at: Occasion,
        call: &Call,
    ) -> Result<Option<Refusal>, GameError> {
        let refusal = host.run(&mut at, call)?;
        if refusal.is_none() {
            for (wish, json) in at.timers {
                let is_showdown = wish.showdown.is_some();
                let id = self.record.set_timer(wish, json);
                self.open(id);
                self.began
                    .extend((is_showdown && self.topic.is_some()).then_some((id, self.passed)));
            }
            self.news.extend(at.told.iter().map(|it| News::Told(it.get().to_owned().into())));
        }
        Ok(refusal)
    }

    fn take_snapshot(&mut self, host: &mut dyn Host, is_forced: bool) -> Result<(), GameError> {
        if self.topic.is_none() && (is_forced || self.record.is_snapshot_due()) {
            match host.snapshot()? {
                Ok(saved) => self.snapshot = Some(self.record.snapshot(&saved)),
                Err(unsavable) => {
                    self.record.snapshot(&unsavable.bytes);
                    self.news.push_back(News::Unsaved(unsavable.why));
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn migration_failed(version: u32, why: &Refusal) -> GameError {
    GameError::Broken(format!("failed to migrate its state to version {version}: {why}"))
}
