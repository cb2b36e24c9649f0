//! The trees that carry parcels from a large council's hubs to everyone, one copy each.
//!
//! This is an epidemic broadcast tree (Leitão, Pereira and Rodrigues, SRDS 2007). A peer's *parent*
//! pushes it every new parcel. Names still go by gossip, so the peer asks elsewhere for whatever its
//! parent is late with, and no promise rests on the tree.
//!
//! Each heartbeat carries its sender's *lag*: the time that a parcel takes from a hub to the sender.
//! A peer's parent is the link with room that gives it the least lag. A peer takes as many children
//! as its share of its uplink carries.

use std::cmp::Reverse;
use std::time::Duration;

use crate::chain::council::Council;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::Parcel;
use crate::chain::roster::Member;
use crate::net::Net;
use crate::net::hubs::Hubs;
use crate::net::link::{Link, LinkId};
use crate::params::WINDOW;
use crate::types::{PeerId, Round};
use crate::wire::Frame;

/// A heartbeat gives the lag in this unit, and zero for a peer that no tree reaches.
const LAG_UNIT: Duration = Duration::from_millis(2);
/// About this many members for each hub may ask a hub to be their parent.
const CHILDREN_PER_HUB: usize = 8;
/// The most children of any peer, so that the last is not kept waiting by the others.
const MAX_CHILDREN: usize = 8;
/// A child gives way to one whose uplink is this many steps faster, which is twice as fast.
const FASTER_STEPS: u8 = 8;
/// What a parent costs, in rounds, if its child has to ask elsewhere for every parcel.
const FAILURE_ROUNDS: u32 = 3;

#[derive(Default)]
pub(crate) struct Tree {
    children: Vec<LinkId>,
    /// The least uplink that a new child must have, as heartbeats give it.
    least_uplink: u8,
    /// Whether this peer is a hub of some council. It then feeds only the rounds that it is a hub of.
    is_root: bool,
    /// How many parcels have come since the last review, and how many of those from a parent.
    arrivals: (u32, u32),
}

/// Whether the lot lets a member be a hub's child. Liars cannot take all of those few places, and
/// the same members have them under every council, so a handover leaves the rest of the tree alone.
fn may_follow_hubs(ledger: &Ledger, council: &Council, member: &Member) -> bool {
    let places = x!("perhub", CHILDREN_PER_HUB) as usize * council.hubs().len();
    member.line >= council.hub_line() && member.lot() / (u64::MAX / ledger.members() as u64) < places as u64
}

/// The lag that a link says it has.
pub(crate) fn lag_of(link: &Link) -> Option<Duration> {
    link.heartbeat.lag.checked_sub(1).map(|units| LAG_UNIT * units.into())
}

impl Tree {
    /// The lag and the least uplink of a new child, as a heartbeat gives them.
    pub fn advertised(&self, net: &Net) -> (u8, u8) {
        let units = net.lag.map(|lag| lag.div_duration_f64(LAG_UNIT) as u64 + 1);
        (units.and_then(|it| it.try_into().ok()).unwrap_or(0), self.least_uplink)
    }

    /// Pushes a parcel that is new here to the children that may lack it. It came `from` that link.
    pub fn feed(&mut self, net: &mut Net, parcel: &Parcel, is_hub: bool, from: Option<LinkId>, holders: &[LinkId]) { let is_fed = from.is_some_and(|id| net[id].parent);
        self.arrivals = (self.arrivals.0 + 1, self.arrivals.1 + u32::from(is_fed));
        if (is_hub || !self.is_root) && net.backlog() < super::push::ANSWER_BACKLOG {
            for &id in self.children.iter().filter(|id| !holders.contains(id)) {
                net.post(id, &Frame::Ball(0, &parcel.bytes));
                net[id].urgent = true;
            }
        }
    }

    /// Chooses parents and children. Call this once a round, after closing links. `level` are the
    /// live links that follow the world, and `streams` is how many copies of it this peer can give.
    pub fn review(
        &mut self,
        net: &mut Net,
        (ledger, hubs): (&Ledger, &Hubs),
        (me, round): (PeerId, Round),
        (level, streams): (&[LinkId], f64),
    ) {
        let (all, fed) = std::mem::take(&mut self.arrivals);
        for link in net.links_mut() {
            let is_judged = link.parent && link.heartbeat.flags.feeding;
            let weight = if is_judged { (all as f32 / 400.0).min(0.25) } else { 0.0 };
            link.unfed += (1.0 - fed as f32 / all.max(1) as f32 - link.unfed) * weight;
            link.unfed *= 0.995;
        }
        // A parent for the rounds that are about to begin is found before the present one is lost.
        let rounds = [round - 2, round + 12].map(|it| it.clamp(ledger.head + 1, ledger.head + WINDOW));
        let councils = rounds.map(|round| &*ledger.term(round).council);
        let is_root = |id| ledger.councils().any(|it| it.is_large() && it.is_hub(id));
        self.is_root = is_root(me);
        let own = ledger.roster.find(me).filter(|_| !self.is_root);
        let mut parents = Vec::new();
        if own.is_some_and(|(_, own)| may_follow_hubs(ledger, councils[0], own)) {
            for (_, hub) in hubs.chosen().filter(|&id| is_root(id)).filter_map(|id| ledger.roster.find(id)) {
                let (id, until) = (net.open(hub.contact.id), net.now + net.round * 2);
                (net[id].route, net[id].kept_until) = (Some(hub.contact), until);
                parents.push(id);
            }
        }
        let mut lags = Vec::new();
        for council in councils.into_iter().filter(|it| it.is_large() && x!("tree", 1) > 0.0) {
            lags.push(if council.is_hub(me) {
                Some(Duration::ZERO)
            } else {
                choose_parent(net, council, level, &mut parents)
            });
        }
        net.lag = lags.into_iter().reduce(|a, b| Some(a?.max(b?))).flatten();
        if net.dbg { crate::x::hist("7parents", Duration::from_millis(parents.iter().collect::<std::collections::BTreeSet<_>>().len() as u64)); crate::x::hist("8fed", Duration::from_millis((100*fed/all.max(1)).into())); crate::x::hist("9kids", Duration::from_millis(self.children.len() as u64));}
net.links_mut().for_each(|link| link.parent = false);
        parents.into_iter().for_each(|id| net[id].parent = true);

        let may_ask = |link: &Link| {
            let member = || ledger.roster.find(link.peer);
            !self.is_root || member().is_some_and(|(_, it)| may_follow_hubs(ledger, councils[0], it))
        };
        let asks = |id: &LinkId| net[*id].heartbeat.flags.wants_feed && may_ask(&net[*id]);
        let mut asking = Vec::from_iter(level.iter().copied().filter(asks));
        let claim = |link: &Link| link.heartbeat.uplink.saturating_add(FASTER_STEPS * u8::from(link.child));
        asking.sort_by_key(|&id| (Reverse(claim(&net[id])), net[id].distance()));
        let room = if self.is_root { x!("hubkids", 3) as usize } else { self.children.len().clamp(streams as usize, (streams + 0.7) as usize).min(MAX_CHILDREN) };
        asking.truncate(room);
        net.links_mut().for_each(|link| link.child = false);
        asking.iter().for_each(|&id| net[id].child = true);
        let weakest = asking.iter().map(|&id| claim(&net[id]).saturating_add(1)).min();
        self.least_uplink = match asking.len() < room && !self.is_root {
            true => 0,
            false => weakest.filter(|_| !self.is_root).unwrap_or(u8::MAX),
        };
        self.children = asking;
    }
}

/// Adds to `parents` the link that feeds this peer best in a council's rounds, and one that would do
/// clearly better if it agreed to. Returns the lag through the first.
fn choose_parent(
    net: &Net,
    council: &Council,
    level: &[LinkId],
    parents: &mut Vec<LinkId>,
) -> Option<Duration> {
    let uplink = crate::net::uplink::pack_rate(net.uplink.bytes_per_s());
    let lag_through = |&id: &LinkId| {
        let link = &net[id];
        let is_open = link.heartbeat.least_uplink <= uplink;
        let lag = match link.heartbeat.least_uplink {
            u8::MAX => council.is_hub(link.peer).then_some(Duration::ZERO)?,
            _ => lag_of(link)?,
        };
        // A hop also takes a tick, jitter, and the time to send to the other children.
        let hop = link.distance() / 2 + net.round / 8;
        let (lag, doubt) = (lag + hop, (net.round * FAILURE_ROUNDS).mul_f32(link.unfed));
        let feeds = link.parent && link.heartbeat.flags.feeding;
        // A link that is no nearer to a hub than this peer may be its descendant.
let is_above = net.lag.is_none_or(|own| lag - hop < own || link.heartbeat.least_uplink == u8::MAX);
(feeds || (is_open && is_above && !link.child)).then_some((feeds, lag + doubt, id, lag))
    };
    let offers = level.iter().filter_map(lag_through);
    let best = |feeds| offers.clone().filter(|it| it.0 == feeds).map(|(_, cost, id, lag)| (cost, id, lag)).min();
    let (present, margin) = (best(true), net.round.mul_f64(x!("margin", 0.2)));
    let better = best(false).filter(|&(lag, ..)| present.is_none_or(|(now, ..)| lag + margin < now));
    parents.extend(present.into_iter().chain(better).map(|(_, id, _)| id)); present.map(|(.., lag)| lag)
}
