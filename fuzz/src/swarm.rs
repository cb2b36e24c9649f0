//! Datagrams at live protocol cores. Peer 0 is a member that cheats: the input edits what it sends,
//! and has it sign and send anything. The others publish, restart and join meanwhile, so that its
//! lies reach every state that a peer can be in.

use std::collections::VecDeque;
use std::time::Duration;

use arbitrary::Arbitrary;
use murmuration_core::wire::{Frame, Header, Parcel, ParcelId, Slot};
use murmuration_core::*;

use crate::cheat::{Cheat, can_sign};
use crate::edit::{Blob, Edit, steps};

const MEMBERS: u8 = 3;
/// One more may join, with the cheater as its contact.
const PEERS: u8 = MEMBERS + 1;
const TICK: Duration = Duration::from_millis(50);

#[derive(Arbitrary)]
enum Step<'a> {
    WaitTicks(u8),
    Publish {
        at: u8,
        hundreds_of_bytes: u8,
        key: Option<u8>,
    },
    /// Also starts the newcomer.
    Restart(u8),
    Crash(u8),
    Leave(u8),
    /// Every peer offers the same snapshot, of this many kilobytes, and one asks for it.
    Snapshot {
        asker: u8,
        kilobytes: u8,
    },
    CallRoll(u8),
    /// The owner recovers the world from the last roll call at this peer.
    OwnerCommand(u8),
    /// From now on, edit the cheater's frames of this kind.
    Tamper {
        kind: u8,
        edit: Edit<'a>,
    },
    /// From now on, send garbled copies ahead of the cheater's frames of these kinds, a bit each.
    Garble {
        kinds: u32,
        seed: u8,
    },
    /// A peer starts or stops missing all parcels, which makes rounds contested.
    Deafen(u8),
    Send {
        to: u8,
        as_stranger: bool,
        datagram: Blob<'a>,
    },
    Sign {
        to: u8,
        rounds_ahead: i8,
        slot: u8,
        index: u8,
        sequence: u16,
        items: Blob<'a>,
    },
}

#[derive(Default)]
struct Host {
    peer: Option<Peer>,
    log: Vec<Record>,
    appended: LogIndex,
    deaf: bool,
}

struct Swarm<'a> {
    now: Time,
    world: World,
    shared: Shared,
    identities: Vec<Identity>,
    contacts: Vec<Contact>,
    hosts: Vec<Host>,
    snapshot: Vec<u8>,
    cheat: Cheat<'a>,
    in_flight: VecDeque<(usize, PeerId, Vec<u8>)>,
}

pub fn with_a_cheater(input: &[u8]) {
    let mut swarm = Swarm::live();
    steps(input, 24).for_each(|step| swarm.take(step));
    swarm.take(Step::WaitTicks(20));
}

/// A real log whose records were edited and still decode, as a cheater's checkpoint might. The peer
/// refuses to start from it, or runs.
pub fn from_edited_records(input: &[u8]) {
    let mut swarm = Swarm::live();
    swarm.take(Step::Publish { at: 1, hundreds_of_bytes: 1, key: Some(1) });
    swarm.take(Step::WaitTicks(20));
    let log = &mut swarm.hosts[1].log;
    for (which, edit) in steps::<(u8, Edit)>(input, 4) {
        let (which, mut bytes) = (usize::from(which) % log.len(), Vec::new());
        if let Record::Block(block) = &log[which] {
            restore_edited(block, edit);
        }
        log[which].encode(&mut bytes);
        edit.apply(&mut bytes);
        log[which] = Record::decode(&bytes).unwrap_or(log[which].clone());
    }
    if swarm.restart(1).is_ok() {
        (0..3).for_each(|_| swarm.take(Step::WaitTicks(50)));
    }
}

/// The log abridges a block whose parcels a note holds.
fn restore_edited(block: &Block, edit: Edit) {
    let (note, mut bytes) = (Note::holding(block), Vec::new());
    block.abridge(&note, &mut bytes);
    Block::restore(&bytes, &note).expect("what was written can be read");
    edit.apply(&mut bytes);
    let _ = Block::restore(&bytes, &note);
}

fn owner() -> Identity {
    Identity::from_secret([9; 32])
}

impl<'a> Swarm<'a> {
    fn live() -> Self {
        let identities: Vec<_> = (0..PEERS).map(|n| Identity::from_secret([n; 32])).collect();
        let contact = |(port, identity): (u16, &Identity)| Contact {
            id: identity.id(),
            addr: ([127, 0, 0, 1], port).into(),
            relay: None,
        };
        let contacts: Vec<_> = (7000..).zip(&identities).map(contact).collect();
        let world = World::new(owner().id());
        let key = |it: &Identity| Scheme::Insecure.key(it.vote_secret().expect("each has one"));
        let members = contacts.iter().copied().zip(identities.iter().map(key));
        let logs = Peer::genesis(&world, &Vec::from_iter(members.take(MEMBERS.into())), [0; 32]);
        let hosts = logs.into_iter().chain([Vec::new()]).map(|log| Host { log, ..Host::default() });
        let (hosts, shared) = (hosts.collect(), Shared::unshared(Scheme::Insecure));
        let (now, snapshot, in_flight) = Default::default();
        let cheat = Cheat::new(world.id(), identities[0].clone());
        let mut swarm =
            Self { now, world, shared, identities, contacts, hosts, snapshot, cheat, in_flight };
        (0..MEMBERS).for_each(|member| swarm.take(Step::Restart(member)));
        while swarm.peers().any(|peer| peer.status(swarm.now).phase != Phase::Live) {
            swarm.take(Step::WaitTicks(4));
        }
        swarm
    }

    fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.hosts.iter().flat_map(|host| &host.peer)
    }

    fn take(&mut self, step: Step<'a>) {
        let (now, index) = (self.now, |host: u8| usize::from(host % PEERS));
        match step {
            Step::WaitTicks(ticks) => (0..ticks % 64).for_each(|_| self.tick()),
            Step::Publish { at, hundreds_of_bytes, key } => self.drive(index(at), |peer| {
                let payload = vec![at; usize::from(hundreds_of_bytes % 32) * 100];
                let _ = peer.broadcast(now, payload.into(), key.as_ref().map(std::slice::from_ref));
            }),
            Step::Restart(host) => self.restart(index(host)).expect("its own log is good"),
            Step::Crash(host) => self.hosts[index(host)].peer = None,
            Step::Leave(host) => self.drive(index(host), |peer| peer.leave(now)),
            Step::Snapshot { asker, kilobytes } => self.share_snapshot(index(asker), kilobytes),
            Step::CallRoll(host) => self.drive(index(host), |peer| _ = peer.call_roll(now)),
            Step::OwnerCommand(host) => self.recover(index(host)),
            Step::Tamper { kind, edit } => self.cheat.edits.push((kind, edit)),
            Step::Garble { kinds, seed } => self.cheat.garble(kinds, seed),
            Step::Deafen(host) => self.hosts[index(host)].deaf ^= true,
            Step::Send { to, as_stranger, datagram } => {
                let from = if as_stranger { PeerId([to; 32]) } else { self.contacts[0].id };
                self.drive(index(to), |peer| peer.handle_datagram(now, from, datagram.0));
            }
            Step::Sign { to, rounds_ahead, slot, index, sequence, items } => {
                let head = self.peers().map(|peer| peer.status(now).round.0).max().unwrap_or(0);
                let round = Round(head.saturating_add_signed((rounds_ahead / 4).into()));
                let name = ParcelId { slot: Slot((slot % PEERS).into()), index: index.into() };
                let header = Header { round, name, sequence, fraction: index };
                if can_sign(items.0) {
                    let parcel =
                        Parcel::sign(&self.world.id(), &self.identities[0], header, items.0);
                    let mut datagram = Vec::new();
                    Frame::Ball(to.into(), &parcel.bytes).write(&mut datagram);
                    self.in_flight.push_back((
                        0,
                        self.contacts[usize::from(to % PEERS)].id,
                        datagram,
                    ));
                }
            }
        }
    }

    fn share_snapshot(&mut self, asker: usize, kilobytes: u8) {
        let (now, position) = (self.now, Position(0));
        self.snapshot = vec![kilobytes; usize::from(kilobytes % 16) << 10];
        let manifest = Manifest::of(&Snapshot { position, bytes: self.snapshot.clone().into() });
        for host in 0..self.hosts.len() {
            self.drive(host, |peer| peer.offer_snapshots(Vec::from_iter(manifest.clone())));
        }
        self.drive(asker, |peer| peer.fetch_snapshot(now, position));
    }

    fn recover(&mut self, index: usize) {
        let (now, world) = (self.now, self.world.clone());
        self.drive(index, |peer| {
            let Some(roll) = peer.roll() else { return };
            let recovery = Recovery::sign(&world, &owner(), roll, Date(now.0));
            let _ = peer.enact(now, &OwnerCommand::Recovery(recovery));
        });
    }

    fn restart(&mut self, index: usize) -> Result<(), RecoverError> {
        let config = Config {
            never_ran: false,
            world: self.world.clone(),
            identity: self.identities[index].clone(),
            addr: self.contacts[index].addr,
            relay: None,
            roots: Roots { contacts: self.contacts[..1].to_vec(), ..Roots::default() },
            found: false,
        };
        let host = &mut self.hosts[index];
        let start = host.log.iter().rposition(|record| matches!(record, Record::Checkpoint(_)));
        let recovered = host.log[start.unwrap_or(0)..].iter().map(|record| {
            let mut bytes = Vec::new();
            record.encode(&mut bytes);
            Record::decode(&bytes).expect("a peer can read whatever it was led to write")
        });
        let peer = Peer::simulated(
            config,
            self.shared.clone(),
            recovered.collect(),
            [index as u8; 32],
            self.now,
        )?;
        (host.peer, host.appended) = (Some(peer), LogIndex(0));
        Ok(())
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        let now = self.now;
        for (from, to, datagram) in std::mem::take(&mut self.in_flight) {
            let Some(to) = self.contacts.iter().position(|contact| contact.id == to) else {
                continue;
            };
            let (from, mut datagram) = (self.contacts[from].id, datagram);
            if self.hosts[to].deaf {
                datagram = without_parcels(&datagram);
            }
            self.drive(to, |peer| peer.handle_datagram(now, from, &datagram));
        }
        for host in 0..self.hosts.len() {
            self.drive(host, |peer| {
                if peer.poll_timeout() <= now {
                    peer.handle_timeout(now);
                }
            });
        }
    }

    /// Gives a peer one input, and carries out its outputs.
    fn drive(&mut self, index: usize, input: impl FnOnce(&mut Peer)) {
        let Host { peer: Some(peer), log, appended, .. } = &mut self.hosts[index] else { return };
        input(peer);
        while let Some(output) = peer.poll_output() {
            match output {
                Output::Send { to, datagram, .. } => {
                    assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
                    let sent =
                        if index == 0 { self.cheat.on(&datagram) } else { vec![datagram.into()] };
                    self.in_flight.extend(sent.into_iter().map(|datagram| (index, to, datagram)));
                }
                Output::Append(record) => {
                    log.push(record);
                    *appended = *appended + 1;
                    peer.handle_synced(self.now, *appended);
                }
                Output::Read(ticket, read) => peer.handle_read(self.now, ticket, answer(log, read)),
                Output::ReadSnapshot(ticket, _, range) => {
                    let bytes = self.snapshot.get(range).unwrap_or_default().to_vec();
                    peer.handle_snapshot_read(self.now, ticket, bytes.into());
                }
                _ => {}
            }
        }
    }
}

fn without_parcels(datagram: &[u8]) -> Vec<u8> {
    let (mut out, frames) = (Vec::new(), Frame::parse(datagram).flatten());
    frames.filter(|it| !matches!(it, Frame::Ball(..))).for_each(|frame| frame.write(&mut out));
    out
}

fn answer(log: &[Record], read: Read) -> Vec<Record> {
    let records = log.iter().cloned();
    match read {
        Read::Blocks { from, count } => {
            let wanted = from..from + u64::from(count);
            records
                .filter(|it| matches!(it, Record::Block(block) if wanted.contains(&block.round())))
                .collect()
        }
        Read::Checkpoint(round) => records
            .filter(|it| matches!(it, Record::Checkpoint(at) if at.round() == round))
            .collect(),
    }
}
