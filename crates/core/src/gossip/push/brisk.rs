//! Pushing a parcel in a world with a [tempo](crate::chain::tempo), whose seats vote before they could have asked for it.
//!
//! Every member is to get two copies unasked. A fast line sends both itself, where packets are lost. A slow one hands
//! the parcel to two *helpers* on fast lines, and each of those sends it to all.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use super::{Ball, Gossip, SecondCopy};
use crate::chain::parcel::Parcel;
use crate::net::Net;
use crate::net::link::LinkId;
use crate::net::pacer::{PACKET_OVERHEAD_BYTES, RELAY_BACKLOG, SPARE_BACKLOG};
use crate::net::uplink::unpack_rate;
use crate::params;
use crate::types::Time;
use crate::wire::{Frame, Message};

/// A parcel goes twice if this share of packets has lately been lost, and its publisher's take under this share of the line.
/// Among four, one lost heartbeat then counts for 20 s.
const LOSSY: f64 = 0.0001;
const IDLE_SHARE: f64 = 0.1;
/// The transport would put two copies that leave together in one packet.
const SECOND_COPY_AFTER: Duration = Duration::from_millis(1);
/// A line needs helpers if a copy for everyone takes it this long, and a quarter of the round trip to them.
const SLOW_PUSH: Duration = Duration::from_millis(4);
/// A helper's line is at least so many times as fast.
const HELPERS_SPEED: f64 = 3.0;

fn time_to_push(net: &Net, bytes: usize) -> Duration {
    net.uplink.time_to_send((bytes + PACKET_OVERHEAD_BYTES) * net.neighbours.len())
}

fn post(net: &mut Net, id: LinkId, reach: usize, parcel: &Parcel) {
    net.post(id, &Frame::Ball(reach as u32, &parcel.bytes));
    net.flush(id);
}

/// Sends a parcel to every neighbour but its `holders`, unless the last copy would leave only after the `longest` wait.
fn post_to_all(net: &mut Net, parcel: &Parcel, holders: &[LinkId], longest: Duration) -> bool {
    let has_room = net.backlog() + time_to_push(net, parcel.bytes.len()) < longest;
    let lacks = |id: &LinkId| has_room && net[*id].alive && !holders.contains(id);
    let mut targets = Vec::from_iter(net.neighbours.iter().copied().filter(lacks));
    targets.sort_by_key(|&id| Reverse(net[id].distance()));
    for id in targets {
        post(net, id, 0, parcel);
    }
    has_room
}

impl Gossip {
    /// The links that would bring a parcel of so many bytes to everyone sooner than this peer's line could.
    pub fn helpers(&self, net: &Net, bytes: usize) -> Option<[LinkId; 2]> {
        let own = time_to_push(net, bytes);
        let speed = |id: LinkId| unpack_rate(net[id].heartbeat.uplink) / net.uplink.bytes_per_s();
        let helps = |&id: &LinkId| {
            own > SLOW_PUSH.max(net[id].distance() / 4) && speed(id) >= HELPERS_SPEED
        };
        let mut helpers = Vec::from_iter(self.relays.iter().copied().filter(helps));
        helpers.sort_by_key(|&id| net[id].distance() + own.div_f64(speed(id)));
        helpers.first_chunk().copied()
    }

    /// Starts a parcel of this peer's own on its way to so many `members`.
    pub(super) fn push_briskly(&mut self, net: &mut Net, parcel: Arc<Parcel>, members: usize) {
        if let Some(helpers) = self.helpers(net, parcel.bytes.len()) {
            helpers.into_iter().for_each(|id| post(net, id, params::balls(members), &parcel));
        } else if post_to_all(net, &parcel, &[], RELAY_BACKLOG) {
            self.plan_copy(net, self.bytes_per_s.own, SecondCopy::Parcel(parcel.clone()));
        } else {
            return self.push(net, &parcel, members);
        }
        self.follow_up(net, &parcel, self.relays.clone());
    }

    /// Sends everyone a guest's parcel that only this peer has, as its author would a plain one.
    pub fn push_placed(&mut self, net: &mut Net, parcel: Arc<Parcel>, members: usize) {
        if post_to_all(net, &parcel, &[], SPARE_BACKLOG) {
            self.plan_copy(net, self.bytes_per_s.all, SecondCopy::Parcel(parcel));
        } else {
            let ball = Ball { parcel: &parcel, reach: params::balls(members) / 2, members };
            self.push_ball(net, ball, usize::MAX, &[]);
        }
    }

    /// Sends a message at once, and a second copy where packets are lost.
    pub fn send_surely(&mut self, net: &mut Net, id: LinkId, message: Message) {
        net.post(id, &Frame::Message(message.clone()));
        net.flush(id);
        self.plan_copy(net, self.bytes_per_s.all, SecondCopy::Message(net[id].peer, message));
    }

    /// Has a copy follow where packets are lost, if the line has room for a `stream` of so many bytes a second to everyone.
    fn plan_copy(&mut self, net: &Net, stream: f64, copy: SecondCopy) {
        let share = stream * net.neighbours.len() as f64 / net.uplink.bytes_per_s();
        if net.mean_loss() > LOSSY && share < IDLE_SHARE {
            self.second_copies.push_back((net.now + SECOND_COPY_AFTER, copy));
        }
    }

    /// When it next has a second copy to send.
    pub fn next_copy(&self) -> Option<Time> {
        self.second_copies.front().map(|it| it.0)
    }

    pub(super) fn send_second_copies(&mut self, net: &mut Net) {
        while let Some((_, copy)) = self.second_copies.pop_front_if(|it| it.0 <= net.now) {
            match copy {
                SecondCopy::Parcel(parcel) => _ = post_to_all(net, &parcel, &[], SPARE_BACKLOG),
                SecondCopy::Message(to, message) => net.send_message(to, None, message),
            }
        }
    }

    /// Sends a ball that its publisher has handed over to all but its `holders`, if this peer is its helper and has room.
    pub(super) fn help(&self, net: &mut Net, ball: Ball, holders: &[LinkId]) -> bool {
        let helps = self.is_brisk
            && ball.reach == params::balls(ball.members)
            && post_to_all(net, ball.parcel, holders, SPARE_BACKLOG);
        if helps {
            self.announce(net, ball.parcel, holders);
        }
        helps
    }
}
