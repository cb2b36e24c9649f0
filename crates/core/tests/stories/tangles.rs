//! Random mixes of recoveries, repairs, quiet stretches, lost logs and snapshots. A follower lies throughout:
//! it serves old logs of any history, and passes no recovery on.
//!
//! To try other seeds: `TANGLE_SEEDS=100..200 cargo test -p murmuration-core --test stories tangles`.

use fastrand::Rng;
use murmuration_core::wire::{Frame, Message};
use murmuration_core::{
    Date, Gap, Manifest, OwnerCommand, Phase, Position, Record, Recovery, Snapshot, rewind,
};

use crate::village::{Village, identity};

const VOTERS: usize = 3;
const HONEST: usize = 4;
const LIAR: usize = 4;
/// Long enough for a checkpoint, and for a peer that was away to step over it.
const QUIET_S: f64 = 430.0;

struct Tangle {
    village: Village,
    rng: Rng,
    /// The peer at which the owner last recovered the world.
    host: usize,
    stolen: Vec<Vec<Record>>,
    serial: usize,
    recoveries: usize,
    repairs: usize,
}

impl Tangle {
    fn runs(&self, index: usize) -> bool {
        self.village.houses[index].peer.is_some()
    }

    /// The game's state after a position, unless the peer lacks some of the events.
    fn state(&self, index: usize, position: Position) -> Option<String> {
        let events = self.village.houses[index].events.get(..position.0 as usize)?;
        let is_whole = events.last().is_some_and(|it| it.position == position);
        is_whole.then(|| self.village.story(index)[..events.len()].join(" "))
    }

    /// Everyone that can publishes, takes a snapshot and asks for one. The liar may then copy a log.
    fn play(&mut self) {
        let running = Vec::from_iter((0..HONEST).filter(|&it| self.runs(it)));
        for &index in &running {
            self.serial += 1;
            _ = self.village.publish(index, format!("{}", self.serial));
        }
        self.village.run(2.0);
        for &index in &running {
            let position = self.village.with(index, |peer, now| peer.status(now).position);
            let Some(state) = self.state(index, position) else { continue };
            let snapshot = Snapshot { position, bytes: state.into() };
            let held = vec![Manifest::of(&snapshot).unwrap()];
            self.village.houses[index].snapshot = snapshot.bytes;
            self.village.with(index, |peer, _| peer.offer_snapshots(held));
        }
        self.village.run(if self.rng.u8(..3) == 0 { QUIET_S } else { 8.0 });
        self.stolen.push(self.village.houses[self.rng.usize(..HONEST)].disk.clone());
    }

    /// One voter is cut off while the others play on. They then stop, and the owner recovers at that one.
    fn recover(&mut self) {
        let host = self.rng.usize(..VOTERS);
        self.village.isolate(&[host]);
        if !self.runs(host) {
            self.village.start(host, host);
        }
        self.play();
        (0..=LIAR).filter(|&it| it != host).for_each(|it| self.village.cut_power(it));
        self.village.cut.clear();
        if self.village.with(host, |peer, now| peer.call_roll(now)).is_err() {
            return;
        }
        self.village.run(8.0);
        let roll = self.village.with(host, |peer, _| peer.roll().cloned()).unwrap();
        let (world, date) = (&self.village.world, Date(self.village.now.0));
        let command = OwnerCommand::Recovery(Recovery::sign(world, &identity(255), &roll, date));
        if self.village.with(host, |peer, now| peer.enact(now, &command)).is_ok() {
            (self.host, self.recoveries) = (host, self.recoveries + 1);
        } else if host != self.host {
            self.village.start(self.host, host);
        }
        self.village.run(12.0);
    }

    /// Does what the owner's guide says to do for a peer which says that its history was given up.
    fn repair(&mut self, index: usize) {
        if !self.runs(index) || self.village.phase(index) != Phase::Diverged {
            return;
        }
        let house = &mut self.village.houses[index];
        let last = house.disk.iter().rposition(|it| matches!(it, Record::Checkpoint(_)));
        let (branch, notes) = rewind(&house.disk[last.unwrap()..]).expect("a recovery explains it");
        let is_past = |record: &Record| match record {
            Record::Block(block) => block.round() > branch.round,
            Record::Checkpoint(it) => it.round() > branch.round,
            _ => false,
        };
        house.disk.truncate(house.disk.iter().position(is_past).unwrap());
        house.disk.extend(notes);
        house.events.retain(|it| it.position <= branch.position);
        (house.retains_from, self.repairs) = (Default::default(), self.repairs + 1);
        self.village.cut_power(index);
        self.village.start(index, self.host);
    }

    /// The liar starts from a stolen log. Some peers then return through it, and hear of the host later.
    fn mislead(&mut self) {
        let log = self
            .rng
            .choice(&self.stolen)
            .unwrap()
            .iter()
            .filter(|it| !matches!(it, Record::Note(_)));
        self.village.swap_disk(LIAR, log.cloned().collect());
        self.village.start(LIAR, LIAR);
        if self.rng.bool() {
            self.village.isolate(&[self.host]);
        }
        self.village.more_contacts = vec![self.host];
        for index in 0..HONEST {
            if !self.runs(index) && self.rng.u8(..4) > 0 {
                self.village.start(index, LIAR);
            }
        }
        self.village.run(self.rng.f64() * 10.0);
        self.village.cut.clear();
        self.village.run(20.0);
    }

    /// Whether a peer is live in the host's history.
    fn is_in(&mut self, index: usize) -> bool {
        let [own, hosts] =
            [index, self.host].map(|it| self.village.with(it, |peer, now| peer.status(now)));
        own.phase == Phase::Live && own.history == hosts.history
    }

    /// Each peer that is live must have the host's event at every position that it has, and the host's state.
    fn check(&mut self) {
        for index in Vec::from_iter((0..HONEST).filter(|&it| self.runs(it))) {
            if self.village.phase(index) != Phase::Live {
                continue;
            }
            self.village.with(index, |peer, now| peer.fetch_snapshot(now, Position(1)));
            self.village.run(1.0);
            let [own, hosts] = [index, self.host].map(|it| &self.village.houses[it]);
            let mut before = Position(0);
            for event in &own.events {
                let is_told = |gap: &Gap| matches!(*gap, Gap::Lost { through, .. } if through + 1 == event.position);
                assert!(before < event.position, "peer {index} repeats {before}");
                assert!(
                    before + 1 == event.position || own.gaps.iter().any(is_told),
                    "peer {index} skips"
                );
                let theirs = hosts.events.iter().find(|it| it.position == event.position);
                assert!(theirs.is_none_or(|it| it == event), "peer {index} differs at {before}");
                before = event.position;
            }
            for snapshot in
                std::mem::take(&mut self.village.houses[index].fetched).into_iter().flatten()
            {
                let state = self.state(self.host, snapshot.position);
                assert!(
                    state.is_none_or(|it| it == snapshot.bytes),
                    "peer {index} has a false snapshot"
                );
            }
        }
    }
}

/// Returns how many recoveries and repairs there were.
fn run(seed: u64) -> [usize; 2] {
    let mut village = Village::with_settings(5, |it| it.followers.extend([VOTERS, LIAR]));
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    village.censor = Some(Box::new(|_, to, datagram| {
        let is_recovery = |it| matches!(it, Ok(Frame::Message(Message::Recovery(_))));
        to == LIAR && Frame::parse(datagram).any(is_recovery)
    }));
    let (rng, stolen) = (Rng::with_seed(seed), Vec::new());
    let mut tangle = Tangle { village, rng, host: 0, stolen, serial: 0, recoveries: 0, repairs: 0 };
    for _ in 0..4 {
        tangle.play();
        tangle.recover();
        tangle.play();
        if tangle.rng.u8(..3) == 0 && tangle.village.phase(tangle.host) == Phase::Live {
            // The host drops its old rounds, and everyone is given its checkpoint.
            let named =
                tangle.village.with(tangle.host, |peer, now| peer.status(now)).checkpoint.unwrap();
            tangle.village.houses[tangle.host].retains_from = named.round;
            tangle.village.trusts.extend((0..HONEST).map(|index| (index, named)));
        }
        tangle.mislead();
        for index in 0..HONEST {
            if tangle.rng.bool() {
                tangle.repair(index);
            }
        }
        tangle.village.run(15.0);
        tangle.check();
    }
    // In the end everyone has a root, is repaired if it asks for that, and must get into the one world.
    let host = tangle.host;
    tangle.village.lasting_contacts = vec![host];
    for _ in 0..3 {
        for index in (0..HONEST).filter(|&it| it != host) {
            if !tangle.runs(index) {
                tangle.village.start(index, host);
            }
            tangle.village.renew_roots(index, host);
            tangle.repair(index);
        }
        tangle.village.run(25.0);
    }
    tangle.check();
    for index in 0..HONEST {
        assert!(tangle.is_in(index), "peer {index}: {}", tangle.village.reason(index));
    }
    [tangle.recoveries, tangle.repairs]
}

#[test]
fn no_mix_of_recoveries_and_old_logs_leaves_a_live_peer_with_another_history() {
    let seeds = std::env::var("TANGLE_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let (mut counts, mut failed) = ([0, 0], Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        match std::panic::catch_unwind(|| run(seed)) {
            Ok([recoveries, repairs]) => counts = [counts[0] + recoveries, counts[1] + repairs],
            Err(_) => failed.push(seed),
        }
    }
    println!("{counts:?} recoveries and repairs");
    assert!(failed.is_empty() && counts[0] > 0 && counts[1] > 0, "seeds {failed:?}, {counts:?}");
}
