//! A hub's reports of the parcels that it admitted, its drafts, and a seat's judgement of the hub
//! that it has chosen.
//!
//! [`crate::order::draft`] has the rules for one round. This file applies them to all the open
//! rounds.

use crate::net::Net;
use crate::order::Replica;
use crate::params;
use crate::types::PeerId;
use crate::wire::{ListPart, Message, Service};

/// Handles a hub's message: a report of admitted parcels for another hub, or a draft for a seat.
pub(crate) fn on_message(net: &mut Net, replica: &mut Replica, from: PeerId, message: Message) {
    let round = match message {
        Message::Admitted(round, _) | Message::Drafted(round, _) => round,
        Message::Draft(ListPart { round, .. }) => round,
        _ => return,
    };
    let is_from_hub = replica.is_hub(from, round);
    let takes_reports = replica.is_hub(net.me, round) && round <= replica.current(net) + 1;
    let Replica { window, hubs, .. } = replica;
    let Some(open) = window.open_mut(round).filter(|_| is_from_hub) else { return };
    match message {
        Message::Admitted(_, parcels) if takes_reports => {
            if let Some(late) = open.admissions.missed_by(net.now, &parcels) {
                hubs.on_late_report(net, late);
            }
            open.admissions.on_report(from, hubs.is_doubted(net.now, from), parcels);
            net.note_traffic();
        }
        // A seat takes a full draft only from the hub that it has chosen.
        Message::Draft(part) if hubs.service_of(from) == Service::Full => {
            open.on_draft(from, part);
            net.schedule.tick_at(net.now);
        }
        // A backup hub sends only its draft's digest. The seat prevotes that digest if its own
        // hub's draft has not come within a third of a round.
        Message::Drafted(_, digest) if hubs.service_of(from) > Service::None => {
            open.spare_draft.get_or_insert((digest, from, net.now + net.round / 3));
        }
        _ => {}
    }
}

/// As a hub, sends the reports of admitted parcels and the drafts that are due. Call this in every
/// tick.
pub(crate) fn report_and_draft(net: &mut Net, replica: &mut Replica) {
    let Replica { ledger, window, clock, hubs, .. } = replica;
    for open in window.rounds_mut().filter(|open| open.admissions.is_pending()) {
        let council = &ledger.term(open.round).council;
        open.admissions.share(net, ledger, hubs, council);
        let cutoff = clock.end_of(open.round) + params::cutoff(net.round);
        if net.now < cutoff {
            net.schedule.tick_at(cutoff);
            continue;
        }
        // A hub whose process was paused until well after the cutoff does not report the parcels
        // that it admitted. Its report could reach some hubs before their drafts and others after,
        // and so divide the seats.
        if net.now.since(cutoff) > net.round / 4 + net.cpu_lag.turns(4) {
            open.admissions.own.clear();
        }
        open.admissions.report(net, ledger, hubs, open.round);
        let waits = open.admissions.waits(net, hubs, council);
        if let Some((echo, draft)) = waits.filter(|&(_, draft)| net.now < cutoff + draft) {
            let is_time = net.now >= cutoff + echo;
            if is_time {
                open.admissions.echo(net, ledger, hubs, open.round);
            }
            net.schedule.tick_at(cutoff + if is_time { draft } else { echo });
            continue;
        }
        let parts = open.admissions.draft(net.now, open.round);
        // A hub that can reach few of the other hubs has an incomplete draft, which would only
        // mislead its seats.
        if waits.is_some() {
            for seat in hubs.served(Service::Full).filter(|&id| council.seat_of(id).is_some()) {
                net.send_messages((seat, None), parts.iter().cloned().map(Message::Draft));
            }
            for (seat, part) in
                hubs.served(Service::Backup).flat_map(|id| Some((id, parts.first()?)))
            {
                net.send_message(seat, None, Message::Drafted(part.round, part.digest));
            }
            parts.into_iter().for_each(|part| open.on_draft(net.me, part));
        }
    }
}

/// Compares what the hubs did in the next round with what was sealed, and penalises those that
/// failed or lied. Call this just before delivering the round.
pub(crate) fn judge(net: &Net, Replica { ledger, window, hubs, .. }: &mut Replica) {
    let open = window.next();
    let Some(sealed) = open.proof.as_ref().map(|proof| proof.statement) else { return };
    if !sealed.whole_batch {
        hubs.strike(net.me, &ledger.term(open.round).council);
    }
    // A draft is held against its hub only if the first attempt sealed another set. If that attempt
    // failed, any hub may have been the cause.
    if open.draft.as_ref().is_some_and(|it| sealed.attempt == 0 && it.digest != sealed.digest) {
        hubs.on_wrong_draft(open.drafter);
    }
    open.admissions.false_reporters(&open.pool).for_each(|hub| hubs.doubt(net.now, hub));
}
