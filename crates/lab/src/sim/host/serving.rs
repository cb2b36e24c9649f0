//! What a machine does as a gateway.

use murmuration_core::Block;
use murmuration_core::topics::SignedHead;

use super::Host;
use crate::history::What;
use crate::schedule::Micros;
use crate::sim::stage::Outside;

impl Host {
    pub(super) fn serve_block(&mut self, block: &Block, outside: &Outside) {
        outside.stage.clients.iter().for_each(|it| self.guests.on_block(it, block));
    }

    pub(super) fn serve_head(&mut self, now: Micros, head: &SignedHead, outside: &mut Outside) {
        let (stage, wire) = (outside.stage, self.transport.wire_mut());
        let (scenario, site) = (&stage.schedule.scenario, stage.sites[self.peer as usize]);
        let way = (&mut wire.link, &stage.network, site);
        let served = self.guests.on_head(now, head, scenario.churn.per_minute, way);
        wire.traffic.wire_packets += served.packets;
        wire.traffic.wire_bytes += served.bytes;
        // Each packet is acknowledged.
        let work_us = 2 * served.packets * scenario.machines.shared.packet_us as Micros;
        self.process.iter_mut().for_each(|it| it.processor.unreported_us += work_us);
        if let Some(at) = served.arrival {
            let what = What::Served { delay: at - now, position: head.head.end.position };
            outside.observe(now, self.peer, what);
        }
    }
}
