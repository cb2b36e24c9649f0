//! Whose word a peer that is behind takes on what the world sealed.
//!
//! A member asks its own jury, and believes what more of them say than liars could make up. A
//! newcomer has no jury, and that of a peer long gone may have left. Such a peer must trust someone:
//! a contact becomes its *guide*, and is checked against some of the guide's own jurors.

use std::time::Duration;

use crate::gossip::push::bulk_cost;
use crate::net::Net;
use crate::net::links::unrouted;
use crate::order::jury::Jury;
use crate::types::stats::plurality;
use crate::types::{ChainHash, Contact, PeerId, Position, Round, Time};
use crate::vote::witnessed;
use crate::wire::{Directions, Message};

/// How many jurors a guide names.
pub(crate) const ADVISERS: usize = 12;
const ASK_AGAIN: Duration = Duration::from_millis(400);
/// How often a guide is asked for its head during a replay, and how long its answer is of use.
const REFRESH: Duration = Duration::from_millis(200);
const FRESH: Duration = Duration::from_millis(800);
/// More unanswered requests than this are not bad luck.
const FEW_REQUESTS: u32 = 4;
/// How many times a poll asks before it stops counting a guide's silent advisers, and before it fails.
const PATIENT_ASKS: u8 = 6;
const MAX_ASKS: u8 = 12;
/// Liars now and then outvote an honest guide, so one or two such votes prove too little.
const LEAST_OUTVOTED: usize = 3;

/// Peers that are ahead, to fetch from and to ask.
#[derive(Clone)]
pub(crate) struct Panel {
    /// The best servers first.
    pub members: Vec<Contact>,
    /// A round that enough of them have sealed.
    pub head: Round,
    pub trust: Trust,
}

#[derive(Clone, Copy)]
pub(crate) enum Trust {
    /// The members are those ahead of a jury of this many, drawn from this many voters.
    Jury { seats: usize, voters: usize },
    /// The members are a guide and its advisers. The guide says where a newcomer starts.
    Guide { guide: PeerId, start: Position },
    /// The members only serve. The owner's recovery says that this is the chain at the panel's
    /// head.
    Owner(ChainHash),
    /// The members followed this peer when it was the only voter, and are past its disk.
    Followers,
}

impl Trust {
    pub fn guide(self) -> Option<PeerId> {
        if let Self::Guide { guide, .. } = self { Some(guide) } else { None }
    }

    /// Whether it holds for any round, so that one such panel can take over from another.
    pub fn is_general(self) -> bool {
        matches!(self, Self::Jury { .. } | Self::Guide { .. })
    }
}

impl Panel {
    /// The jurors that are past `head`, if there are enough of them to be believed.
    pub fn of_jury(net: &Net, jury: &Jury, head: Round) -> Option<Self> {
        let alive = jury.links.iter().map(|&id| &net[id]).filter(|link| link.alive);
        let mut ahead: Vec<_> = alive.clone().filter(|link| link.heartbeat.head > head).collect();
        let (seats, voters) = (jury.links.len(), jury.voters);
        let enough = (1..=ahead.len()).find(|&agree| witnessed(agree, 0, seats, voters))?;
        ahead.sort_by_key(|link| std::cmp::Reverse(link.heartbeat.head));
        let head = ahead[enough - 1].heartbeat.head;
        ahead.sort_by_key(|link| bulk_cost(link));
        let members = ahead.iter().filter_map(|link| link.route).collect();
        Some(Self { members, head, trust: Trust::Jury { seats, voters } })
    }

    /// All the links that are past `head`. They need not be members.
    pub fn of_followers(net: &Net, head: Round) -> Option<Self> {
        let links = net.links().map(|(_, link)| link);
        let ahead = links.filter(|link| link.alive && link.heartbeat.head > head);
        let head = ahead.clone().map(|link| link.heartbeat.head).min()?;
        let members = ahead.map(|link| link.route.unwrap_or(unrouted(link.peer))).collect();
        Some(Self { members, head, trust: Trust::Followers })
    }
}

/// Asks a panel what the chain was after one round.
pub(crate) struct Poll {
    pub round: Round,
    answers: Vec<(PeerId, ChainHash)>,
    ask_at: Time,
    asked: u8,
}

impl Poll {
    pub fn new(round: Round) -> Self {
        Self { round, answers: Vec::new(), ask_at: Time(0), asked: 0 }
    }

    pub fn on_message(&mut self, panel: &Panel, from: PeerId, message: &Message) {
        if let Message::ChainHash(round, chain_hash) = *message
            && round == self.round
            && panel.members.iter().any(|member| member.id == from)
            && !self.has_answered(from)
        {
            self.answers.push((from, chain_hash));
        }
    }

    fn has_answered(&self, peer: PeerId) -> bool {
        self.answers.iter().any(|&(answered, _)| answered == peer)
    }

    /// What the members say. Those of an earlier panel no longer count.
    fn chain_hashes(&self, panel: &Panel) -> Vec<ChainHash> {
        let sits = |peer| panel.members.iter().any(|member| member.id == peer);
        self.answers
            .iter()
            .filter(|&&(peer, _)| sits(peer))
            .map(|&(_, chain_hash)| chain_hash)
            .collect()
    }

    /// Whether it has gone unanswered for too long, or the guide is outvoted.
    pub fn is_hopeless(&self, panel: &Panel) -> bool {
        self.asked > MAX_ASKS || self.outvotes_guide(panel)
    }

    /// Whether most of a guide's own advisers contradict it.
    pub fn outvotes_guide(&self, panel: &Panel) -> bool {
        plurality(&self.chain_hashes(panel)).is_some_and(|(agree, chain_hash)| {
            let dissents = |&(peer, its): &(PeerId, ChainHash)| {
                Some(peer) == panel.trust.guide() && its != chain_hash
            };
            2 * agree > panel.members.len() && self.answers.iter().any(dissents)
        })
    }

    /// The chain hash to believe. Until there is one, it keeps asking.
    pub fn verdict(&mut self, net: &mut Net, panel: &Panel) -> Option<ChainHash> {
        if let Trust::Owner(chain_hash) = panel.trust {
            return (self.round == panel.head).then_some(chain_hash);
        }
        let chain_hashes = self.chain_hashes(panel);
        // Members that are gone or behind must not hold up a peer with no jury for long.
        let heard =
            if self.asked > PATIENT_ASKS { chain_hashes.len() } else { panel.members.len() };
        let believed = plurality(&chain_hashes).filter(|&(agree, chain_hash)| match panel.trust {
            Trust::Jury { seats, voters } => {
                witnessed(agree, chain_hashes.len() - agree, seats, voters)
            }
            Trust::Owner(_) => false,
            Trust::Followers => agree == heard,
            Trust::Guide { guide, .. } => {
                2 * agree > heard && self.answers.contains(&(guide, chain_hash))
            }
        });
        if believed.is_none() && net.now >= self.ask_at {
            (self.ask_at, self.asked) = (net.now + REFRESH, self.asked.saturating_add(1));
            for &member in panel.members.iter().filter(|member| !self.has_answered(member.id)) {
                net.ask(member, Message::AskChainHash(self.round));
            }
        }
        believed.map(|(_, chain_hash)| chain_hash)
    }
}

/// Finds a guide.
pub(crate) struct Guides {
    contacts: Vec<Contact>,
    /// Those that the last guide named, in case it goes away.
    advisers: Vec<Contact>,
    asked: Vec<Contact>,
    unanswered: u32,
    ask_at: Time,
    answer: Option<(Time, Panel)>,
    /// Contacts whose guidance came to nothing. The others have their turn first.
    failed: Vec<Contact>,
    /// Those that their own advisers contradicted.
    outvoted: Vec<PeerId>,
    /// The last one that answered.
    pub latest: Option<Contact>,
}

impl Guides {
    pub fn new(contacts: Vec<Contact>) -> Self {
        let (advisers, asked) = (Vec::new(), Vec::new());
        Self {
            contacts,
            advisers,
            asked,
            unanswered: 0,
            ask_at: Time(0),
            answer: None,
            failed: Vec::new(),
            outvoted: Vec::new(),
            latest: None,
        }
    }

    pub fn on_directions(&mut self, now: Time, me: PeerId, from: PeerId, directions: &Directions) {
        let Some(guide) = self.asked.iter().copied().find(|asked| asked.id == from) else { return };
        self.asked.clear();
        self.unanswered = 0;
        // The same advisers will do, and are connected already.
        if let Some((when, panel)) = self.answer.as_mut().filter(|_| self.latest == Some(guide)) {
            (*when, panel.head) = (now, directions.head);
            return;
        }
        let mut members = Vec::new();
        for &adviser in directions.advisers.iter().take(ADVISERS) {
            if ![me, from].contains(&adviser.id)
                && members.iter().all(|m: &Contact| m.id != adviser.id)
            {
                members.push(adviser);
            }
        }
        self.advisers.clone_from(&members);
        members.push(guide);
        let trust = Trust::Guide { guide: from, start: directions.start };
        self.answer = Some((now, Panel { members, head: directions.head, trust }));
        self.latest = Some(guide);
    }

    /// Whether there has been a guide, and the last few requests did not all go unanswered.
    pub fn is_answering(&self) -> bool {
        self.latest.is_some() && self.unanswered <= FEW_REQUESTS
    }

    /// A fresh panel, or none while it asks for one. `others` may guide if no contact answers. A
    /// peer that is `replaying` stays with its guide.
    pub fn panel(&mut self, net: &mut Net, others: &[Contact], replaying: bool) -> Option<Panel> {
        self.answer.take_if(|(when, _)| net.now.since(*when) >= FRESH && !replaying);
        if net.now >= self.ask_at {
            let own =
                self.latest.filter(|_| replaying && self.answer.is_some() && self.is_answering());
            for guide in own.map_or_else(|| self.candidates(net, others), |own| vec![own]) {
                net.ask(guide, Message::AskDirections);
                self.asked.retain(|asked| asked.id != guide.id);
                self.asked.truncate(ADVISERS);
                self.asked.insert(0, guide);
            }
            self.ask_at = net.now + if own.is_some() { REFRESH } else { ASK_AGAIN };
            self.unanswered = self.unanswered.saturating_add(1);
        }
        self.answer.as_ref().map(|(_, panel)| panel.clone())
    }

    /// Whom to ask next. One at first, so that a quick liar is not always the guide. Then several.
    fn candidates(&self, net: &mut Net, others: &[Contact]) -> Vec<Contact> {
        let silent = self.unanswered > FEW_REQUESTS || self.contacts.is_empty();
        let spare = if silent { [&self.advisers[..], others].concat() } else { Vec::new() };
        let mut all = [&self.contacts[..], &spare].concat();
        if self.unanswered < FEW_REQUESTS {
            all.retain(|contact| !self.failed.contains(contact));
        }
        net.rng.choose_multiple(all, if self.unanswered == 0 { 1 } else { 3 })
    }

    /// A guide was outvoted. Once several contacts and all of them have been, the last one's advisers
    /// take their place: a liar chose those, but this peer has nobody better to trust.
    pub fn disown(&mut self, guide: PeerId) {
        if self.contacts.iter().any(|it| it.id == guide) && !self.outvoted.contains(&guide) {
            self.outvoted.push(guide);
        }
        self.dismiss();
        if self.outvoted.len() >= self.contacts.len().max(LEAST_OUTVOTED) {
            self.contacts.clone_from(&self.advisers);
            (self.outvoted, self.failed) = Default::default();
        }
    }

    /// Nothing came of the last panel, so the next is to be another's.
    pub fn dismiss(&mut self) {
        if self.answer.take().is_some() {
            self.failed.extend(self.latest.filter(|guide| self.contacts.contains(guide)));
            if self.failed.len() >= self.contacts.len() {
                self.failed.clear();
            }
            (self.unanswered, self.asked) = (0, Vec::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::io::output::Output;

    fn contact(number: u8) -> Contact {
        Contact { id: PeerId([number; 32]), addr: ([127, 0, 0, 1], 1).into(), relay: None }
    }

    /// Whom it asks for directions next.
    fn next_asked(guides: &mut Guides, net: &mut Net) -> u8 {
        net.now = net.now + ASK_AGAIN;
        assert!(guides.panel(net, &[], false).is_none());
        let Some(Output::Send { to, .. }) = net.poll_output() else { panic!("it asks") };
        to.0[0]
    }

    /// Whom a peer with so many contacts asks, if each guide names peer 7 and is outvoted.
    fn guides_tried(contacts: u8) -> Vec<u8> {
        let mut net = Net::new(Time(0), Duration::from_millis(100), 0);
        let mut guides = Guides::new((1..=contacts).map(contact).collect());
        let directions =
            Directions { head: Round(9), start: Position(0), advisers: vec![contact(7)] };
        let try_one = |_| {
            let guide = next_asked(&mut guides, &mut net);
            guides.on_directions(net.now, contact(0).id, contact(guide).id, &directions);
            guides.disown(contact(guide).id);
            guide
        };
        (0..5).map(try_one).collect()
    }

    #[test]
    fn advisers_guide_only_once_three_contacts_or_more_have_all_been_outvoted() {
        let first_turn = |contacts| guides_tried(contacts).iter().position(|&guide| guide == 7);
        assert_eq!([1, 2, 3, 4].map(first_turn), [None, None, Some(3), Some(4)]);
    }
}
