//! A hub's work before the vote: admitting parcels, reporting them, and drafting each round.

use super::Voting;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::Header;
use crate::context::{Context, REPLY_COST};
use crate::net::link::{Link, LinkId};
use crate::net::pacer::Class;
use crate::order::draft;
use crate::order::draft::Report;
use crate::params;
use crate::params::LEAST_COPIES;
use crate::replica::Replica;
use crate::spread::Spread;
use crate::timeouts;
use crate::types::{PeerId, Time};
use crate::wire::{Frame, ListPart, Message, Ping, Pong};

impl Voting {
    /// Gives up a hub's work if this peer is too short of processor time for it. Others then take it for a
    /// dead hub, which they can do without, where a slow one sets their pace. If most peers are short of
    /// time, doing without hubs would only cost them more. Call this once a round.
    pub fn review_role(&mut self, cx: &Context, replica: &Replica) {
        let ledger = replica.ledger();
        let net = &cx.net;
        let has_time = |link: &&Link| link.heard.is_some() && !link.heartbeat.flags.short_of_time;
        if !ledger.councils().any(|it| it.is_large() && it.is_hub(cx.me)) {
            self.resigned_until = net.now;
        } else if net.cpu_lag.turns(2) > net.duration(timeouts::HUB_TOO_SLOW)
            && 2 * net.witnesses().filter(has_time).count() > net.witnesses().count()
        {
            self.resigned_until = net.now + net.duration(timeouts::RESIGN);
        }
    }

    pub fn has_resigned(&self, cx: &Context) -> bool {
        cx.net.now < self.resigned_until
    }

    /// Answers a peer that measures this one as a hub.
    pub fn on_ping(&mut self, cx: &mut Context, ledger: Option<&Ledger>, from: PeerId, ping: Ping) {
        let member = ledger.and_then(|it| it.roster.find(from));
        let sits = |it: &Ledger| it.councils().any(|it| it.seat_of(from).is_some());
        let pong = self.exchange.hubs.on_ping(&cx.net, (from, member.and(ledger).map(sits)), ping);
        cx.net.send_message(from, member.map(|(_, member)| member.contact), Message::Pong(pong));
    }

    pub fn on_pong(&mut self, now: Time, from: PeerId, pong: Pong) {
        self.exchange.hubs.on_pong(now, from, pong);
    }

    /// Whether the sender of a parcel is a hub of its round, and this peer is a feeder.
    pub fn is_hub_to_feeder(cx: &Context, replica: &Replica, from: PeerId, bytes: &[u8]) -> bool {
        let Ok(Header { round, .. }) = Header::peek(bytes) else {
            return false;
        };
        replica.is_hub(from, round) && replica.ledger().term(round).council.is_feeder(cx.me)
    }

    /// Admits a publisher's parcel and acknowledges it, unless it is late.
    pub fn on_submission(
        cx: &mut Context,
        (replica, spread): (&mut Replica, &mut Spread),
        from: (PeerId, Option<LinkId>),
        share: (u8, u8),
        bytes: &[u8],
    ) {
        let Ok(header) = Header::peek(bytes) else { return };
        let Header { round, name, .. } = header;
        if round <= replica.ledger().head {
            return spread.on_late(cx, replica, from.0, header, bytes);
        }
        if !replica.is_hub(cx.me, round)
            || name.is_suggestion()
            || replica.slot(from.0, round) != Some(name.slot)
        {
            return;
        }
        if cx.net.now > replica.clock().end_of(round) + params::cutoff(cx.net.round) {
            cx.net.counters.dropped_over_limit += 1;
            return Spread::turn_away(replica, from.0, header, bytes);
        }
        let hubs = usize::from(share.1).max(LEAST_COPIES);
        let reach = replica.ledger().roster.listed().div_ceil(params::GOSSIPED_ONE_IN * hubs);
        spread.on_ball(cx, replica, from, (reach as u32, bytes), &[]);
        if let Some(open) = replica.open_mut(round)
            && let Some(parcel) = open.pool.spreadable(name).filter(|it| it.bytes == bytes)
            && (open.admissions.admit(parcel, Some(share))
                || cx.rate_limits.replies.covers(cx.net.now, from.0, REPLY_COST))
        {
            cx.net.counters.admitted_parcels += 1;
            let acknowledgement = [Frame::Have(round, vec![name])];
            cx.net.send_frames((from.0, None), Some(Class::Vote), acknowledgement);
        }
    }

    /// Takes another hub's report.
    pub fn on_admitted(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: PeerId,
        mut report: Report,
    ) {
        let round = report.round;
        if replica.is_hub(cx.me, round)
            && replica.is_hub(from, round)
            && let (ledger, clock, window) = replica.split()
            && round <= clock.read(cx.net.now).0 + 1
            && let Some(open) = window.open_mut(round)
        {
            // Only the names of members are short enough for the parts of a draft.
            report.parcels.retain(|(name, _)| ledger.roster.active(name.slot, round).is_some());
            if let Some(late) = open.admissions.missed_by(cx.net.now, &report) {
                self.exchange.hubs.on_late_report(&cx.net, late);
            }
            self.exchange.hubs.on_report(from, round);
            let is_doubted = self.exchange.hubs.is_doubted(cx.net.now, from);
            open.admissions.on_report(from, is_doubted, report);
            cx.ticks.note_traffic(&cx.net);
        }
    }

    /// Sends the reports and the drafts that are due.
    pub fn report_and_draft(&self, cx: &mut Context, replica: &mut Replica) {
        let (ledger, clock, window) = replica.split();
        let net = &mut cx.net;
        let hubs = &self.exchange.hubs;
        for open in window.rounds_mut().filter(|open| open.admissions.is_pending()) {
            let council = &ledger.term(open.round).council;
            open.admissions.share(net, (ledger, hubs), council);
            let cutoff = clock.end_of(open.round) + params::cutoff(net.round);
            if net.now < cutoff {
                cx.ticks.by(cutoff);
                continue;
            }
            open.admissions.report(net, (ledger, hubs), (open.round, cutoff), cx.me);
            let waits = draft::waits(net, hubs, council);
            if let Some((echo, draft)) = waits.filter(|&(_, draft)| net.now < cutoff + draft) {
                let is_time = net.now >= cutoff + echo;
                if is_time {
                    open.admissions.echo(net, (ledger, hubs), open.round);
                }
                cx.ticks.by(cutoff + if is_time { draft } else { echo });
                continue;
            }
            let last_chance = |(_, draft)| cutoff + draft + net.duration(timeouts::LATE_REPORTS);
            if waits.is_some_and(|it| net.now < last_chance(it))
                && open.admissions.awaits_reports(hubs, (open.round, council))
            {
                continue;
            }
            let parts = open.admissions.draft(net.now, (open.round, &open.pool), net.rng.u32(..));
            // A hub that hears few of the others would only mislead its seats.
            if waits.is_some() && net.now >= self.resigned_until {
                for seat in hubs.subscribers().filter(|&id| council.seat_of(id).is_some()) {
                    net.send_messages(seat, None, parts.iter().cloned().map(Message::Draft));
                }
                parts.into_iter().for_each(|part| open.on_draft(part));
            }
        }
    }

    /// Takes a part of a draft, if it is from the hub that this seat has chosen.
    pub fn on_draft(&self, cx: &mut Context, replica: &mut Replica, from: PeerId, part: ListPart) {
        if replica.is_hub(from, part.round)
            && self.exchange.hubs.is_relied_on(from)
            && let Some(open) = replica.open_mut(part.round)
        {
            if open.draft().is_none() {
                open.admissions.drafter = Some(from);
            }
            open.on_draft(part);
            cx.ticks.by(cx.net.now);
        }
    }

    /// Judges this peer's hub by the next round, which is about to be delivered.
    pub fn judge_hub(&mut self, cx: &Context, replica: &Replica) {
        let window = replica.window();
        let open = window.next();
        let Some(sealed) = open.proof.as_ref().map(|proof| proof.statement) else { return };
        // If the first attempt failed, another hub may have caused that.
        let was_wrong =
            sealed.attempt == 0 && open.draft().is_some_and(|it| Some(it) != open.sealed());
        let hubs = &mut self.exchange.hubs;
        if let Some(drafter) = open.admissions.drafter.filter(|_| was_wrong) {
            hubs.on_wrong_draft(drafter);
        }
        open.admissions.false_reporters(&open.pool).for_each(|hub| hubs.doubt(cx.net.now, hub));
    }
}
