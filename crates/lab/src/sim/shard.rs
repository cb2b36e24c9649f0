//! A fixed share of the machines, which one thread takes through a window.

use murmuration_core::Shared;

use super::host::Host;
use super::mail::{Bag, Calendar};
use super::stage::{Cut, Outside, Stage};
use crate::history::Observation;
use crate::schedule::Micros;

/// The machines whose index leaves one remainder when divided by the number of shards.
pub struct Shard {
    pub hosts: Vec<Host>,
    /// What it sends in this window, in one bag for each shard.
    pub outbox: Vec<Bag>,
    /// What each shard sent to it in the last window.
    pub inbox: Vec<Bag>,
    pub observations: Vec<Observation>,
    calendar: Calendar,
    shared: Shared,
}

impl Shard {
    pub fn new(stage: &Stage, hosts: Vec<Host>, shards: usize, shared: Shared) -> Self {
        let outbox = (0..shards).map(|_| Bag::default()).collect();
        Self {
            hosts,
            outbox,
            inbox: Vec::new(),
            observations: Vec::new(),
            calendar: Calendar::new(stage.window_us),
            shared,
        }
    }

    /// Files what all shards sent to this one in the last window.
    fn collect(&mut self) {
        for bag in self.inbox.drain(..) {
            for packet in &bag.packets {
                self.calendar.file(*packet, packet.datagram(&bag.bytes));
            }
        }
    }

    /// Takes each machine in turn through the whole window, while its state is in the cache.
    pub fn run(&mut self, until: Micros, stage: &Stage, cuts: &[&Cut]) {
        self.collect();
        let mut bag = self.calendar.turn();
        self.pass_downlinks(until, &mut bag);
        let shards = self.outbox.len();
        let (outbox, observations) = (&mut self.outbox[..], &mut self.observations);
        let mut outside = Outside { stage, cuts, shared: &self.shared, outbox, observations };
        let mut rest = &bag.packets[..];
        for (index, host) in self.hosts.iter_mut().enumerate() {
            let count =
                rest.iter().take_while(|it| (it.to.peer as usize) < (index + 1) * shards).count();
            let packets;
            (packets, rest) = rest.split_at(count);
            host.run(until, packets, &bag.bytes, &mut outside);
        }
    }

    /// Drops or delays packets at their receivers' downlinks, some into a later window.
    fn pass_downlinks(&mut self, until: Micros, Bag { packets, bytes }: &mut Bag) {
        packets.retain_mut(|packet| {
            if std::mem::replace(&mut packet.queued, true) {
                return true;
            }
            let link = &mut self.hosts[packet.to.peer as usize / self.outbox.len()]
                .transport
                .wire_mut()
                .link;
            let Some(at) = link.receive(packet.at, packet.wire_bytes.into()) else { return false };
            packet.at = at;
            if at >= until {
                self.calendar.file(*packet, packet.datagram(bytes));
            }
            at < until
        });
        // Quick, since they are nearly always in order still.
        packets.sort_by_key(|packet| (packet.to.peer, packet.at));
    }
}
