//! The list of members for people: what the ledger says of each, and what each says of itself.
//!
//! A member is asked only when somebody looks at the page that has it. So the list costs a world nothing
//! until then, and no more in a large world than in a small one.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::chain::change::Line;
use crate::chain::ledger::Ledger;
use crate::chain::roster::Member;
use crate::net::Net;
use crate::types::{Contact, PeerId, Position, Time};
use crate::wire::{GameProfile, Message, Profile};

/// The most members in a page.
pub const MAX_LISTED: usize = 50;
/// An answer or a silence stands this long, however many look.
const LIFE: Duration = Duration::from_secs(3);
/// At most so many are asked within that time. Most need a dial, and a transport has room for only so many.
const MOST_ASKED: usize = 2 * MAX_LISTED;
/// Long enough for a handshake and an answer from the other side of the world.
const ASK_AGAIN: Duration = Duration::from_millis(700);
/// A member that has not answered in this time is silent.
const PATIENCE: Duration = Duration::from_secs(2);

/// Which members to list. They come in the order of their keys.
#[derive(Clone, Copy, Debug)]
pub struct Page {
    /// The least key.
    pub from: PeerId,
    /// It counts as [`MAX_LISTED`] if it is more.
    pub limit: usize,
    /// Only those that vote or are named.
    pub only_voters: bool,
}

impl Default for Page {
    fn default() -> Self {
        Self { from: PeerId([0; 32]), limit: MAX_LISTED, only_voters: false }
    }
}

/// The most that a member does for the world in the next round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// It has a seat, and adds up others' votes.
    Hub,
    /// It is at the top of a tree of events. It may have a seat too.
    Feeder,
    /// It sits on the council.
    Seat,
    /// It may be drawn for a council.
    Voter,
    /// It never votes.
    Follower,
}

/// A member's place on the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It is let in, and cannot publish yet.
    Joining,
    /// It publishes.
    Member,
    /// Its neighbours have accused it of silence.
    Suspected,
    /// It has left or been dismissed, and is in its last rounds.
    Leaving,
    /// The same, for its silence.
    Evicted,
}

/// What a member has said of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It may yet answer. List it again in a moment.
    Awaited,
    /// It has not answered in time.
    Silent,
    /// Its own word.
    Given {
        /// All of it.
        profile: Profile,
        /// By how much of the world's time it was behind where the asker stood when it asked.
        lag: Duration,
        /// The same in positions.
        positions_behind: u64,
    },
}

/// One member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its key and address on the roster.
    pub contact: Contact,
    /// From the ledger.
    pub duty: Duty,
    /// From the ledger.
    pub standing: Standing,
    /// Whether the owner has named it as a voter.
    pub is_named: bool,
    /// The class that it has declared. A small world has no use for one.
    pub line: Option<Line>,
    /// Its own word, which nobody checks.
    pub answer: Answer,
}

struct Question {
    asked: Time,
    repeated: Time,
    /// This peer's own time and position when it asked.
    own: (u64, Position),
    answer: Option<Profile>,
}

#[derive(Default)]
pub(crate) struct Listing {
    questions: BTreeMap<PeerId, Question>,
    /// What the driver has said of this peer's game.
    pub game: Option<GameProfile>,
}

impl Listing {
    pub fn on_profile(&mut self, from: PeerId, profile: Profile) {
        self.questions
            .get_mut(&from)
            .into_iter()
            .for_each(|it| _ = it.answer.get_or_insert(profile));
    }

    /// Lists a page, and asks those in it whose answer is due. Also returns the first key of the next page.
    pub fn list(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        (me, own): (PeerId, Profile),
        page: Page,
    ) -> (Vec<Listed>, Option<PeerId>) {
        self.questions.retain(|_, it| net.now.since(it.asked) < LIFE);
        let is_named = |it: &Member| ledger.named_voters().contains(&it.contact.id);
        let members = ledger.roster.members_from(page.from);
        let mut members =
            members.filter(|it| !page.only_voters || it.vote_key.is_some() || is_named(it));
        let listed = members.by_ref().take(page.limit.min(MAX_LISTED)).map(|member| Listed {
            contact: member.contact,
            duty: duty(ledger, member),
            standing: standing(ledger, member),
            is_named: is_named(member),
            line: Some(member.line).filter(|_| ledger.members() > crate::params::FULL_MESH),
            answer: match member.contact.id == me {
                true => Answer::Given { profile: own, lag: Duration::ZERO, positions_behind: 0 },
                false => self.ask(net, ledger, member.contact),
            },
        });
        (listed.collect(), members.next().map(|it| it.contact.id))
    }

    fn ask(&mut self, net: &mut Net, ledger: &Ledger, member: Contact) -> Answer {
        let (now, own) = (net.now, (ledger.time, ledger.position));
        if self.questions.len() < MOST_ASKED && !self.questions.contains_key(&member.id) {
            self.questions
                .insert(member.id, Question { asked: now, repeated: now, own, answer: None });
            net.ask(member, Message::AskProfile);
        }
        match self.questions.get_mut(&member.id) {
            Some(&mut Question { answer: Some(profile), own: (time, position), .. }) => {
                let periods = time.saturating_sub(profile.time).try_into().unwrap_or(u32::MAX);
                let positions_behind = position.0.saturating_sub(profile.position.0);
                Answer::Given { profile, lag: net.round.saturating_mul(periods), positions_behind }
            }
            Some(it) if now.since(it.asked) >= PATIENCE => Answer::Silent,
            Some(it) if now.since(it.repeated) >= ASK_AGAIN => {
                it.repeated = now;
                net.ask(member, Message::AskProfile);
                Answer::Awaited
            }
            _ => Answer::Awaited,
        }
    }
}

fn duty(ledger: &Ledger, member: &Member) -> Duty {
    let (council, id) = (&ledger.term(ledger.head + 1).council, member.contact.id);
    match council.seat_of(id) {
        Some(_) if council.is_large() && council.is_hub(id) => Duty::Hub,
        _ if council.is_feeder(id) => Duty::Feeder,
        Some(_) => Duty::Seat,
        None if member.vote_key.is_some() => Duty::Voter,
        None => Duty::Follower,
    }
}

fn standing(ledger: &Ledger, member: &Member) -> Standing {
    match member.until {
        Some(_) if member.is_evicted => Standing::Evicted,
        Some(_) => Standing::Leaving,
        None if member.suspected.is_some() => Standing::Suspected,
        None if member.is_active(ledger.head + 1) => Standing::Member,
        None => Standing::Joining,
    }
}
