//! A protocol core that starts from edited records, among live ones.
//!
//! What a member can send to a live core is the work of `crates/core/tests/hostile`.

use std::collections::VecDeque;
use std::time::Duration;

use murmuration_core::wire::Line;
use murmuration_core::*;

use crate::edit::{Edit, steps};

const MEMBERS: u8 = 3;
const TICK: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Host {
    peer: Option<Peer>,
    log: Vec<Record>,
    appended: LogIndex,
}

struct Swarm {
    now: Time,
    world: World,
    shared: Shared,
    identities: Vec<Identity>,
    contacts: Vec<Contact>,
    hosts: Vec<Host>,
    in_flight: VecDeque<(usize, PeerId, Vec<u8>)>,
}

/// A real log whose records were edited and still decode, as a cheater's checkpoint might. The peer
/// refuses to start from it, or runs.
pub fn from_edited_records(input: &[u8]) {
    let mut swarm = Swarm::live();
    let now = swarm.now;
    swarm.drive(1, |peer| _ = peer.broadcast(now, vec![1; 100].into(), Some(&[1])));
    swarm.wait(20);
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
        swarm.wait(150);
    }
}

/// The log abridges a block whose parcels a note holds.
fn restore_edited(block: &Block, edit: Edit) {
    let (note, mut bytes) = (Note::holding(block), Vec::new());
    note.abridge(block, &mut bytes);
    note.restore(&bytes).expect("what was written can be read");
    edit.apply(&mut bytes);
    let _ = note.restore(&bytes);
}

fn owner() -> Identity {
    Identity::from_secret([9; 32])
}

impl Swarm {
    fn live() -> Self {
        let identities: Vec<_> = (0..MEMBERS).map(|n| Identity::from_secret([n; 32])).collect();
        let contact = |(port, identity): (u16, &Identity)| Contact {
            id: identity.id(),
            addr: ([127, 0, 0, 1], port).into(),
            relay: None,
        };
        let contacts: Vec<_> = (7000..).zip(&identities).map(contact).collect();
        let world = World::new(owner().id());
        let key = |it: &Identity| Scheme::Insecure.key(it.vote_secret().expect("each has one"));
        let members = contacts.iter().zip(&identities).map(|(&at, it)| (at, key(it), Line::Strong));
        let logs = Peer::genesis(&world, &Vec::from_iter(members), [0; 32]);
        let hosts = logs.into_iter().map(|log| Host { log, ..Host::default() });
        let (hosts, shared) = (hosts.collect(), Shared::unshared(Scheme::Insecure));
        let (now, in_flight) = Default::default();
        let mut swarm = Self { now, world, shared, identities, contacts, hosts, in_flight };
        (0..MEMBERS).for_each(|it| swarm.restart(it.into()).expect("its own log is good"));
        while swarm.peers().any(|peer| peer.status(swarm.now).phase != Phase::Live) {
            swarm.wait(4);
        }
        swarm
    }

    fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.hosts.iter().flat_map(|host| &host.peer)
    }

    fn wait(&mut self, ticks: u32) {
        (0..ticks).for_each(|_| self.tick());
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
            let from = self.contacts[from].id;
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
        let Host { peer: Some(peer), log, appended } = &mut self.hosts[index] else { return };
        input(peer);
        while let Some(output) = peer.poll_output() {
            match output {
                Output::Send { to, datagram, .. } => {
                    assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
                    self.in_flight.push_back((index, to, datagram.into()));
                }
                Output::Append(record) => {
                    log.push(record);
                    *appended = *appended + 1;
                    peer.handle_synced(self.now, *appended);
                }
                Output::Read(ticket, read) => peer.handle_read(self.now, ticket, answer(log, read)),
                _ => {}
            }
        }
    }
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
        Read::NextCheckpoint(round) => records
            .filter(|it| matches!(it, Record::Checkpoint(at) if at.round() > round))
            .take(1)
            .collect(),
        Read::Checkpoint(round) => records
            .filter(|it| matches!(it, Record::Checkpoint(at) if at.round() == round))
            .collect(),
    }
}
