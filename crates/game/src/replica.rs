//! One copy of a game, as a pure function of its events. It reads no peer, clock or disk.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::histories::Recovered;
use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{Event, HistoryId, PeerId, Position, Topic, World};
use murmuration_module::{Failure, Limits, Manifest, ModuleId, Ran, State, Verdict};
use serde::{Deserialize, Serialize};

use crate::allowance::{Offer, Pools, RESULT_BYTE_STEPS, RULE_STEPS};
use crate::envelope::{Body, pack, unwrap};
use crate::library::{Call, Halt, Library, Rule};
use crate::news::{FAILED, PUT_OFF};
use crate::record::{Kind, Player, Record, key};
use crate::share::Share;
use crate::terms::Terms;
use crate::{Cursor, News, Outcome, fitness};

/// A reason is stored, and may quote what a player sent.
const MAX_REASON_BYTES: usize = 200;

/// A clone shares the record and the state.
#[derive(Clone, Debug)]
pub(crate) struct Replica {
    /// With one, it is given only that topic's events.
    pub topic: Option<Topic>,
    pub head: Head,
    pub record: Record,
    pub state: State,
}

/// The part of the record that nearly every event changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Head {
    pub module: [u8; 32],
    pub version: u32,
    /// A hash of the game's topics, which never change.
    topics: u64,
    /// The serial number of the last activation.
    pub activation: u64,
    pub position: Position,
    /// The time of the last position or timer.
    pub time_ms: u64,
    /// The history of the last position, or a later one that it has entered since.
    pub history: Option<HistoryId>,
    pub timers_set: u64,
    /// That of its last news.
    pub cursor: Cursor,
    pub pools: Pools,
}

/// What a replica works with, and what it has to say.
pub(crate) struct Stage<'a> {
    pub world: &'a World,
    /// Those of the history that stands, at least as far as the game has got.
    pub recoveries: &'a [Recovered],
    /// The player's topic. With none, the notes are those of every topic.
    pub topic: Option<&'a Topic>,
    pub library: &'a mut Library,
    pub notes: &'a mut Vec<Note>,
}

pub(crate) enum Note {
    /// Only the news that every peer has alike has a cursor.
    News(News, Option<Cursor>),
    /// This player's move with this number was short of steps, and has had no turn.
    Deferred(PeerId, u64),
    /// What came of the activation with this serial number.
    #[cfg_attr(not(feature = "member"), expect(dead_code, reason = "only a member activates"))]
    Activated(u64, Outcome),
}

fn hash_of_topics(topics: &[String]) -> u64 {
    u64::from_le_bytes(prefix(blake3::hash(&pack(&topics)).as_bytes()))
}

impl Replica {
    /// One with no state and no record, which is about to be [started](Self::start) or to inherit them.
    pub fn new(topic: Option<Topic>, module: ModuleId, manifest: &Manifest) -> Self {
        let head = Head {
            module: module.0,
            version: manifest.version,
            topics: hash_of_topics(&manifest.topics),
            activation: 0,
            position: Position(0),
            time_ms: 0,
            history: None,
            timers_set: 0,
            cursor: Cursor::default(),
            pools: Pools::new(Share::of(manifest)),
        };
        Self { topic, head, record: Record::default(), state: State::with_tables(&manifest.tables) }
    }

    pub fn module(&self) -> ModuleId {
        ModuleId(self.head.module)
    }

    /// The hash of all that peers must agree on.
    pub fn hash(&self) -> [u8; 32] {
        let parts = (&self.head, self.record.0.root(), self.state.root());
        blake3::derive_key("murmuration game state", &pack(&parts))
    }

    /// The inner error has the words of a refusal or a failure.
    pub fn start(&mut self, stage: &mut Stage) -> Result<Result<(), String>, Halt> {
        self.record.note_module(stage.library.get(self.module())?.module().manifest());
        let ran = self.call(stage, Rule::Start, None, Limits::LARGE)?;
        Ok(self.conclude(stage, ran, None).map_err(|it| format!("the rules failed to start: {it}")))
    }

    /// Moves to a module, unless that or its migration is faulty. It then stays as it was, on every machine.
    /// `before` is what the last module left, which is nothing in a stored game.
    pub fn migrate(
        &mut self,
        stage: &mut Stage,
        module: ModuleId,
        before: &State,
        inherited: Option<&Bytes>,
    ) -> Result<Result<(), String>, Halt> {
        let manifest = match stage.library.judge(module)? {
            Ok(rules) => rules.module().manifest().clone(),
            Err(why) => return Ok(Err(why)),
        };
        let Manifest { abi, version, ref tables, ref topics, .. } = manifest;
        let from = self.head.version;
        if version < from {
            return Ok(Err(format!(
                "the world plays by version {from}, and this module is version {version}"
            )));
        } else if abi < self.record.abi() {
            return Ok(Err(format!(
                "the world plays by ABI {}, and this module is built for ABI {abi}; build it again with this release",
                self.record.abi()
            )));
        } else if hash_of_topics(topics) != self.head.topics {
            return Ok(Err(
                "a patch must list the same topics as the rules before it, in the same order"
                    .into(),
            ));
        }
        let mut next = self.clone();
        (next.head.module, next.head.version) = (module.0, version);
        next.record.note_module(&manifest);
        let (share, nothing) = (Share::of(&manifest), State::default());
        if share != self.head.pools.share {
            next.head.pools = Pools::new(share);
        }
        // An entry that the last rules could use may be too large for these.
        let before = if share.limits() == self.head.pools.share.limits() {
            before
        } else {
            next.record.put(&key(Kind::UnsharedTimers, &[]), &self.head.timers_set);
            &nothing
        };
        let mut deleted = self.record.declared();
        deleted.retain(|it| self.state.field(it).is_none());
        if abi == 1 {
            next.state.reshape(tables);
        }
        let rule = Rule::Migrate { from, deleted: &deleted, inherited };
        let ran = next.call(stage, rule, None, Limits::LARGE)?;
        if abi >= 2 {
            next.state.reshape(tables);
        }
        next.state.add_tables(tables);
        let is_taken = ran.verdict == Verdict::Taken;
        let fit = if is_taken { fitness::check(&next.state, before, &manifest) } else { Ok(()) };
        if let Err(why) = fit.and_then(|()| next.conclude(stage, ran, None)) {
            return Ok(Err(format!("the migration to version {version} failed: {why}")));
        }
        *self = next;
        self.tell(stage, News::Patched(version));
        Ok(Ok(()))
    }

    /// Takes an activation that is new and has the owner's signature.
    pub fn activate(&mut self, stage: &mut Stage, terms: Terms) -> Result<(), Halt> {
        let result = self.migrate(stage, terms.module(), &self.state.clone(), None)?;
        self.head.activation = terms.serial;
        let outcome = result.map_or_else(Outcome::Illegal, |()| Outcome::Taken);
        stage.notes.push(Note::Activated(terms.serial, outcome));
        Ok(())
    }

    /// Goes on to a position. A recovery may have given up keys that opened bids, so it leaves no showdown open.
    pub fn pass(&mut self, position: Position, time_ms: u64, history: Option<HistoryId>) {
        (self.head.position, self.head.time_ms) = (position, time_ms);
        if self.head.history.is_some() && history > self.head.history {
            self.record.close_all_showdowns();
        }
        self.head.history = self.head.history.max(history).or(Some(HistoryId(0)));
    }

    /// The entry of a key, which is new if the world has never seen it.
    fn meet(&mut self, id: PeerId) -> Player {
        self.record.player(id).unwrap_or_else(|| {
            let player = Player { since_ms: self.head.time_ms, ..Player::default() };
            self.record.put_player(id, &player);
            player
        })
    }

    pub fn presence(&mut self, stage: &mut Stage, id: PeerId, joined: bool) -> Result<(), Halt> {
        let player = Player { has_joined: true, ..self.meet(id) };
        self.record.put_player(id, &player);
        if joined && self.record.has_void_account(id) {
            self.record.put_name(id, None);
        }
        self.greet(stage, id, joined, true).map(drop)
    }

    /// Whether the rules have yet to see a player join. A client is on no roster, so it joins with its first event.
    pub fn is_stranger(&self, world: &World, player: PeerId) -> bool {
        world.presence && !self.record.player(player).is_some_and(|it| it.has_joined)
    }

    /// Takes any event but an activation that counts.
    pub fn event(&mut self, stage: &mut Stage, event: &Event) -> Result<(), Halt> {
        let (id, content) = (event.id.broadcaster, unwrap(&event.payload));
        self.head.pools.take_event();
        match &content {
            Some((_, Body::Ban(ban))) => {
                self.ban(stage, id, ban);
                return Ok(());
            }
            Some((None, Body::Activation(..))) => {
                self.end_replay(stage.world, &event.payload);
                return Ok(());
            }
            _ if self.record.has_void_account(id) => self.rename(stage, id, None)?,
            _ => {}
        }
        let (mut player, replay) = (self.meet(id), self.replay());
        if content.is_none() {
            let bytes = self.record.count(event, Duration::from_millis(self.head.time_ms));
            self.charge(Some(id), RULE_STEPS + bytes * RESULT_BYTE_STEPS);
        }
        if stage.world.presence && !player.has_joined {
            // Only a move is sent again if it is deferred.
            let is_move = matches!(content, Some((_, Body::Move(_))));
            player.has_joined = self.greet(stage, id, true, !is_move || replay.is_some())?;
            self.record.put_player(id, &player);
        }
        let Some((turn, body)) = content else { return self.take_deposits(stage, event, player) };
        let turn = match turn.map(|it| self.turn_for(&player.turns, it)) {
            Some(None) => return Ok(()),
            turn => turn.flatten(),
        };
        let outcome = match body {
            Body::Move(_) if turn.is_none() && self.has_had_turn(event) => return Ok(()),
            Body::Move(json) => {
                let is_spared = replay.is_some_and(|it| it.spares(turn.is_none().then_some(&json)));
                let ran = self.try_move(stage, (id, &mut player), Rule::Move(&json), is_spared)?;
                match (&ran, turn, replay) {
                    // In a replay it is refused instead, so that the player's later moves have their turns.
                    (None, Some(turn), None) => {
                        stage.notes.push(Note::Deferred(id, turn.number));
                        return Ok(());
                    }
                    (Some(_), None, Some(_)) => self.note_turn(event),
                    _ => {}
                }
                self.conclude_move(stage, event, json, ran)
            }
            Body::Account(proof, Some(it)) => self.name(stage, id, &it, Some(&proof))?,
            Body::NoAccount(certificate) => self.name(stage, id, &certificate, None)?,
            _ => Outcome::Illegal("an earlier release made that; activate a module instead".into()),
        };
        if let Some(turn) = turn {
            player.turns.admit(turn);
            if let Outcome::Illegal(reason) = outcome {
                player.turns.refuse(&reason);
            }
            self.record.put_player(id, &player);
        }
        Ok(())
    }

    /// Counts a commitment that needs a deposit, if the rules take that. It is told of as a move is.
    fn take_deposits(
        &mut self,
        stage: &mut Stage,
        event: &Event,
        mut player: Player,
    ) -> Result<(), Halt> {
        let (id, time) = (event.id.broadcaster, Duration::from_millis(self.head.time_ms));
        for bids in self.record.awaiting_deposit(event, time) {
            let name = bids.terms.name.clone();
            let is_spared = self.replay().is_some_and(|it| it.spares(None));
            let ran = self.try_move(stage, (id, &mut player), Rule::Committed(&name), is_spared)?;
            let is_final = ran.is_some();
            let json = serde_json::to_vec(&("committed", name)).expect("names have JSON");
            if self.conclude_move(stage, event, json.into(), ran) == Outcome::Taken {
                let bytes = self.record.count_in(bids, event, time);
                self.charge(Some(id), bytes * RESULT_BYTE_STEPS);
            } else if is_final {
                self.record.shut_out(&bids, id);
            }
        }
        Ok(())
    }

    /// Runs a move, unless it must be put off. A key whose move was cut short then rests, so that the pool can refill.
    fn try_move(
        &mut self,
        stage: &mut Stage,
        (id, player): (PeerId, &mut Player),
        rule: Rule,
        is_spared: bool,
    ) -> Result<Option<Ran>, Halt> {
        if is_spared {
            let offered = self.offer(Some(id)).steps();
            let ran = self.run(stage, rule, (Some(id), Some(id)), Grant::Whole)?;
            ran.iter().for_each(|it| self.spend_spare(it.steps.saturating_sub(offered)));
            return Ok(ran);
        }
        if self.head.time_ms < player.rests_until_ms || (stage.world.presence && !player.has_joined)
        {
            return Ok(None);
        }
        let rest_ms = self.offer(Some(id)).rest_ms();
        let ran = self.run(stage, rule, (Some(id), Some(id)), Grant::Offered(0))?;
        if ran.is_none() {
            player.rests_until_ms = self.head.time_ms.saturating_add(rest_ms);
            self.record.put_player(id, player);
        }
        Ok(ran)
    }

    /// Tells of a move, and returns the outcome to store.
    fn conclude_move(
        &mut self,
        stage: &mut Stage,
        event: &Event,
        json: Bytes,
        ran: Option<Ran>,
    ) -> Outcome {
        let illegal =
            |it: &str| Outcome::Illegal(it[..it.floor_char_boundary(MAX_REASON_BYTES)].into());
        let stored = match ran.as_ref().map(|it| &it.verdict) {
            None => illegal(PUT_OFF),
            Some(Verdict::Taken) => Outcome::Taken,
            Some(Verdict::Refused(reason)) => illegal(reason),
            Some(Verdict::Malformed) => illegal("that is not a move of this game"),
            Some(Verdict::Failed(..)) => illegal(FAILED),
        };
        let outcome = match ran.as_ref().map(|it| &it.verdict) {
            Some(Verdict::Failed(_, words)) => Outcome::Illegal(format!("{FAILED}: {words}")),
            _ => stored.clone(),
        };
        let (position, player) = (event.position, event.id.broadcaster);
        let account = self.record.account(player);
        self.tell(stage, News::Move { position, event: event.id, account, json, outcome });
        ran.into_iter().for_each(|it| _ = self.conclude(stage, it, Some(player)));
        stored
    }

    /// Runs `joined` or `left`. Returns false if that was short of steps, which it never is if it `must` run.
    pub fn greet(
        &mut self,
        stage: &mut Stage,
        player: PeerId,
        joined: bool,
        must: bool,
    ) -> Result<bool, Halt> {
        let (rule, name) = if joined { (Rule::Joined, "`joined`") } else { (Rule::Left, "`left`") };
        let terms = if must { Grant::Whole } else { Grant::Offered(0) };
        let Some(ran) = self.run(stage, rule, (Some(player), Some(player)), terms)? else {
            return Ok(false);
        };
        self.tell(stage, News::Presence { account: self.record.account(player), joined });
        self.conclude_unasked(stage, ran, Some(player), name);
        Ok(true)
    }

    pub fn offer(&mut self, sponsor: Option<PeerId>) -> Offer {
        let Self { head: Head { pools, time_ms, .. }, record, .. } = self;
        pools.offer(*time_ms, || Some(record.credit(sponsor?, *time_ms).steps))
    }

    /// Takes the steps of work that is never put off.
    pub fn charge(&mut self, sponsor: Option<PeerId>, steps: u64) {
        let offer = self.offer(sponsor);
        self.pay(offer, sponsor, steps);
    }

    fn pay(&mut self, offer: Offer, sponsor: Option<PeerId>, steps: u64) {
        if let (own @ 1.., Some(player)) = (self.head.pools.charge(offer, steps), sponsor) {
            self.record.spend(player, self.head.time_ms, own);
        }
    }

    /// Runs a rule within its sponsor's allowance. With `None` it was short of steps, and has changed nothing.
    pub fn run(
        &mut self,
        stage: &mut Stage,
        rule: Rule,
        (player, sponsor): (Option<PeerId>, Option<PeerId>),
        terms: Grant,
    ) -> Result<Option<Ran>, Halt> {
        let (offer, mut limits) = (self.offer(sponsor), self.head.pools.share.limits());
        let (steps, prepaid, is_whole) = match terms {
            Grant::Whole => (limits.steps, 0, true),
            Grant::Unshared(prepaid) => {
                limits = Limits::RULE;
                (limits.steps, prepaid, true)
            }
            Grant::Offered(prepaid) => {
                (offer.steps().saturating_sub(RULE_STEPS), prepaid, offer.is_whole())
            }
        };
        if steps == 0 {
            return Ok(None);
        }
        let prepaid_steps = if prepaid > 0 && self.record.abi() >= 2 { prepaid } else { 0 };
        let limits = Limits { steps: steps + prepaid, prepaid_steps, ..limits };
        let ran = self.call(stage, rule, player, limits)?;
        self.pay(offer, sponsor, RULE_STEPS + ran.steps.saturating_sub(prepaid));
        let is_short = !is_whole && matches!(ran.verdict, Verdict::Failed(Failure::Steps, _));
        Ok((!is_short).then_some(ran))
    }

    fn call(
        &mut self,
        stage: &mut Stage,
        rule: Rule,
        player: Option<PeerId>,
        limits: Limits,
    ) -> Result<Ran, Halt> {
        let (account, Head { time_ms, position, .. }) =
            (player.map(|it| self.record.account(it)), &self.head);
        let (time_ms, position) = (*time_ms, *position);
        let call = Call {
            rule,
            player: player.zip(account.as_deref()),
            time_ms,
            position,
            topic: self.topic.as_ref(),
        };
        Ok(call.run(stage.library.get(self.module())?, &mut self.state, limits)?)
    }

    /// Sets a rule's timers and tells its news, or else returns why it was not taken.
    fn conclude(
        &mut self,
        stage: &mut Stage,
        ran: Ran,
        sponsor: Option<PeerId>,
    ) -> Result<(), String> {
        stage.notes.extend(ran.log.into_iter().map(|it| Note::News(News::Logged(it), None)));
        match ran.verdict {
            Verdict::Taken => {}
            Verdict::Refused(words) | Verdict::Failed(_, words) => return Err(words),
            Verdict::Malformed => return Err("the rules do not know that call".into()),
        }
        ran.timers.into_iter().for_each(|it| self.set_timer(stage.world, it, sponsor));
        ran.told.into_iter().for_each(|it| self.tell(stage, News::Told(it.into())));
        Ok(())
    }

    /// The same for a rule that has no outcome, so that only news can tell of its failure.
    pub fn conclude_unasked(
        &mut self,
        stage: &mut Stage,
        ran: Ran,
        sponsor: Option<PeerId>,
        name: &str,
    ) {
        let is_refused = matches!(ran.verdict, Verdict::Refused(_));
        if let (Err(words), false) = (self.conclude(stage, ran, sponsor), is_refused) {
            self.tell(stage, News::Failed(format!("{name} failed: {words}")));
        }
    }

    fn tell(&mut self, stage: &mut Stage, news: News) {
        self.head.cursor = Cursor::next(&self.head, &news);
        stage.notes.push(Note::News(news, Some(self.head.cursor)));
    }
}

/// How many steps a rule gets.
pub(crate) enum Grant {
    /// What the pools offer, and so many more that have been paid for.
    Offered(u64),
    /// As many as any rule may have, whatever the pools hold.
    Whole,
    /// As many as a rule had before the topics shared their steps, and so many more that have been paid for.
    Unshared(u64),
}

impl Cursor {
    /// That of the news which follows the last of a replica with this head.
    pub(crate) fn next(head: &Head, news: &News) -> Self {
        let Head { cursor: last, position, time_ms, history, .. } = *head;
        let mut checksum = crc32fast::Hasher::new_with_initial(last.checksum);
        checksum.update(&head.module);
        [position.0, time_ms].iter().for_each(|it| checksum.update(&it.to_le_bytes()));
        match news {
            News::Move { account, json, outcome, .. } => {
                let is_taken = [u8::from(*outcome == Outcome::Taken)];
                [account.as_bytes(), json, &is_taken].iter().for_each(|it| checksum.update(it));
            }
            News::Presence { account, .. } => checksum.update(account.as_bytes()),
            News::Told(json) => checksum.update(json),
            _ => {}
        }
        Self { count: last.count.wrapping_add(1), position, checksum: checksum.finalize(), history }
    }
}
