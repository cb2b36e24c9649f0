//! What a driver needs to serve clients, and how gateways hear of each other.

use std::time::Duration;

use bytes::Bytes;

use super::Peer;
use crate::net::link::LinkId;
use crate::types::Round;
use crate::types::codec::pack;
use crate::wire::{Frame, Message};

/// A gateway is forgotten once it has missed three announcements.
const REMEMBERED: Duration = Duration::from_secs(7);

impl Peer {
    /// Tells its links where this peer serves clients. Call it every 2 s. The core does not read the address.
    pub fn announce_gateway(&mut self, address: Bytes) {
        self.cx.is_gateway = true;
        if self.ledger().is_some() {
            let (net, frame) = (&mut self.cx.net, Frame::Message(Message::Gateway(address)));
            let alive = Vec::from_iter(net.links().filter(|it| it.1.alive).map(|it| it.0));
            alive.into_iter().for_each(|link| _ = net.post(link, &frame));
        }
    }

    /// The addresses at which the members among its links say that they serve clients.
    pub fn gateways(&self) -> impl Iterator<Item = &Bytes> {
        self.cx.net.links().filter_map(|(_, link)| {
            let (address, heard) = &**link.gateway.as_ref()?;
            self.ledger()?.roster.find(link.peer)?;
            (link.alive && self.cx.net.now.since(*heard) < REMEMBERED).then_some(address)
        })
    }

    /// Whether every round waits for this peer's uplink, so that clients had better use another gateway.
    pub fn is_hub(&self) -> bool {
        let sitting = self.ledger().and_then(|it| it.councils().next());
        sitting.is_some_and(|it| it.has_ingress() && it.shifts().any(|it| it.is_hub(self.cx.me)))
    }

    /// The bytes of a page of handovers, from the trustees of a round toward those who sit.
    pub fn handovers_from(&self, round: Round) -> Option<Bytes> {
        Some(pack(&self.catchup.archive().page(self.ledger()?, round)?).into())
    }

    pub(super) fn on_gateway(&mut self, link: Option<LinkId>, address: Bytes) {
        let now = self.cx.net.now;
        if let Some(link) = link.and_then(|it| self.cx.net.get_mut(it)) {
            link.gateway = Some(Box::new((address, now)));
        }
    }
}
