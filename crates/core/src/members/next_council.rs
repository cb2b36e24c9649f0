//! Whether the council that a change would bring can vote.
//!
//! A silent seat still counts, so a join, a leave, a ban or a change of the settings could hand a running world to a council
//! with no quorum. Whoever is about to publish one asks here first, and has the unable evicted while the answer is no.

use crate::chain::change::Application;
use crate::chain::ledger::{Foreseen, Ledger};
use crate::chain::roster::Member;
use crate::net::Net;
use crate::net::link::Link;
use crate::params::{FULL_MESH, QUIET_BATCH, WINDOW};
use crate::timeouts;
use crate::types::{CouncilSettings, PeerId, Time};

/// Whether a link's head is further behind than a quiet batch and the age of a heartbeat explain.
pub(crate) fn lags(ledger: &Ledger, link: &Link) -> bool {
    ledger.head.since(link.heartbeat.head) > QUIET_BATCH + WINDOW / 4
}

/// Whether a peer is heard, and says that it is past its fence and has its vote key.
pub(crate) fn is_willing(net: &Net, link: &Link) -> bool {
    link.silence(net.now) < net.duration(timeouts::HEAR_EVERYONE) && link.heartbeat.flags.serving
}

/// Whether it also keeps up. One whose disk has stalled names only the rounds that it has synced.
pub(crate) fn is_able(net: &Net, ledger: &Ledger, link: &Link) -> bool {
    is_willing(net, link) && !lags(ledger, link)
}

/// The members that have a seat to give up, and say that they are leaving.
pub(crate) fn leavers<'a>(net: &'a Net, ledger: &'a Ledger) -> impl Iterator<Item = PeerId> {
    let leaves = |link: &Link| link.heartbeat.flags.leaving && is_able(net, ledger, link);
    let candidates = ledger.roster.candidates().map(|(_, it)| it.contact.id);
    candidates.filter(move |&it| net.find(it).is_some_and(|id| leaves(&net[id])))
}

/// Whether those that `can_vote` would be a quorum, if these members were `going` and the world had these `settings`.
pub(crate) fn has_quorum(
    ledger: &Ledger,
    (going, settings): (&[PeerId], CouncilSettings),
    can_vote: impl Fn(PeerId) -> bool,
) -> bool {
    has_quorum_after(ledger, (&[], going), settings, can_vote)
}

/// Whether a member votes only because a recovery has seated it, and the voters that the world names can go on alone.
pub(crate) fn is_relieved(net: &Net, ledger: &Ledger, member: &Member) -> bool {
    if !member.is_voter() || ledger.is_handing_over() || ledger.may_join_as_voter(member.contact.id)
    {
        return false;
    }
    let voters = ledger.roster.voters().map(|(_, it)| it.contact.id);
    let guests = voters.filter(|&it| !ledger.may_join_as_voter(it));
    let going = Vec::from_iter(guests.chain(leavers(net, ledger)));
    let can_vote = |peer| net.find(peer).is_some_and(|id| is_able(net, ledger, &net[id]));
    ledger.roster.candidates().any(|(_, it)| !going.contains(&it.contact.id))
        && has_quorum(ledger, (&going, ledger.succession.settings()), can_vote)
}

/// Whether these applicants may take its quorum from a world of few voters, by the seats that have been heard `since`
/// the last applied, or just before. A council bears the liars among all voters, so they can raise the quorum before they have seats.
pub(crate) fn may_stop(
    net: &Net,
    ledger: &Ledger,
    me: PeerId,
    (coming, since): (&[Application], Time),
) -> bool {
    let lately = net.now.since(since) + 2 * net.round;
    let counts = |it: &Link| is_able(net, ledger, it) && it.silence(net.now) < lately;
    let can_vote = |it| it == me || net.find(it).is_some_and(|id| counts(&net[id]));
    let settings = ledger.succession.settings();
    let quorum = |coming| {
        let councils = ledger.councils_after((coming, &[]), settings);
        councils.iter().map(|it| it.council.thresholds().quorum()).max()
    };
    let stops = |coming| {
        quorum(coming) > quorum(&[]) && !has_quorum_after(ledger, (coming, &[]), settings, can_vote)
    };
    let all = with_unseen(net, ledger, coming);
    stops(coming) || (all.len() > coming.len() && stops(&all))
}

/// These applications, and as many again for each other voter that runs. No sponsor sees the others' until they are
/// sealed, but if each allows for that many, the one that has the most has allowed for them all.
fn with_unseen(net: &Net, ledger: &Ledger, coming: &[Application]) -> Vec<Application> {
    let runs = |it: &Member| net.find(it.contact.id).is_some_and(|id| is_willing(net, &net[id]));
    let others = ledger.roster.voters().filter(|(_, it)| runs(it)).count();
    let count = (others * coming.len()).min(FULL_MESH);
    let unseen = coming.iter().cycle().take(count).zip(1..).map(|(it, number): (_, u8)| {
        let mut twin = it.clone();
        twin.contact.id.0[0] ^= number;
        twin
    });
    coming.iter().cloned().chain(unseen).collect()
}

fn has_quorum_after(
    ledger: &Ledger,
    change @ (_, going): (&[Application], &[PeerId]),
    settings: CouncilSettings,
    can_vote: impl Fn(PeerId) -> bool,
) -> bool {
    let candidates = ledger.roster.candidates().map(|(_, it)| it.contact.id);
    let unable = candidates.filter(|&it| !going.contains(&it) && !can_vote(it)).count();
    ledger.councils_after(change, settings).iter().all(|Foreseen { council, is_by_unknown_lot }| {
        let seats = council.slots().iter().filter_map(|&slot| ledger.roster.member(slot));
        let ready = seats.filter(|it| it.is_candidate()).map(|it| it.contact.id);
        let able = match is_by_unknown_lot {
            true => council.len().saturating_sub(unable),
            false => ready.filter(|&it| !going.contains(&it) && can_vote(it)).count(),
        };
        able >= council.thresholds().quorum()
    })
}
