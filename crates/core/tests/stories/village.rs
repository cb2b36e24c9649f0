//! A handful of peers on a virtual clock, network and disk, for tests that read as stories.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_core::pieces::BlobIndex;
use murmuration_core::topics::SignedHead;
use murmuration_core::wire::{Frame, Line, Mark};
use murmuration_core::{
    Certificate, CheckpointId, Config, Contact, Event, Gap, Identity, LedgerVersion, LogIndex,
    Output, Peer, PeerId, Phase, Read, Receipt, Record, Refused, Roots, Round, Scheme, Shared,
    Snapshot, Ticket, Time, VoteSecret, Watermark, World,
};

const DELAY: Duration = Duration::from_millis(20);
const SYNC: Duration = Duration::from_millis(3);

/// One peer's machine.
#[derive(Default)]
pub struct House {
    pub peer: Option<Peer>,
    /// What is synced.
    pub disk: Vec<Record>,
    unsynced: Vec<Record>,
    /// What it keeps beside the log.
    pub handovers: BTreeMap<Round, Bytes>,
    pub spent_keys: Vec<u64>,
    appended: u64,
    sync_at: Option<Time>,
    /// Its syncs hang.
    pub is_frozen: bool,
    pub fails_reads: bool,
    /// If it is short of processor time, its timers and syncs are served only once in so many milliseconds.
    pub turn_ms: Option<u64>,
    /// Blocks before this round are not served, as if retention had dropped them.
    pub retains_from: Round,
    /// Nor are those of these rounds, as if retention had dropped them for having no events.
    pub holes: Vec<Range<Round>>,
    pub events: Vec<Event>,
    pub heads: Vec<Arc<SignedHead>>,
    pub gaps: Vec<Gap>,
    pub answers: BTreeMap<Ticket, Option<Receipt>>,
    /// The calls that were refused after they had been taken, if the story allows for that.
    pub expired: Option<Vec<Ticket>>,
    /// What it serves, whatever it has offered.
    pub snapshot: Bytes,
    /// The answers to its calls for a snapshot.
    pub fetched: Vec<Option<Snapshot>>,
    /// The blobs that it was given or has fetched.
    pub blobs: Vec<(BlobIndex, Bytes)>,
    pub offered: BTreeSet<[u8; 32]>,
    pub left: bool,
    /// It was told to erase its vote key as it left.
    pub off_roster: bool,
    has_run: bool,
    /// What its last run left in memory.
    pub watermark: Option<Watermark>,
    pub bytes_sent: usize,
    /// How long its timer has stood still.
    pub timer_lag: Duration,
}

/// Takes the time, the receiver and the datagram.
pub type Censor = Box<dyn FnMut(Time, usize, &[u8]) -> bool>;

/// Takes the sender, the receiver and a frame, and may change that.
pub type Forger = Box<dyn FnMut(usize, usize, &mut Frame)>;

pub struct Village {
    pub world: World,
    pub now: Time,
    pub houses: Vec<House>,
    /// What each peer shows when it next starts.
    pub certificates: BTreeMap<usize, Certificate>,
    /// The checkpoint that each peer is given when it next starts.
    pub trusts: BTreeMap<usize, CheckpointId>,
    /// The mark that comes with that.
    pub marks: BTreeMap<usize, Mark>,
    /// The period of trust has passed since then.
    pub is_expired: bool,
    /// The peers that the world file lists as lasting contacts.
    pub lasting_contacts: Vec<usize>,
    /// Pairs of a sender and a receiver whose datagrams are lost.
    pub cut: BTreeSet<(usize, usize)>,
    /// A network that reads each datagram, and loses those for which this says so.
    pub censor: Option<Censor>,
    /// Rewrites what the liars say.
    pub forger: Option<Forger>,
    /// The peer whose traffic the story handles itself. What it sends goes no further than `tapped`.
    pub wiretap: Option<usize>,
    /// The sender, the receiver and the bytes of each datagram from or to that peer.
    pub tapped: Vec<(usize, usize, Bytes)>,
    /// The contacts that a peer is given besides the one that it joins through.
    pub more_contacts: Vec<usize>,
    /// Gives the peers other vote keys than their own, for a history that somebody has made up.
    pub counterfeit: bool,
    /// The peers that next start as a later release.
    pub updated: BTreeSet<usize>,
    /// The others next start as the release before, which keeps a world in ledger version 1.
    pub is_outdated: bool,
    /// The peers that are declared to run no game.
    pub servers: BTreeSet<usize>,
    /// The peers that have no vote key.
    pub followers: BTreeSet<usize>,
    /// The peers whose vote keys were lost or erased, and that have made new ones.
    pub rekeyed: BTreeSet<usize>,
    /// The peers that start at another address. Only a dial there, or theirs, opens a connection.
    pub moved: BTreeSet<usize>,
    /// The peers that name the founder as their relay. Once anyone has moved, nobody can dial them.
    pub behind_nat: BTreeSet<usize>,
    /// How much longer datagrams take to and from each peer that is far away.
    pub far: BTreeMap<usize, Duration>,
    /// Whether the peers that next start ask for rounds to end early, unless that is left to them.
    pub ends_early: Option<bool>,
    connections: BTreeSet<(usize, usize)>,
    in_flight: BTreeMap<(Time, u64), (usize, usize, Bytes)>,
    addresses: BTreeMap<PeerId, usize>,
    serial: u64,
    shared: Shared,
}

pub fn identity(index: usize) -> Identity {
    Identity::from_secret([index as u8; 32])
}

fn contact(index: usize, moved: &BTreeSet<usize>) -> Contact {
    Contact {
        id: identity(index).id(),
        addr: ([127, 0, 0, 1 + u8::from(moved.contains(&index))], 1 + index as u16).into(),
        relay: None,
    }
}

impl Village {
    /// A founder and `size - 1` peers that joined through it, all live.
    pub fn of(size: usize) -> Self {
        Self::with_settings(size, |_| {})
    }

    /// The same, in a world that cannot afford to end rounds early.
    pub fn in_whole_periods(size: usize) -> Self {
        Self::with_settings(size, |it| it.ends_early = Some(false))
    }

    /// The same, in a world whose owner would rather bear one old disk than wait for every seat.
    pub fn bearing_one_rollback(size: usize) -> Self {
        Self::with_settings(size, |it| it.world.council.rollbacks = Some(1))
    }

    /// The same, after `prepare` has changed the empty village.
    pub fn with_settings(size: usize, prepare: impl FnOnce(&mut Self)) -> Self {
        let mut village = Self {
            world: World::new(identity(255).id()),
            now: Time(0),
            houses: Vec::new(),
            certificates: BTreeMap::new(),
            trusts: BTreeMap::new(),
            marks: BTreeMap::new(),
            is_expired: false,
            lasting_contacts: Vec::new(),
            cut: BTreeSet::new(),
            censor: None,
            forger: None,
            wiretap: None,
            tapped: Vec::new(),
            more_contacts: Vec::new(),
            counterfeit: false,
            updated: BTreeSet::new(),
            is_outdated: false,
            servers: BTreeSet::new(),
            followers: BTreeSet::new(),
            rekeyed: BTreeSet::new(),
            moved: BTreeSet::new(),
            behind_nat: BTreeSet::new(),
            far: BTreeMap::new(),
            ends_early: None,
            connections: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            addresses: BTreeMap::new(),
            serial: 0,
            shared: Shared::new(Scheme::Insecure),
        };
        prepare(&mut village);
        (0..size).for_each(|_| _ = village.add(0));
        village.settle();
        village
    }

    /// A world that was founded with all its peers, on strong lines. Beyond 64 peers it has hubs that
    /// draft and trees that feed. The `seed` draws the hubs.
    pub fn on_strong_lines(size: usize, seed: u8, prepare: impl FnOnce(&mut Self)) -> Self {
        Self::founded((LedgerVersion::NEWEST, Line::Strong), size, seed, prepare)
    }

    /// The same, in any version and on any lines.
    pub fn founded(
        (version, line): (LedgerVersion, Line),
        size: usize,
        seed: u8,
        prepare: impl FnOnce(&mut Self),
    ) -> Self {
        let mut village = Self::with_settings(0, prepare);
        let founder = |index| {
            let key = Scheme::Insecure.key(identity(index).vote_secret().expect("it votes"));
            (contact(index, &village.moved), key, line)
        };
        let founders = Vec::from_iter((0..size).map(founder));
        let disks = Peer::genesis_in(version, &village.world, &founders, [seed; 32]);
        village.houses.extend(disks.into_iter().map(|disk| House { disk, ..House::default() }));
        village.addresses.extend((0..size).map(|index| (identity(index).id(), index)));
        village.serial = 1;
        for index in 0..size {
            village.start(index, 0);
            village.with(index, |peer, _| peer.assume_first_run());
        }
        village
    }

    /// A world that stays in ledger version 1, founded with `size` voters that are all live.
    pub fn in_version_1(size: usize, prepare: impl FnOnce(&mut Self)) -> Self {
        let mut village = Self::founded((LedgerVersion::V1, Line::Weak), size, 0, |it| {
            it.is_outdated = true;
            prepare(it);
        });
        village.settle();
        village
    }

    /// Starts a new peer that joins through `via`.
    pub fn add(&mut self, via: usize) -> usize {
        let index = self.houses.len();
        self.houses.push(House::default());
        self.addresses.insert(identity(index).id(), index);
        self.start(index, via);
        index
    }

    /// Starts a peer from whatever its disk holds.
    pub fn start(&mut self, index: usize, via: usize) {
        let mut identity = identity(index).with_certificate(self.certificates.get(&index).copied());
        if self.counterfeit || self.rekeyed.contains(&index) {
            identity = identity.with_vote_secret(Some(VoteSecret([index as u8; 32])));
        }
        if self.followers.contains(&index) {
            identity = identity.with_vote_secret(None);
        }
        let config = Config {
            world: self.world.clone(),
            identity,
            addr: contact(index, &self.moved).addr,
            relay: self.behind_nat.contains(&index).then(|| contact(0, &BTreeSet::new()).addr),
            roots: self.roots(index, via),
            found: self.serial == 0,
            never_ran: !std::mem::replace(&mut self.houses[index].has_run, true),
        };
        self.serial += 1;
        self.connections.retain(|&(a, b)| a != index && b != index);
        let now = self.time_at(index);
        let house = &mut self.houses[index];
        let last = house.disk.iter().rposition(|record| matches!(record, Record::Checkpoint(_)));
        let reread = |record: &Record| {
            let mut bytes = Vec::new();
            record.encode(&mut bytes);
            Record::decode(&bytes).expect("it decodes")
        };
        let recovered = house.disk[last.unwrap_or(0)..].iter().map(reread).collect();
        let seed = [self.serial.to_le_bytes(); 4].concat().try_into().expect("32 bytes");
        let start = match self.updated.contains(&index) {
            true => Peer::updated,
            false if self.is_outdated => Peer::outdated,
            false => Peer::simulated,
        };
        house.peer =
            Some(start(config, self.shared.clone(), recovered, seed, now).expect("it starts"));
        if let (Some(peer), Some(watermark)) = (&mut house.peer, house.watermark.take()) {
            peer.check_log(watermark);
        }
        // Certificates in these stories are issued at about second 1,000.
        house.peer.iter_mut().for_each(|peer| peer.set_date(murmuration_core::Date(1_000_000)));
        if let Some(peer) = &mut house.peer {
            house.handovers.values().for_each(|it| peer.recall_handover(it));
            peer.recall_spent_keys(&house.spent_keys);
            self.ends_early.into_iter().for_each(|it| peer.end_rounds_early(it));
            if self.servers.contains(&index) {
                peer.declare_no_game();
            }
        }
        (house.appended, house.left) = (0, false);
        house.answers.clear();
        self.drain(index);
    }

    /// What a peer that joins through `via` is told to rely on.
    fn roots(&self, index: usize, via: usize) -> Roots {
        let contact = |&it: &usize| contact(it, &self.moved);
        Roots {
            nearby: Vec::new(),
            is_expired: self.is_expired,
            checkpoint: self.trusts.get(&index).copied(),
            mark: self.marks.get(&index).copied(),
            lasting_contacts: self.lasting_contacts.iter().map(contact).collect(),
            contacts: [via].iter().chain(&self.more_contacts).map(contact).collect(),
        }
    }

    /// Gives a running peer the roots that it would get if it started now.
    pub fn renew_roots(&mut self, index: usize, via: usize) {
        let roots = self.roots(index, via);
        self.with(index, |peer, now| peer.set_roots(now, roots));
    }

    /// Lists these peers as lasting contacts, and gives everyone the new world file.
    pub fn listing(mut self, lasting_contacts: &[usize]) -> Self {
        self.lasting_contacts = lasting_contacts.to_vec();
        (0..self.houses.len()).for_each(|index| self.renew_roots(index, 0));
        self
    }

    pub fn cut_power(&mut self, index: usize) {
        let house = &mut self.houses[index];
        (house.peer, house.sync_at, house.watermark) = (None, None, None);
        house.unsynced.clear();
    }

    /// Ends a peer's process, and leaves its machine running.
    pub fn kill(&mut self, index: usize) {
        let watermark = self.with(index, |peer, _| peer.watermark());
        self.cut_power(index);
        self.houses[index].watermark = Some(watermark);
    }

    /// Cuts `side` off from everyone else, both ways.
    pub fn isolate(&mut self, side: &[usize]) {
        for other in (0..self.houses.len()).filter(|other| !side.contains(other)) {
            self.cut.extend(side.iter().flat_map(|&inside| [(inside, other), (other, inside)]));
        }
    }

    fn time_at(&self, index: usize) -> Time {
        Time(self.now.0 - self.houses[index].timer_lag.as_micros() as u64)
    }

    /// Calls a running peer.
    pub fn with<T>(&mut self, index: usize, call: impl FnOnce(&mut Peer, Time) -> T) -> T {
        let now = self.time_at(index);
        let result = call(self.houses[index].peer.as_mut().expect("it runs"), now);
        self.drain(index);
        result
    }

    /// Hands a peer a datagram at once, through any cut.
    pub fn inject(&mut self, from: usize, to: usize, datagram: &[u8]) {
        let from = *self.addresses.iter().find(|(_, index)| **index == from).expect("known").0;
        if self.houses[to].peer.is_some() {
            self.with(to, |peer, now| peer.handle_datagram(now, from, datagram));
        }
    }

    pub fn publish(&mut self, index: usize, payload: impl Into<Bytes>) -> Result<Ticket, Refused> {
        self.with(index, |peer, now| peer.broadcast(now, payload.into(), None))
    }

    /// Publishes, and waits up to 3 s. Returns whether the event was accepted.
    pub fn accepts(&mut self, index: usize, payload: &'static str) -> bool {
        let Ok(ticket) = self.publish(index, payload) else { return false };
        let answer = (0..3000).find_map(|_| {
            self.run(0.001);
            self.houses[index].answers.get(&ticket).copied()
        });
        answer.flatten().is_some()
    }

    /// Cuts a peer's power and swaps its disk. Its game starts afresh too.
    pub fn swap_disk(&mut self, index: usize, disk: Vec<Record>) {
        self.cut_power(index);
        (self.houses[index].disk, self.houses[index].events) = (disk, Vec::new());
    }

    /// Asserts that of any two peers' streams one begins the other, and that none has diverged.
    pub fn assert_one_world(&mut self, peers: impl Iterator<Item = usize> + Clone) {
        let streams = peers.clone().map(|index| &self.houses[index].events);
        let longest = streams.max_by_key(|events| events.len()).cloned().unwrap_or_default();
        for index in peers {
            assert!(longest.starts_with(&self.houses[index].events), "peer {index} differs");
            assert_ne!(self.phase(index), Phase::Diverged, "peer {index}");
        }
    }

    /// Runs until a call that has just been made has been sent, but is not yet sealed.
    pub fn run_into_vote(&mut self) {
        let has_tempo =
            self.with(0, |peer, _| peer.ledger().is_some_and(|it| it.tempo.allowed > 0));
        self.run(if has_tempo { 0.05 } else { 0.15 });
    }

    pub fn phase(&mut self, index: usize) -> Phase {
        self.with(index, |peer, now| peer.status(now).phase)
    }

    /// The payloads that a peer has delivered, as text.
    pub fn story(&self, index: usize) -> Vec<String> {
        let text = |event: &Event| String::from_utf8_lossy(&event.payload).into_owned();
        self.houses[index].events.iter().map(text).collect()
    }

    /// Runs until every running peer is live and has any seat that is due to it, and a little longer.
    pub fn settle(&mut self) {
        for _ in 0..60 {
            self.run(0.5);
            let houses = self.houses.iter().enumerate();
            let mut peers = houses.filter_map(|(index, house)| Some((index, house.peer.as_ref()?)));
            let is_settled = |(index, peer): (usize, &Peer)| {
                let status = peer.status(self.time_at(index));
                let all_sit = status.members <= peer.settings().seats.into();
                status.phase == Phase::Live
                    && (status.council.seated || !all_sit || self.followers.contains(&index))
            };
            if peers.all(is_settled) {
                return self.run(3.0);
            }
        }
        let peers = self.houses.iter().filter_map(|house| house.peer.as_ref());
        panic!(
            "not live: {:?}",
            peers
                .map(|peer| peer.status(self.now))
                .map(|s| (s.round, s.reason))
                .collect::<Vec<_>>()
        );
    }

    pub fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now = self.now + Duration::from_millis(1);
            while let Some(entry) =
                self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now)
            {
                let (from, to, datagram) = entry.remove();
                let is_lost = self.cut.contains(&(from, to))
                    || self.censor.as_mut().is_some_and(|censor| censor(self.now, to, &datagram));
                if !is_lost {
                    self.inject(from, to, &datagram);
                    self.tapped.extend((self.wiretap == Some(to)).then_some((from, to, datagram)));
                }
            }
            (0..self.houses.len()).for_each(|index| self.wake(index));
        }
    }

    fn wake(&mut self, index: usize) {
        let house = &mut self.houses[index];
        if house.turn_ms.is_some_and(|turn| !(self.now.0 / 1000).is_multiple_of(turn)) {
            return;
        }
        if house.sync_at.take_if(|at| *at <= self.now && !house.is_frozen).is_some() {
            house.disk.append(&mut house.unsynced);
            let through = LogIndex(house.appended);
            self.with(index, |peer, now| peer.handle_synced(now, through));
        }
        let now = self.time_at(index);
        if self.houses[index].peer.as_ref().is_some_and(|peer| peer.poll_timeout() <= now) {
            self.with(index, Peer::handle_timeout);
        }
    }

    fn drain(&mut self, index: usize) {
        let now = self.time_at(index);
        let house = &mut self.houses[index];
        if let Some(peer) = &mut house.peer {
            house.handovers.extend(peer.take_handovers().0);
            house.spent_keys.extend(peer.take_spent_keys());
        }
        while let Some(output) = house.peer.as_mut().and_then(Peer::poll_output) {
            match output {
                Output::Send { to, route, mut datagram } => {
                    let Some(&to) = self.addresses.get(&to) else { continue };
                    if let Some(forger) = &mut self.forger {
                        datagram = rewrite(&datagram, |frame| forger(index, to, frame));
                    }
                    if self.wiretap == Some(index) {
                        self.tapped.push((index, to, datagram));
                        continue;
                    }
                    let pair = (index.min(to), index.max(to));
                    if route == Some(contact(to, &self.moved)) {
                        self.connections.insert(pair);
                    } else if !self.moved.is_empty() && !self.connections.contains(&pair) {
                        continue;
                    }
                    self.serial += 1;
                    house.bytes_sent += datagram.len() + 66;
                    let far: Duration = [index, to].iter().filter_map(|it| self.far.get(it)).sum();
                    self.in_flight
                        .insert((self.now + DELAY + far, self.serial), (index, to, datagram));
                }
                Output::Append(record) => {
                    house.check_follows(&record);
                    house.unsynced.push(record);
                    house.appended += 1;
                    house.sync_at.get_or_insert(self.now + SYNC);
                }
                Output::Read(ticket, _) if house.fails_reads => {
                    house.peer.as_mut().expect("it runs").handle_failed_read(ticket)
                }
                Output::Read(ticket, read) => {
                    let records = house.read(read);
                    house.peer.as_mut().expect("it runs").handle_read(now, ticket, records);
                }
                Output::Deliver(block) => house.events.extend_from_slice(block.events()),
                Output::SignedHead(head) => house.heads.push(head),
                Output::Gap(gap) => house.gaps.push(gap),
                Output::Accepted(ticket, receipt) => {
                    _ = house.answers.insert(ticket, Some(receipt))
                }
                Output::Refused(ticket, _) => {
                    house.expired.as_mut().expect("no call waits out its deadline").push(ticket)
                }
                Output::Unknown(ticket) => _ = house.answers.insert(ticket, None),
                Output::ReadSnapshot(ticket, offer, part) => {
                    let range = part.range(offer.bytes as usize).unwrap();
                    let bytes = part.answer(house.snapshot.slice(range));
                    house.peer.as_mut().expect("it runs").handle_snapshot_read(now, ticket, bytes);
                }
                Output::Snapshot(found) => house.fetched.push(found),
                Output::ReadBlob(ticket, name, part) => {
                    let held = house.blobs.iter().find(|it| it.0.hash().starts_with(&name));
                    let part = held.and_then(|(it, blob)| it.part(part, &blob[it.range(part)?]));
                    house.peer.as_mut().expect("it runs").handle_blob_read(now, ticket, part);
                }
                Output::Blob(_, it) => house.blobs.push((BlobIndex::of(&it).expect("it fits"), it)),
                Output::BlobOffered(from, offer) => {
                    let peer = house.peer.as_mut().expect("it runs");
                    if house.blobs.iter().any(|it| it.0.hash() == offer.hash) {
                        peer.confirm_blob(from, offer.hash);
                    } else if house.offered.insert(offer.hash) {
                        peer.pass_on_offer(*offer);
                        peer.fetch_blob(now, offer.hash);
                    }
                }
                Output::Left { off_roster } => {
                    house.watermark = house.peer.as_ref().map(Peer::watermark);
                    (house.peer, house.left, house.off_roster) = (None, true, off_roster);
                    self.rekeyed.extend(off_roster.then_some(index));
                }
            }
        }
    }
}

fn rewrite(datagram: &[u8], mut change: impl FnMut(&mut Frame)) -> Bytes {
    let mut bytes = Vec::new();
    for mut frame in Frame::parse(datagram).flatten() {
        change(&mut frame);
        frame.write(&mut bytes);
    }
    bytes.into()
}

impl House {
    /// A log with no links relies on this to tell its own segments from another run's.
    fn check_follows(&self, record: &Record) {
        let Record::Checkpoint(checkpoint) = record else { return };
        let mut earlier = self.disk.iter().chain(&self.unsynced).rev();
        let last = earlier.find(|it| matches!(it, Record::Block(_) | Record::Checkpoint(_)));
        match last {
            Some(Record::Block(it)) if it.round() == checkpoint.round() => {
                assert_eq!(it.chain(), checkpoint.chain())
            }
            Some(Record::Block(_)) => assert!(checkpoint.may_end_a_skip()),
            _ => {}
        }
    }

    fn read(&self, read: Read) -> Vec<Record> {
        let is_dropped = |round| self.holes.iter().any(|hole| hole.contains(&round));
        let records = self.disk.iter().filter(|record| match record {
            Record::Block(block) => !is_dropped(block.round()),
            Record::Checkpoint(checkpoint) => !is_dropped(checkpoint.round() + 1),
            _ => true,
        });
        let mut records = records.cloned();
        match read {
            Read::Blocks { from, .. } if from < self.retains_from => Vec::new(),
            Read::Blocks { from, count } => {
                let rounds = from..from + count.into();
                records
                    .filter(|r| matches!(r, Record::Block(b) if rounds.contains(&b.round())))
                    .collect()
            }
            Read::NextCheckpoint(round) => {
                let least = (round + 2).max(self.retains_from);
                let fits =
                    |r: &Record| matches!(r, Record::Checkpoint(c) if c.round() + 1 >= least);
                records.find(fits).into_iter().collect()
            }
            Read::Checkpoint(round) => {
                let found =
                    records.rfind(|r| matches!(r, Record::Checkpoint(c) if c.round() == round));
                found.filter(|_| round + 1 >= self.retains_from).into_iter().collect()
            }
        }
    }
}
