//! A world of 72 seats with hubs, which the program of 01a52e50 ran until all its processes were killed in the middle
//! of a vote. `scripts/store-old-council` made the archive, which never changes.
//!
//! The library reads the folders, and the peers then run in virtual time with real signatures. None has its
//! watermark, as after a reboot. Real daemons would take the folders for copies, which is another case.

#![cfg(target_os = "linux")]

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use murmuration::WorldFile;
use murmuration_core::{
    Config, Event, LedgerVersion, LogIndex, Output, Peer, PeerId, Phase, Read, Record, Roots,
    Scheme, Shared, Time,
};

const SEATS: usize = 72;
/// Datagrams and syncs take one step.
const STEP: Duration = Duration::from_millis(10);

struct Machine {
    peer: Peer,
    log: Vec<Record>,
    appended: u64,
}

struct Town {
    now: Time,
    machines: BTreeMap<PeerId, Machine>,
    /// Each datagram's sender and receiver.
    in_flight: Vec<(PeerId, PeerId, Bytes)>,
    /// The events on each stored disk, the shortest list first.
    stored: Vec<Vec<Event>>,
}

fn events(log: &[Record]) -> Vec<Event> {
    let blocks =
        log.iter().filter_map(|it| if let Record::Block(it) = it { Some(it) } else { None });
    blocks.flat_map(|it| it.events().to_vec()).collect()
}

impl Town {
    /// Starts the first so many of the stored peers.
    fn reboot(count: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/72-seats.tar.xz");
        let unpacked = Command::new("tar").args(["-xJf", archive]).current_dir(&folder).status();
        assert!(unpacked.unwrap().success());
        let world = WorldFile::load(&folder.path().join("world.toml")).unwrap().world;
        let (shared, mut machines, mut stored) =
            (Shared::new(Scheme::Bls), BTreeMap::new(), vec![]);
        for index in 0..SEATS {
            let data = folder.path().join(format!("data/peer-{index}"));
            let (identity, log) = murmuration::lab::read_folder(&data).unwrap();
            let Record::Checkpoint(first) = &log[0] else {
                panic!("a log begins with a checkpoint")
            };
            let (id, ledger) = (identity.id(), Peer::ledger_of(first));
            assert!(ledger.version() == LedgerVersion::V2 && first.position().0 == 0);
            let (addr, roots) = (ledger.roster.address(id).unwrap().addr, Roots::default());
            let (world, relay, found, never_ran) = (world.clone(), None, false, false);
            let config = Config { world, identity, addr, relay, roots, found, never_ran };
            let seed = [index as u8; 32];
            let peer = Peer::simulated(config, shared.clone(), log.clone(), seed, Time(0)).unwrap();
            assert!(peer.has_drafts() && peer.status(Time(0)).council.seats == SEATS);
            stored.push(events(&log));
            machines.extend((index < count).then_some((id, Machine { peer, log, appended: 0 })));
        }
        stored.sort_by_key(Vec::len);
        Self { now: Time(0), machines, in_flight: Vec::new(), stored }
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        let now = self.now;
        for (from, to, datagram) in std::mem::take(&mut self.in_flight) {
            if let Some(machine) = self.machines.get_mut(&to) {
                machine.peer.handle_datagram(now, from, &datagram);
            }
        }
        for (&id, Machine { peer, log, appended }) in &mut self.machines {
            peer.handle_synced(now, LogIndex(*appended));
            peer.handle_timeout(now);
            while let Some(output) = peer.poll_output() {
                match output {
                    Output::Send { to, datagram, .. } => self.in_flight.push((id, to, datagram)),
                    Output::Append(record) => {
                        log.push(record);
                        *appended += 1;
                    }
                    Output::Read(ticket, Read::Blocks { from, count }) => {
                        let rounds = from..from + count.into();
                        let is_asked = |it: &&Record| matches!(it, Record::Block(it) if rounds.contains(&it.round()));
                        peer.handle_read(
                            now,
                            ticket,
                            log.iter().filter(is_asked).cloned().collect(),
                        );
                    }
                    Output::Read(ticket, _) => peer.handle_failed_read(ticket),
                    _ => {}
                }
            }
        }
    }

    /// Runs until something holds of every machine, for a minute at most.
    fn until(&mut self, what: &str, holds: impl Fn(&Machine, Time) -> bool) {
        let end = self.now + Duration::from_secs(60);
        while let Some(machine) = self.machines.values().find(|it| !holds(it, self.now)) {
            assert!(self.now < end, "{what}: {:?}", machine.peer.status(self.now));
            (0..10).for_each(|_| self.step());
        }
    }

    fn publish(&mut self, payload: &'static str) {
        self.until("all are live", |it, now| it.peer.state(now).0 == Phase::Live);
        let machine = self.machines.values_mut().next().unwrap();
        machine.peer.broadcast(self.now, payload.into(), None).unwrap();
        self.until(payload, |it, _| events(&it.log).last().is_some_and(|it| it.payload == payload));
    }

    /// Returns how many events the old program had left in rounds that no disk had sealed.
    fn assert_one_stream_goes_on_from_every_disk(&self) -> usize {
        let stream = events(&self.machines.values().next().unwrap().log);
        assert!(self.machines.values().all(|it| events(&it.log) == stream));
        assert!(self.stored.iter().all(|it| stream.starts_with(it)));
        stream.iter().position(|it| it.payload == "rebooted").unwrap()
            - self.stored[SEATS - 1].len()
    }
}

#[test]
fn a_council_that_was_killed_in_a_vote_finishes_it_and_moves_to_todays_ledger() {
    let mut town = Town::reboot(SEATS);
    assert!(town.stored[0].len() < town.stored[SEATS - 1].len(), "a proof was on its way");
    town.publish("rebooted");
    town.until("the ledger moves", |it, now| {
        it.peer.status(now).ledger_version == LedgerVersion::NEWEST
    });
    town.publish("today");
    assert!(town.assert_one_stream_goes_on_from_every_disk() > 0, "the vote's events are lost");
}

#[test]
fn three_quarters_of_that_council_go_on_without_the_rest() {
    let mut town = Town::reboot(SEATS * 3 / 4);
    town.publish("rebooted");
    town.assert_one_stream_goes_on_from_every_disk();
}
