//! Sending and receiving heartbeats.
//!
//! A heartbeat repeats all of its sender's state that still matters, so the next one makes up for a lost
//! one. In a busy world, a link that carries parcels or their names gets a heartbeat in each round, and
//! the other links get fewer.

use crate::net::{Limit, LinkId, Net, PACKET_OVERHEAD_BYTES};
use crate::params::{self, FULL_MESH, IDLE_HEARTBEAT_ROUNDS, NEIGHBOURS, SLOW_HEARTBEAT_ROUNDS};
use crate::timeouts;
use crate::types::{PeerId, World};
use crate::wire::{Flags, Frame, Heartbeat};

/// Whether the regular heartbeats are due.
fn all_are_due(net: &Net) -> bool {
    let (links, (sent, said_busy)) = (net.links().count(), net.schedule.heartbeat);
    // If the last heartbeats said "busy", the receivers expect the next ones soon. They would take
    // the long pause of an idle peer to mean that this peer has died.
    let pause = if net.is_busy() || said_busy {
        // Heartbeats, of about 20 bytes each, slow down so as to take at most a fifth of the uplink. But a busy
        // peer still sends them every other round.
        let paced = net.uplink.time_to_send(5 * (20 + PACKET_OVERHEAD_BYTES) * links);
        paced.clamp(net.round, net.round * 2).max(net.cpu_lag.turns(2))
    } else {
        // In an idle world, a peer with more links sends each of them fewer heartbeats.
        let links = links.clamp(NEIGHBOURS, FULL_MESH) as u32;
        net.round * IDLE_HEARTBEAT_ROUNDS * links / NEIGHBOURS as u32
    };
    net.now.since(sent) + World::tick_of(net.round) >= pause
}

/// Sends the heartbeats that are due. `common` gives the part that is the same for every link.
pub(crate) fn send(net: &mut Net, members: usize, common: impl FnOnce(&Net) -> Heartbeat) {
    let (now, all) = (net.now, all_are_due(net));
    if all {
        net.schedule.heartbeat = (now, net.is_busy());
    } else if !net.links().any(|(_, link)| link.is_owed_a_heartbeat()) {
        return;
    }
    let (common, silent_pause) = (common(net), net.duration(timeouts::RETRY_SILENT_LINK));
    let longest = net.neighbours.iter().map(|&id| net[id].distance()).max().unwrap_or_default();
    let saves =
        net.is_leaf || params::heartbeat_rounds(members, longest.div_duration_f64(net.round)) > 1;
    let slow_pause = net.round * SLOW_HEARTBEAT_ROUNDS - net.round / 2;
    for id in net.places() {
        let Some(link) = net.get(id).filter(|link| all || link.is_owed_a_heartbeat()) else {
            continue;
        };
        let needs_you = link.is_needed(now);
        let is_wanted = needs_you || (link.alive && link.heartbeat.flags.needs_you);
        let has_role = link.source || link.listener || link.parent || link.child;
        let is_slow = link.is_relayed || (saves && !has_role && !link.heartbeat.flags.wants_feed);
        let is_too_soon = |pause| {
            (!link.alive && pause < silent_pause)
                || (is_slow && !link.is_owed_a_heartbeat() && pause < slow_pause)
        };
        let is_due = match link.heartbeat_sent_at {
            Some(then) => is_wanted && !is_too_soon(now.since(then)),
            None => link.heard.is_some() || net.may_greet(),
        };
        if is_due {
            let flags = Flags { needs_you, busy: net.is_busy() && !is_slow, ..common.flags };
            let mut heartbeat = Heartbeat { flags, ..common };
            net[id].address(now, &mut heartbeat);
            net.post_urgent(id, &Frame::Heartbeat(heartbeat));
        }
    }
}

/// Handles a received heartbeat, and returns the sender's link. A peer with no link that asks for a
/// link gets one if there is room.
pub(crate) fn receive(net: &mut Net, from: PeerId, heartbeat: Heartbeat) -> Option<LinkId> {
    let (now, half_round) = (net.now, net.round.as_micros() as usize / 2);
    let counts = net.limits.covers(now, Limit::Heartbeats, from, half_round);
    let id = net.find(from).or_else(|| heartbeat.flags.needs_you.then(|| net.welcome(from))?)?;
    if net[id].is_overtaken(&heartbeat) {
        return Some(id);
    }
    let is_corrected = heartbeat.flags.timer_corrected;
    let pace = net[id].pace(now, heartbeat.sent);
    let echo = net[id].on_heartbeat(now, heartbeat);
    if let Some(pace) = pace.filter(|_| net[id].is_neighbour && !net.cpu_lag.is_felt()) {
        net.timer.note_pace(id, pace, is_corrected);
    }
    let is_gauge = net[id].is_neighbour || net.neighbours.is_empty();
    if let Some(echo) = echo.filter(|_| is_gauge && counts) {
        net.uplink.note_echo(echo);
    }
    net.tick_soon();
    Some(id)
}
