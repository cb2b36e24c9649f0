//! Balls and announcements wait for the next tick, so that their signatures are checked together.
//!
//! Checking signatures is half of a busy peer's work, and costs 50 µs each alone but 27 µs in a
//! batch of eight. What these frames lead to would not be sent before the tick in any case.
//! The few balls that are to be pushed further never wait.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Spread;
use crate::chain::parcel::{Header, Parcel, ParcelId};
use crate::context::Context;
use crate::gossip::tree;
use crate::net::link::LinkId;
use crate::replica::Replica;
use crate::sync::catchup::Catchup;
use crate::types::{PeerId, Round, Time};

/// This many frames do not wait for the tick. It also bounds what one forgery makes us check twice.
const MAX_WAITING: usize = 64;

/// Frames in the order in which they came.
#[derive(Default)]
pub(super) struct Arrivals {
    frames: Vec<Arrival>,
    parcels: Vec<u8>,
}

enum Arrival {
    /// Its sender, and where its parcel is in `parcels`.
    Ball((PeerId, Option<LinkId>), Range<usize>),
    Have(LinkId, Round, Vec<ParcelId>),
}

impl Spread {
    pub fn queue_ball(
        &mut self,
        cx: &mut Context,
        state: (&mut Replica, &Catchup),
        sender: (PeerId, Option<LinkId>),
        parcel: &[u8],
    ) {
        if let Some(from) = sender.1.filter(|&id| cx.net[id].parent)
            && let Ok(Header { round, name, .. }) = Header::peek(parcel)
        {
            let ended = state.0.window().open(round).map_or(Some(Time(0)), |open| open.ended);
            let at_feeders = ended.filter(|_| name.is_ordinary()).map(|it| it + cx.timing.farthest);
            tree::note_push(&mut cx.net, from, at_feeders);
        }
        // The first parcel of a round may name an end that is about to come.
        let is_first =
            |it: Header| state.0.window().open(it.round).is_some_and(|it| it.pool.count() == 0);
        if state.0.ledger().pace() > 0 && Header::peek(parcel).is_ok_and(is_first) {
            cx.ticks.by(cx.net.now);
        }
        let start = self.arrivals.parcels.len();
        self.arrivals.parcels.extend_from_slice(parcel);
        self.queue(cx, state, Arrival::Ball(sender, start..start + parcel.len()));
    }

    /// An announcement waits too, or it would have us ask for a parcel that is waiting.
    pub fn queue_have(
        &mut self,
        cx: &mut Context,
        state: (&mut Replica, &Catchup),
        (from, link): (PeerId, Option<LinkId>),
        round: Round,
        names: Vec<ParcelId>,
    ) {
        self.gossip.ingress.on_have(from, round, &names);
        if let Some(link) = link {
            cx.net[link].names = cx.net[link].names.saturating_add(names.len());
            self.queue(cx, state, Arrival::Have(link, round, names));
        }
    }

    fn queue(&mut self, cx: &mut Context, state: (&mut Replica, &Catchup), arrival: Arrival) {
        self.arrivals.frames.push(arrival);
        if self.arrivals.frames.len() >= MAX_WAITING {
            self.on_arrivals(cx, state);
        }
        cx.tick_soon();
    }

    /// Comes first in a tick, before any link can be closed.
    pub fn on_arrivals(&mut self, cx: &mut Context, (replica, catchup): (&mut Replica, &Catchup)) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        let authentic = arrivals.check_together(cx, replica);
        for arrival in arrivals.frames.drain(..) {
            match arrival {
                Arrival::Ball(sender, at) => {
                    self.on_ball(cx, replica, sender, (0, &arrivals.parcels[at]), &authentic);
                }
                Arrival::Have(..) if catchup.relies_on_replay(&cx.net, replica) => {}
                Arrival::Have(from, round, names) => self.on_have(cx, replica, from, round, &names),
            }
        }
        arrivals.parcels.clear();
        self.arrivals = arrivals;
    }
}

impl Arrivals {
    /// The new parcels among the arrivals if all are authentic, and else none. This only saves
    /// time: a parcel that is not among them is checked by itself.
    #[cfg_attr(not(feature = "lab"), expect(unused_variables, reason = "only the lab has a memo"))]
    fn check_together(&self, cx: &Context, replica: &Replica) -> Vec<Arc<Parcel>> {
        let mut new: Vec<Arc<Parcel>> = Vec::new();
        #[cfg(feature = "lab")]
        if cx.shared.remembers() {
            return new;
        }
        for arrival in &self.frames {
            if let Arrival::Ball(_, at) = arrival
                && let bytes = &self.parcels[at.clone()]
                && let Ok(Header { round, name, .. }) = Header::peek(bytes)
                && replica
                    .window()
                    .open(round)
                    .is_some_and(|open| open.pool.versions(name).next().is_none())
                && new.iter().all(|it| it.header.name != name || it.bytes != bytes)
                && let Some(author) = replica.ledger().roster.active(name.slot, round)
                && let Ok(parcel) = Parcel::parse(author.contact.id, Bytes::copy_from_slice(bytes))
            {
                new.push(Arc::new(parcel));
            }
        }
        if new.len() < 2 || !Parcel::are_authentic(&new, |round| replica.ledger().scope(round)) {
            new.clear();
        }
        new
    }
}
