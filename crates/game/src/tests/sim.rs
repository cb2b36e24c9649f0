//! Whole engines and screens, on a made-up world whose stream a test can cut, trim and rewrite.

use std::collections::BTreeSet;

use murmuration_chain::histories::Recovered;

use super::*;
use crate::engine::{Dispute, Engine, Input, Link, Manner, Order, Rival, Start};
use crate::screen::Screen;
use crate::{GameError, MoveId, Notice, Opening, Outcome, Wait};

const ROUND: Duration = Duration::from_millis(100);

pub(super) struct Town {
    pub world: World,
    pub log: Vec<Item>,
    /// The events up to here have been dropped.
    pub trimmed: Position,
    pub time: Duration,
    pub history: HistoryId,
    pub recoveries: Vec<Recovered>,
    /// Members that run no game.
    pub bystanders: usize,
    pub naming: Option<Naming>,
    pub ledger: LedgerVersion,
    /// What the owner accepts of its patches.
    pub accepted: Vec<String>,
    pub sealed: Vec<(Bookmark, Bytes)>,
    pub modules: BTreeMap<ModuleId, Bytes>,
    /// What has been published, for the next round.
    pub wire: Vec<(PeerId, Post)>,
    pub peers: Vec<Peer>,
}

pub(super) struct Peer {
    engine: Engine,
    pub screen: Screen,
    pub own: Own,
    pub news: Vec<Notice>,
    pub outcomes: Vec<(Bytes, Outcome)>,
    pub error: Option<GameError>,
    /// The state as a program has it that reads again only what the news tells it to.
    drawn: crate::State,
    /// Its program takes no news.
    pub is_busy: bool,
}

/// What a peer has beside its session.
#[derive(Default)]
pub(super) struct Own {
    pub snapshots: BTreeMap<Position, (Bookmark, Bytes)>,
    /// The modules that it alone has, and those that it cannot get.
    pub modules: BTreeMap<ModuleId, Option<Bytes>>,
    pub has_lost_events: bool,
    /// While its peer is not live, the last position that it has.
    pub holds_at: Option<Position>,
    /// How many events it has been given.
    pub events_read: usize,
    /// It refuses the rest of a longer batch.
    pub most_at_once: Option<usize>,
    refused: Vec<u64>,
    due: Vec<(u64, Bookmark, Game)>,
    start: Option<Start>,
    origin: Position,
    place: Bookmark,
    time: Duration,
}

struct Wire<'a> {
    town: &'a mut Town,
    own: &'a mut Own,
    id: PeerId,
}

fn offer_of(position: Position, bytes: &Bytes) -> Rival {
    Rival::Snapshot(crate::game::offer_of(position, bytes).unwrap())
}

impl Link for Wire<'_> {
    fn now(&self) -> Duration {
        self.town.time
    }

    fn restart(&mut self, start: Start) {
        self.own.start = Some(start);
        self.own.due.retain(|_| matches!(start, Start::After(_)));
    }

    fn read(&mut self) -> Result<Option<Input>, GameError> {
        let Self { town, own, .. } = self;
        let stands = |it: Bookmark| {
            it.position == Position(0)
                || town.log.get(it.position.0 as usize - 1).is_some_and(|item| item.place == it)
        };
        own.snapshots.retain(|_, it| stands(it.0));
        let before = |position| own.snapshots.range(..position).map(|it| it.1);
        let origin = match own.start {
            None => None,
            Some(Start::After(place)) => {
                (own.start, own.place, own.time) = (None, place, Duration::ZERO);
                None
            }
            Some(Start::Newest) => Some(own.snapshots.values().last()),
            Some(Start::Before(position)) => Some(before(position).last()),
            Some(Start::Agreed(position)) => {
                Some(before(position).rfind(|it| town.sealed.contains(it)))
            }
            Some(Start::AtLeast(position)) => match own
                .snapshots
                .values()
                .last()
                .into_iter()
                .chain(town.sealed.last())
                .find(|it| it.0.position >= position)
            {
                None => return Ok(None),
                found => Some(found),
            },
        };
        if let Some(origin) = origin.map(|it| it.cloned()) {
            let place = origin.as_ref().map(|it| it.0).unwrap_or_default();
            own.snapshots.extend(origin.clone().map(|it| (place.position, it)));
            (own.start, own.origin, own.place, own.time) =
                (None, place.position, place, Duration::ZERO);
            return Ok(Some(Input::Origin(place, origin.map(|it| it.1))));
        } else if !stands(own.place) {
            return Ok(Some(Input::GivenUp));
        }
        let (place, time) = (own.place, town.time);
        let item = match town.log.get(place.position.0 as usize) {
            _ if place.position < town.trimmed => {
                let delivery =
                    Delivery::Gap(Gap::Lost { after: place.position, through: town.trimmed });
                Item { delivery, ..town.log[town.trimmed.0 as usize - 1].clone() }
            }
            _ if own.holds_at.is_some_and(|it| it <= place.position) => return Ok(None),
            Some(item) => {
                own.events_read += 1;
                item.clone()
            }
            None if own.time < time => Item { delivery: Delivery::Time(time), time, place },
            None => return Ok(None),
        };
        (own.place, own.time) = (item.place, item.time);
        Ok(Some(Input::Item(item)))
    }

    fn recoveries(&self) -> Vec<Recovered> {
        self.town.recoveries.clone()
    }

    fn waits(&mut self) -> Result<Option<(Wait, String)>, GameError> {
        Ok(None)
    }

    fn has_caught_up(&self, reached: crate::engine::Reached, _: bool) -> bool {
        reached.position.0 as usize == self.town.log.len()
    }

    fn module(&mut self, id: ModuleId) -> Result<Option<Bytes>, GameError> {
        Ok(self
            .own
            .modules
            .get(&id)
            .cloned()
            .unwrap_or_else(|| self.town.modules.get(&id).cloned()))
    }

    fn may_publish(&mut self) -> Result<bool, Vec<u64>> {
        let mut refused = std::mem::take(&mut self.own.refused);
        refused.extend(std::mem::take(&mut self.own.has_lost_events).then_some(0));
        if refused.is_empty() { Ok(true) } else { Err(refused) }
    }

    fn publish(&mut self, events: Vec<(u64, Post)>) {
        let (mut events, most) = (events.into_iter(), self.own.most_at_once.unwrap_or(usize::MAX));
        self.town.wire.extend(events.by_ref().take(most).map(|it| (self.id, it.1)));
        self.own.refused.extend(events.map(|it| it.0));
    }

    fn note(&mut self, game: &Game, item: Option<&Item>, snapshot: Option<u64>) {
        self.own
            .due
            .extend(item.zip(snapshot).map(|(item, told)| (told, item.place, game.clone())));
    }

    fn dealers_seed(&self) -> Option<[u8; 32]> {
        Some(self.id.0)
    }

    fn ledger_version(&self) -> LedgerVersion {
        self.town.ledger
    }

    fn members(&self) -> usize {
        1 + self.town.peers.len() + self.town.bystanders
    }

    fn naming(&self) -> Option<Naming> {
        self.town.naming.clone()
    }

    fn roster(&self) -> BTreeSet<PeerId> {
        self.town.peers.iter().map(|it| it.screen.desk.player.id).chain([self.id]).collect()
    }

    fn dispute(&mut self, _: &mut Stage, _: &Game) -> Option<Dispute> {
        let compared = self
            .town
            .sealed
            .iter()
            .rev()
            .find_map(|it| Some((it, self.own.snapshots.get(&it.0.position)?)));
        let ((place, bytes), _) = compared.filter(|it| it.0 != it.1)?;
        Some(Dispute {
            position: place.position,
            time_ms: None,
            rival: offer_of(place.position, bytes),
            is_sealed: true,
        })
    }

    fn settle(&mut self, dispute: Dispute, place: Bookmark, game: &Game) -> Result<(), String> {
        if offer_of(place.position, &game.encode()) != dispute.rival {
            return Err("It still differs".into());
        }
        self.own.snapshots.split_off(&place.position);
        self.own.snapshots.insert(place.position, (place, game.encode()));
        Ok(())
    }
}

impl Town {
    pub fn new(module: &Bytes) -> Self {
        let mut world = World::new(OWNER.id());
        world.set_module(ModuleId::of(module).0);
        let (log, trimmed, time, history, sealed, wire, peers) = Default::default();
        Self {
            world,
            log,
            trimmed,
            time,
            history,
            recoveries: Vec::new(),
            bystanders: 0,
            naming: None,
            ledger: LedgerVersion::NEWEST,
            accepted: Vec::new(),
            sealed,
            modules: [(ModuleId::of(module), module.clone())].into(),
            wire,
            peers,
        }
    }

    fn session(&self, id: PeerId, outbox: Outbox, mut own: Own, opening: &Opening) -> Peer {
        let screen = Screen::new(Player::new(&self.world, (id, None), id.0, outbox), opening, id.0);
        let manner = Manner { load, has_one_topic: false, is_stepwise: true, predicts: true };
        (own.start, own.due) = (Some(Start::Newest), Vec::new());
        let (news, outcomes, error, drawn, is_busy) = Default::default();
        Peer {
            engine: Engine::new(screen.desk.clone(), opening, manner),
            screen,
            own,
            news,
            outcomes,
            error,
            drawn,
            is_busy,
        }
    }

    pub fn join(&mut self, key: u8) -> usize {
        self.join_with(key, &Opening::default())
    }

    pub fn join_with(&mut self, key: u8, opening: &Opening) -> usize {
        let outbox = Outbox::read(None, key.into()).unwrap().0;
        self.peers.push(self.session(PeerId([key; 32]), outbox, Own::default(), opening));
        self.peers.len() - 1
    }

    /// Kills a peer and starts it again. It keeps the outcomes that it has heard.
    pub fn restart(&mut self, index: usize, opening: &Opening, seed: u64) {
        let old = &mut self.peers[index];
        let (id, stored) = (old.screen.desk.player.id, lock(&old.screen.desk.player.outbox).fold());
        let (own, outcomes) = (std::mem::take(&mut old.own), std::mem::take(&mut old.outcomes));
        self.peers[index] = Peer {
            outcomes,
            ..self.session(id, Outbox::read(Some(&stored), seed).unwrap().0, own, opening)
        };
    }

    pub fn play(&mut self, peer: usize, json: &str) -> MoveId {
        self.peers[peer].screen.play(json.to_owned().into()).unwrap()
    }

    pub fn read(&self, peer: usize, path: &[&str]) -> Value {
        read(self.peers[peer].screen.view.state(), path)
    }

    /// The owner orders a patch at this peer. Others can fetch its module only if it is `shared`.
    pub fn order(&mut self, peer: usize, module: &Bytes, (rescue, is_shared): (bool, bool)) {
        let (it, date_ms) = (&mut self.peers[peer], self.time.as_millis() as u64);
        let id = lock(&it.screen.desk.player.outbox).spare_id();
        it.engine.patch(Order {
            id,
            authority: crate::mandate::Authority::Key(Identity::from_secret([0; 32]).into()),
            accepted: self.accepted.clone(),
            module: module.clone(),
            rescue,
            date_ms,
        });
        it.own.modules.insert(ModuleId::of(module), Some(module.clone()));
        self.modules.extend(is_shared.then(|| (ModuleId::of(module), module.clone())));
    }

    pub fn activate(&mut self, peer: usize, module: &Bytes, rescue: bool) -> Outcome {
        let patches = |town: &Self| {
            Vec::from_iter(
                town.peers[peer].outcomes.iter().filter(|it| it.0 == "null").map(|it| it.1.clone()),
            )
        };
        let before = patches(self).len();
        self.order(peer, module, (rescue, true));
        self.run_until(|town| patches(town).len() > before);
        patches(self).remove(before)
    }

    pub fn push(&mut self, player: PeerId, Post { topic, payload }: Post) {
        let position = Position(self.log.len() as u64 + 1);
        let place = Bookmark::new(position, self.history);
        let mut delivery = event(position, player, topic, payload);
        if let Delivery::Event(it) = &mut delivery {
            it.id.timestamp = Timestamp((self.time.as_millis() / ROUND.as_millis()) as u64 * 256);
        }
        self.log.push(Item { delivery, time: self.time, place });
    }

    /// The owner gives up all events after a position, and the world's time goes back to that.
    pub fn recover(&mut self, stands: Position) {
        let last = stands.0.checked_sub(1).map(|it| self.log[it as usize].time);
        self.recover_at(stands, last.unwrap_or_default());
    }

    /// The same, with the time that passed after that position up to this.
    pub fn recover_at(&mut self, stands: Position, time: Duration) {
        self.log.truncate(stands.0 as usize);
        self.sealed.retain(|it| it.0.position <= stands);
        (self.history.0, self.time) = (self.history.0 + 1, time);
        let time_ms = Some(crate::millis(time));
        self.recoveries.retain(|it| (it.position, it.time_ms) < (stands, time_ms));
        self.recoveries.push(Recovered { history: self.history, position: stands, time_ms });
        self.wire.clear();
        self.peers.iter_mut().for_each(|it| it.own.has_lost_events = true);
    }

    /// One peer's engine works for so many steps, and its program then takes the news unless it is busy.
    pub fn work(&mut self, index: usize, steps: usize) {
        let mut peer = self.peers.remove(index);
        let (id, mut steps) = (peer.screen.desk.player.id, 0..steps);
        while peer
            .engine
            .work(&mut Wire { town: self, own: &mut peer.own, id }, || steps.next().is_some())
            && steps.next().is_some()
        {}
        let handled = lock(&peer.screen.desk.tray).handled;
        for (_, place, game) in peer.own.due.extract_if(.., |it| it.0 <= handled) {
            if place.position == game.clock.rescued_at {
                peer.own.snapshots.split_off(&(peer.own.origin + 1));
            }
            peer.own.snapshots.insert(place.position, (place, game.encode()));
        }
        peer.take_news(if peer.is_busy { 0 } else { usize::MAX });
        self.peers.insert(index, peer);
    }

    /// Seals a peer's newest snapshot.
    pub fn seal(&mut self, peer: usize) {
        let is_new = |it: &&(Bookmark, Bytes)| {
            self.sealed.last().is_none_or(|last| last.0.position < it.0.position)
        };
        let stands = |it: &&(Bookmark, Bytes)| self.log.iter().any(|item| item.place == it.0);
        let newest =
            self.peers[peer].own.snapshots.values().last().filter(is_new).filter(stands).cloned();
        self.sealed.extend(newest);
    }

    /// Orders what has been published.
    pub fn tick(&mut self) {
        std::mem::take(&mut self.wire)
            .into_iter()
            .for_each(|(player, post)| self.push(player, post));
        self.time += ROUND;
    }

    pub fn round(&mut self) {
        self.tick();
        (0..self.peers.len()).for_each(|it| self.work(it, usize::MAX));
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..5000 {
            self.round();
            if is_done(self) {
                return;
            }
        }
        let plight = |it: &Peer| {
            format!(
                "{:?}\n",
                (
                    &it.error,
                    it.screen.view.position(),
                    Vec::from_iter(it.news.iter().rev().take(4))
                )
            )
        };
        panic!(
            "it never happened, with {} events:\n{}",
            self.log.len(),
            String::from_iter(self.peers.iter().map(plight))
        );
    }

    /// Runs until every peer has settled its moves and has the same state.
    #[track_caller]
    pub fn converge(&mut self) {
        let is_level = |town: &Self, it: &Peer| {
            it.screen.is_ready
                && it.screen.unsettled() == 0
                && it.screen.view.position().0 as usize == town.log.len()
        };
        self.run_until(|town| {
            town.wire.is_empty() && town.peers.iter().all(|it| is_level(town, it))
        });
        let wholes = self.peers.iter().map(|it| {
            Vec::from_iter(
                lock(&it.screen.desk.tray)
                    .game
                    .iter()
                    .flat_map(|it| &it.replicas)
                    .map(|it| it.hash()),
            )
        });
        assert_eq!(BTreeSet::from_iter(wholes).len(), 1, "the peers differ");
    }
}

impl Peer {
    pub fn take_news(&mut self, most: usize) {
        for _ in 0..most {
            self.screen.acknowledge();
            let Some(notice) =
                self.screen.next().unwrap_or_else(|it| self.error.replace(it).and(None))
            else {
                let untold = self.screen.view.state().changed(&self.drawn).next();
                return assert_eq!(untold, None, "no news has named this change");
            };
            let state = self.screen.view.state();
            match &notice.news {
                News::Settled { json, outcome, .. } => {
                    self.outcomes.push((json.clone(), outcome.clone()))
                }
                News::Changed(entries) => {
                    assert_eq!(*entries, Vec::from_iter(state.changed(&self.drawn)));
                    self.drawn = state.clone();
                }
                News::Loaded(_) | News::Patched(_) => self.drawn = state.clone(),
                _ => {}
            }
            self.news.push(notice);
        }
    }

    /// The words of its last wait, if that was for this reason and is not over.
    pub fn waits_for(&self, why: Wait) -> Option<&str> {
        let last =
            self.news.iter().rev().find(|it| matches!(it.news, News::Waiting(..) | News::Ready))?;
        if let News::Waiting(cause, words) = &last.news {
            (*cause == why).then_some(words)
        } else {
            None
        }
    }
}
