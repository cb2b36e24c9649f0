//! What a machine does as a gateway.

use std::sync::Arc;

use murmuration_client::gateway::{BLOCKS_READ, Found, Want};
use murmuration_core::topics::SignedHead;
use murmuration_core::{Block, Read, Record};

use super::Host;
use crate::history::What;
use crate::schedule::{Micros, mix};
use crate::sim::guests::News;
use crate::sim::stage::Outside;

impl Host {
    /// What its shipped gateway asks for. The sample's clients start from no snapshot.
    pub fn find(&self, want: Want) -> Found {
        let block = |it| if let Record::Block(it) = it { Some(it) } else { None };
        let found = match want {
            Want::Blob(..) => None,
            Want::Blocks(from) => {
                let records = self.disk.read(Read::Blocks { from, count: BLOCKS_READ });
                (!records.is_empty())
                    .then(|| Found::Blocks(records.into_iter().filter_map(block).collect()))
            }
            Want::Checkpoint(round) => match &self.disk.read(Read::Checkpoint(round))[..] {
                [Record::Checkpoint(it)] => Some(Found::Checkpoint(it.ledger().clone())),
                _ => None,
            },
            Want::Handovers(round) => {
                self.node().and_then(|it| it.peer()?.handovers_from(round)).map(Found::Bytes)
            }
            Want::Snapshot(..) => None,
        };
        found.unwrap_or(Found::Nothing)
    }

    pub(super) fn serve_block(&mut self, now: Micros, block: &Arc<Block>, outside: &Outside) {
        self.guests.tell(now, || News::Block(block.clone()));
        let (stage, local) = (outside.stage, self.timer.read(now));
        let Some(clients) = &stage.clients else { return };
        self.guests.on_block(clients, block);
        // Gateways get their first clients once the world has its links, and not all in one round.
        let has_clients = !self.guests.is_empty()
            && now >= stage.origin / 2 + mix(self.peer.into()) % (stage.origin / 2 + 1);
        if let Some(peer) = self.process.as_mut().and_then(|it| it.node.peer_mut()) {
            peer.want_signed_heads(local, has_clients);
        }
    }

    pub(super) fn serve_head(
        &mut self,
        now: Micros,
        head: &Arc<SignedHead>,
        outside: &mut Outside,
    ) {
        self.guests.tell(now, || News::Head(head.clone()));
        let is_hub = self.node().and_then(|it| it.peer()).is_some_and(|it| it.is_hub());
        let (stage, wire) = (outside.stage, self.transport.wire_mut());
        let (scenario, site) = (&stage.schedule.scenario, stage.sites[self.peer as usize]);
        let way = (&mut wire.link, &stage.network, site);
        let served = self.guests.on_head(now, head, (scenario.churn.per_minute, is_hub), way);
        wire.traffic.wire_packets += served.packets;
        wire.traffic.wire_bytes += served.bytes;
        // Each packet is acknowledged.
        let work_us = 2 * served.packets * scenario.machines.shared.packet_us as Micros;
        self.process
            .iter_mut()
            .filter(|_| !is_hub)
            .for_each(|it| it.processor.unreported_us += work_us);
        if let Some(at) = served.arrival {
            let what = What::Served { delay: at - now, position: head.head.end.position };
            outside.observe(now, self.peer, what);
        }
    }
}
