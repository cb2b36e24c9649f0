//! Sharing out pieces of history among a panel's members, so that none of them sets the pace.
//!
//! Each server has a few pieces at a time, and gets the next when it delivers. A piece that is late
//! is asked of another too. What a server has shown of itself is kept from one stage to the next.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::net::Net;
use crate::sync::transfer::{Download, Fate};
use crate::sync::trust::Panel;
use crate::types::{Contact, PeerId};
use crate::wire::{Message, Object};

pub(super) const MAX_SERVERS: usize = 16;
/// Beyond this many, it forgets the servers of earlier panels.
const MAX_KNOWN: usize = 256;
/// One less than a server takes orders, since a piece that another delivered may still be there.
const PIECES_PER_SERVER: usize = 3;
/// How many pieces are under way in all while the downlink queues.
const FEW_PIECES: usize = 4;
/// How many servers are asked for one piece at once, at most.
const MAX_COPIES: usize = 3;
/// What a piece is taken to need until one has come, and the slack that a late one is given.
const FIRST_PIECE_TIME: Duration = Duration::from_millis(600);
const SLACK: Duration = Duration::from_millis(50);
/// A piece takes 4 s on half of a 1 Mbit/s uplink. A server that drips is dropped after this long.
const MAX_PIECE_TIME: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Crew {
    /// The best first.
    members: Vec<Contact>,
    conduct: BTreeMap<PeerId, Showing>,
    downloads: Vec<Download>,
    /// How long pieces have lately taken.
    piece_time: Option<Duration>,
    /// How many crews in a row have failed before this one. All servers may be crowded.
    failures: u8,
}

/// What one server has shown.
#[derive(Clone, Copy, Default)]
struct Showing {
    /// It is within reach.
    heard: bool,
    /// Another delivered its last piece first, though asked later.
    slow: bool,
    /// It answers other things, and yet did not deliver.
    failed: bool,
    /// It may have lied.
    suspect: bool,
    /// It lacks what has a [`place`] before this.
    has_from: u64,
}

impl Showing {
    /// How many pieces it is given at a time.
    fn share(self) -> usize {
        match (self.heard, self.slow) {
            _ if self.failed || self.suspect => 0,
            (true, false) => PIECES_PER_SERVER,
            (false, true) => 0,
            _ => 1,
        }
    }
}

/// Orders objects so that a server that lacks one probably lacks those before it.
fn place(object: Object) -> u64 {
    match object {
        Object::Sets(from, _) => from.0 + 1,
        Object::Checkpoint(_, 0) => 0,
        _ => 1,
    }
}

impl Crew {
    /// The crew that follows one that failed. It is more patient, and asks for less at once.
    pub fn successor(&self) -> Self {
        Self { failures: (self.failures + 1).min(3), ..Self::default() }
    }

    /// Takes a panel's members for servers. It greets strangers, so that they are connected by the
    /// time that there is work for them.
    pub fn enlist(&mut self, net: &mut Net, panel: &Panel) {
        let members = &panel.members;
        self.members.clone_from(members);
        if self.conduct.len() > MAX_KNOWN {
            self.conduct.retain(|id, _| members.iter().any(|member| member.id == *id));
        }
        for &member in members {
            let heard = net.find(member.id).is_some_and(|id| net[id].alive)
                || panel.trust.guide() == Some(member.id);
            if !heard && !self.conduct.contains_key(&member.id) {
                net.ask(member, Message::AskChainHash(panel.head));
            }
            self.conduct.entry(member.id).or_default().heard |= heard;
        }
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        self.conduct.entry(from).and_modify(|showing| showing.heard = true);
        for download in &mut self.downloads {
            download.on_message(net, from, message);
        }
    }

    /// A stage has ended well. Those that lacked its newest rounds have them by now.
    pub fn succeed(&mut self) {
        self.failures = 0;
        self.conduct.values_mut().for_each(|showing| showing.has_from = 0);
    }

    /// Asks no more of servers of which one lied. If that leaves none, one gets a chance alone.
    pub fn suspect(&mut self, net: &mut Net, servers: &[PeerId]) {
        for &server in servers {
            self.conduct.entry(server).or_default().suspect = true;
        }
        self.downloads.retain(|download| !servers.contains(&download.server.id));
        if self.members.iter().all(|member| self.showing(member).share() == 0) {
            let suspects = self.members.iter().filter(|member| self.showing(member).suspect);
            if let Some(pardoned) = net.rng.choice(suspects.collect::<Vec<_>>()) {
                self.conduct.entry(pardoned.id).or_default().suspect = false;
            }
        }
    }

    /// Asks only these for a checkpoint's outline.
    pub fn prefer(&mut self, holders: &[Contact]) {
        for (id, showing) in &mut self.conduct {
            showing.has_from = u64::from(holders.iter().all(|holder| holder.id != *id));
        }
    }

    /// Whether most of those within reach said that they lack what was asked.
    pub fn mostly_lacks(&self) -> bool {
        let lacking = self.members.iter().filter(|member| self.showing(member).has_from > 1);
        let heard = self.members.iter().filter(|member| self.showing(member).heard);
        2 * lacking.count() > heard.count()
    }

    /// What is under way.
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        self.downloads.iter().map(|download| download.object)
    }

    pub fn cancel(&mut self, is_needless: impl Fn(Object) -> bool) {
        self.downloads.retain(|download| !is_needless(download.object));
    }

    fn showing(&self, member: &Contact) -> Showing {
        self.conduct.get(&member.id).copied().unwrap_or_default()
    }

    /// The servers that may have an object, each with its share.
    fn servers(&self, object: Object) -> impl Iterator<Item = (Contact, usize)> {
        let able = move |member: &Contact| {
            let showing = self.showing(member);
            (showing.share() > 0 && showing.has_from <= place(object))
                .then_some((*member, showing.share()))
        };
        self.members.iter().filter_map(able).take(MAX_SERVERS)
    }

    pub fn can_supply(&self, object: Object) -> bool {
        self.servers(object).next().is_some()
    }

    /// Asks the server with the most room for an object. Returns false if none has any.
    pub fn order(&mut self, net: &mut Net, object: Object) -> bool {
        let most = (MAX_SERVERS * PIECES_PER_SERVER) >> self.failures;
        if self.downloads.len() >= if net.uplink.downlink_queues() { FEW_PIECES } else { most } {
            return false;
        }
        let mut best = (0, None);
        for (server, share) in self.servers(object) {
            let its = self.downloads.iter().filter(|download| download.server.id == server.id);
            let room = share.saturating_sub(its.clone().count());
            if room > best.0 && its.clone().all(|it| it.object != object && !it.is_mute(net.now)) {
                best = (room, Some(server));
            }
        }
        let Some(server) = best.1 else { return false };
        self.downloads.push(Download::start(net, server, object).after_failures(self.failures));
        true
    }

    /// Asks one more server for each piece that is late. Call this after all other orders.
    pub fn hedge(&mut self, net: &mut Net) {
        let patience = self.piece_time.unwrap_or(FIRST_PIECE_TIME) * 3 / 2 + SLACK;
        let mut objects: Vec<Object> = self.objects().collect();
        objects.sort_by_key(|&object| place(object));
        for object in objects {
            let copies = self.downloads.iter().filter(|download| download.object == object);
            let is_late =
                |copy: &Download| net.now.since(copy.started) > patience || copy.is_mute(net.now);
            if copies.clone().count() < MAX_COPIES && copies.clone().all(is_late) {
                self.order(net, object);
            }
        }
    }

    /// The next piece that has come, and who sent it.
    pub fn collect(&mut self, net: &mut Net) -> Option<(PeerId, Object, Bytes)> {
        let longest = MAX_PIECE_TIME * (1 << self.failures);
        for index in (0..self.downloads.len()).rev() {
            let fate = self.downloads[index].poll(net);
            let took = net.now.since(self.downloads[index].started);
            if fate == Fate::Pending && took < longest {
                continue;
            }
            let Download { server, object, started, .. } = self.downloads.remove(index);
            let showing = self.conduct.entry(server.id).or_default();
            let Fate::Done(bytes) = fate else {
                match fate {
                    Fate::Missing => showing.has_from = showing.has_from.max(place(object) + 1),
                    _ => (showing.failed, showing.slow) = (showing.heard, true),
                }
                continue;
            };
            showing.slow = false;
            self.piece_time = Some((self.piece_time.unwrap_or(took) * 3 + took) / 4);
            for rival in self.downloads.extract_if(.., |download| download.object == object) {
                self.conduct.entry(rival.server.id).or_default().slow |= rival.started < started;
            }
            return Some((server.id, object, bytes));
        }
        None
    }
}
