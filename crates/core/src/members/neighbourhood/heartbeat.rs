//! When a peer heartbeats its links, and what it takes from theirs.
//!
//! A heartbeat repeats all that still matters, so a lost one is made good by the next. In a busy world, a
//! link that carries parcels or their names gets one each round, and the others get fewer.

use std::time::Duration;

use super::Neighbourhood;
use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::net::Net;
use crate::net::link::{Link, LinkId};
use crate::net::pacer::{PACKET_OVERHEAD_BYTES, SPARE_BACKLOG};
use crate::params::{
    FULL_MESH, IDLE_HEARTBEAT_ROUNDS, NEIGHBOURS, SLOW_HEARTBEAT_ROUNDS, heartbeat_rounds,
};
use crate::replica::Replica;
use crate::timeouts;
use crate::types::PeerId;
use crate::types::stats::quantile;
use crate::wire::{Flags, Frame, Heartbeat};

/// About what one heartbeat takes on the wire.
const HEARTBEAT_BYTES: usize = 20 + PACKET_OVERHEAD_BYTES;
/// Heartbeats slow down to take no more than a fifth of the uplink, but go every other round at least.
const UPLINK_PARTS: usize = 5;

/// A link that was just opened or has just come back need not wait for the others.
fn is_owed(link: &Link) -> bool {
    link.heartbeat_sent_at.is_none() || (link.alive && link.awaits_answer())
}

/// The longest round trip that heartbeats must make up for. A wait for a processor is left out, since more of them
/// would only lengthen that (journal 9202).
fn longest_path(net: &Net) -> Duration {
    let skips_rounds = net.budget.stride() > 1;
    let path = |link: &Link| match skips_rounds || link.heartbeat.skips > 0 {
        true => link.least_distance(),
        false => link.distance(),
    };
    net.neighbours.iter().map(|&id| path(&net[id])).max().unwrap_or_default()
}

impl Neighbourhood {
    /// Whether any link is due a heartbeat.
    pub fn has_heartbeats_due(&self, cx: &Context) -> bool {
        self.all_are_due(cx) || cx.net.links().any(|(_, link)| is_owed(link))
    }

    fn all_are_due(&self, cx: &Context) -> bool {
        let (net, links) = (&cx.net, cx.net.links().count());
        let (sent, said_busy) = self.heartbeat;
        // Links that were told that this peer is busy would take a long pause for its death.
        let pause = if cx.is_busy() || said_busy {
            let paced = net.uplink.time_to_send(UPLINK_PARTS * HEARTBEAT_BYTES * links);
            let paced = paced.max(net.round + net.budget.slack());
            // One that alone is starved must be heard well before it would be accused.
            let most =
                if net.is_starved() { net.duration(timeouts::HEAR_STARVED) } else { Duration::MAX };
            paced.min(net.round * 2).max(net.budget.turns(2).min(most))
        } else {
            // More links heartbeat less often.
            let links = links.clamp(NEIGHBOURS, FULL_MESH) as u32;
            net.round * IDLE_HEARTBEAT_ROUNDS * links / NEIGHBOURS as u32
        };
        net.now.since(sent) + net.tick() >= pause
    }

    /// Heartbeats every link if that is due, and else those that are owed a heartbeat.
    pub fn send_heartbeats(&mut self, cx: &mut Context, members: usize, common: Heartbeat) {
        let all = self.all_are_due(cx);
        if all {
            self.heartbeat = (cx.net.now, cx.is_busy());
        }
        let (now, net) = (cx.net.now, &mut cx.net);
        let silent_pause = net.duration(timeouts::RETRY_SILENT_LINK);
        let longest = longest_path(net);
        // The median, so that a few lossy or lying neighbours do not cost every link.
        let alive = net.neighbours.iter().map(|&id| &net[id]).filter(|link| link.alive);
        let loss = quantile(alive.map(Link::loss), 0.5).unwrap_or_default();
        let saves =
            net.is_leaf || heartbeat_rounds(members, loss, longest.div_duration_f64(net.round)) > 1;
        // With short rounds, heartbeats alone would fill a weak line, and its own parcels would miss their rounds.
        let paced = net.uplink.time_to_send(UPLINK_PARTS * HEARTBEAT_BYTES * net.neighbours.len());
        let (least, most) =
            (net.round * SLOW_HEARTBEAT_ROUNDS, net.round * 2 * SLOW_HEARTBEAT_ROUNDS);
        let slow_pause = paced.clamp(least, most) - net.round / 2;
        let is_crowded = net.is_crowded();
        for id in net.places() {
            let Some(link) = net.get(id).filter(|link| all || is_owed(link)) else { continue };
            let needs_you = link.is_needed(now);
            // Any number of guests can take each other's places. To greet them all at once would keep the
            // uplink so full that no request is answered.
            if !all && !needs_you && is_crowded && net.backlog() >= SPARE_BACKLOG {
                continue;
            }
            let wanted = needs_you || (link.alive && link.heartbeat.flags.needs_you);
            let too_soon = |then| !link.alive && now.since(then) < silent_pause;

            let has_role = link.source || link.listener || link.parent || link.child;
            let is_slow = link.is_relayed
                || net.is_slow_relay
                || paced > least
                || (saves && !has_role && !link.heartbeat.flags.wants_feed);
            let is_early = |then| is_slow && !is_owed(link) && now.since(then) < slow_pause;
            if link
                .heartbeat_sent_at
                .is_some_and(|then| !wanted || too_soon(then) || is_early(then))
            {
                continue;
            }
            if link.heartbeat_sent_at.is_none() && link.heard.is_none() && !net.may_greet() {
                continue;
            }
            let mut heartbeat = Heartbeat {
                flags: Flags { needs_you, busy: common.flags.busy && !is_slow, ..common.flags },
                ..common
            };
            net[id].address(now, &mut heartbeat);
            net.post(id, &Frame::Heartbeat(heartbeat));
            net[id].urgent = true;
        }
    }

    /// A heartbeat `counts` as a measurement unless its sender sends more than its share.
    pub fn on_heartbeat(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        (from, link): (PeerId, Option<LinkId>),
        heartbeat: Heartbeat,
        counts: bool,
    ) -> Option<LinkId> {
        let net = &mut cx.net;
        let now = net.now;
        let Some(id) = link.or_else(|| net.welcome(from)) else {
            net.counters.dropped_over_limit += 1;
            return None;
        };
        let link = &mut net[id];
        if link.is_overtaken(&heartbeat) {
            link.on_overtaken(&heartbeat);
            return Some(id);
        }
        let is_corrected = heartbeat.flags.timer_corrected;
        let sample = link.on_heartbeat(now, heartbeat);
        let delay = link.round_trip.unwrap_or_default() / 2;
        let period = link.heartbeat.head - link.heartbeat.early;
        link.clock_offset = replica.clock().offset_of(now, period, link.heartbeat.clock, delay);
        if link.is_neighbour {
            let has_say = !link.has_no_say;
            if has_say && !net.budget.is_short_of_time() {
                self.timer.note_paces(id, [sample.pace, sample.fine_pace], is_corrected);
            }
        }
        // A slow timer would put off the upkeep that steers its clock, so most neighbours' being ahead brings that on.
        let bound = replica.clock().offset() + net.round.as_micros() as i64 / 2;
        let is_ahead =
            |it: &&Link| it.alive && it.heartbeat.flags.on_time && it.clock_offset > bound;
        if is_ahead(&&net[id])
            && replica.clock().read(now).0 < replica.window().last()
            && 2 * net.witnesses().filter(is_ahead).count() > net.witnesses().count()
        {
            cx.ticks.hasten_upkeep(net);
        }
        // A lone member has only its guests to show it that it sends more than its line carries.
        let is_gauge = net[id].is_neighbour || net.neighbours.is_empty();
        let is_ignored = net[id].has_no_say && net.measures_by_voters;
        if let Some(echo) = sample.echo.filter(|_| counts && is_gauge && !is_ignored) {
            net.uplink.note_echo(echo);
        }
        cx.tick_soon();
        Some(id)
    }

    /// Every place for guests is taken. Gives a comer that of the oldest guest that is not on the roster, or
    /// else of a follower. Keys cost nothing, so neither may keep a newcomer or a voter out. A follower takes
    /// only a stranger's place.
    pub fn displace_guest(net: &mut Net, ledger: &Ledger, comer: PeerId) -> Option<LinkId> {
        let votes = |id| ledger.roster.find(id).map(|(_, it)| it.vote_key.is_some());
        let bar = Some(votes(comer) != Some(false));
        let guests = net.links().filter(|(_, link)| !link.is_needed(net.now));
        let ranked = guests.map(|(id, link)| (votes(link.peer), link.opened, id));
        let (.., id) = ranked.min().filter(|it| it.0 < bar)?;
        net.reassign(id, comer);
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::link::quarters;
    use crate::types::Time;

    #[test]
    fn a_wait_counts_as_part_of_a_path_unless_it_is_for_a_processor() {
        let longest_ms = |skips| {
            let mut net = Net::new(Time(0), Duration::from_millis(100), 0);
            let id = net.open(PeerId([1; 32]));
            net.neighbours.push(id);
            for number in 0..40 {
                let now = Time(1_000_000 + u64::from(number) * 100_000);
                let echo =
                    Some(quarters(Time(now.0 - if number == 0 { 200_000 } else { 400_000 })));
                let sent = quarters(now);
                net[id].on_heartbeat(
                    now,
                    Heartbeat { number, sent, echo, skips, ..Heartbeat::default() },
                );
            }
            longest_path(&net).as_millis()
        };
        assert_eq!([longest_ms(0), longest_ms(1)], [398, 200]);
    }
}
