//! Asking peers which snapshots they hold, and deciding which to believe.

use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::types::stats::quantile;
use crate::types::{
    Contact, MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, Offer, Offers, PeerId, Position, Time,
};
use crate::vote::{JURY, witnessed};
use crate::wire::Message;

/// Long enough for a handshake and an answer from the other side of the world.
const ASK_AGAIN: Duration = Duration::from_millis(700);
/// Far more draws than it takes to find `JURY` different voters, or all of fewer.
const MAX_DRAWS: usize = 1024;

pub(crate) struct Survey {
    asked: Vec<(Contact, Option<Offers>)>,
    ask_at: Time,
    asks_left: u8,
}

impl Survey {
    /// Asks each of these peers up to `asks` times.
    pub fn new(peers: &[Contact], asks: u8) -> Self {
        Self {
            asked: peers.iter().map(|&peer| (peer, None)).collect(),
            ask_at: Time(0),
            asks_left: asks,
        }
    }

    /// Asks voters that this peer draws itself, so that no guide or link chooses who vouches.
    pub(super) fn of_roster(net: &mut Net, ledger: &Ledger, me: PeerId) -> Self {
        let drawn = ledger.roster.draw(net.rng.u64(..), ledger.head + 1).take(MAX_DRAWS);
        let mut sample = Vec::new();
        for member in drawn.filter_map(|slot| ledger.roster.member(slot)) {
            if sample.len() < JURY && member.contact.id != me && !sample.contains(&member.contact) {
                sample.push(member.contact);
            }
        }
        Self::new(&sample, 3)
    }

    pub fn on_message(&mut self, from: PeerId, message: &Message) {
        let asked = self.asked.iter_mut().find(|(peer, _)| peer.id == from);
        if let (Message::Snapshots(offers), Some((_, answer))) = (message, asked)
            && offers.held.len() <= MAX_SNAPSHOTS
        {
            answer.get_or_insert_with(|| offers.clone());
        }
    }

    /// Asks the silent again when that is due. Returns whether the survey is over.
    pub fn poll(&mut self, net: &mut Net) -> bool {
        let due = net.now >= self.ask_at;
        if self.answers().count() == self.asked.len() || (due && self.asks_left == 0) {
            return true;
        }
        if due {
            (self.ask_at, self.asks_left) = (net.now + ASK_AGAIN, self.asks_left - 1);
            for &(peer, _) in self.asked.iter().filter(|(_, answer)| answer.is_none()) {
                net.ask(peer, Message::AskSnapshots);
            }
        }
        false
    }

    fn answers(&self) -> impl Iterator<Item = (Contact, &Offers)> {
        self.asked.iter().filter_map(|(peer, answer)| Some((*peer, answer.as_ref()?)))
    }

    fn offers(&self) -> impl Iterator<Item = Offer> {
        self.answers().flat_map(|(_, offers)| offers.held.iter().copied())
    }

    fn holders(&self, test: impl Fn(&Offer) -> bool) -> impl Iterator<Item = Contact> {
        let holds = move |(_, offers): &(Contact, &Offers)| offers.held.iter().any(&test);
        self.answers().filter(holds).map(|(peer, _)| peer)
    }

    /// Whether at least half have answered, so that finding nothing means something.
    pub fn is_telling(&self) -> bool {
        2 * self.answers().count() >= self.asked.len()
    }

    /// The median of the holders' newest positions, and those who go back that far. It is not vouched
    /// for: it only says where to start replaying.
    pub fn hint(&self) -> Option<(Position, Vec<Contact>)> {
        let newest = self
            .answers()
            .filter_map(|(_, offers)| offers.held.iter().map(|offer| offer.position).max());
        let position = quantile(newest, 0.49)?;
        Some((position, self.holders(|offer| offer.position <= position).collect()))
    }

    /// The offers at or after `at_least` that are to be believed in a world of this many voters, with
    /// those who made them. Until the survey is `over`, the silent count as dissenters.
    pub(super) fn agreed(
        &self,
        at_least: Position,
        voters: usize,
        over: bool,
    ) -> impl Iterator<Item = (Offer, Vec<Contact>)> {
        let silent = if over { 0 } else { self.asked.len() - self.answers().count() };
        let fits = move |offer: &Offer| {
            offer.position >= at_least && offer.bytes as usize <= MAX_SNAPSHOT_BYTES
        };
        self.offers().filter(fits).filter_map(move |offer| {
            let holders: Vec<_> = self.holders(|other| *other == offer).collect();
            let dissent =
                self.holders(|other| other.position == offer.position && *other != offer).count();
            let believed = witnessed(holders.len(), dissent + silent, self.asked.len(), voters);
            (believed && holders.len() >= self.several()).then_some((offer, holders))
        })
    }

    /// In a world too small to bear a liar, one game's bug must still not spread. So it takes three,
    /// or two if no more peers have snapshots at all, or one if no other could have.
    fn several(&self) -> usize {
        let count =
            |test: fn(&Offers) -> bool| self.answers().filter(|(_, offers)| test(offers)).count();
        let able = self.asked.len() - count(|offers| offers.seeking);
        let stocked = able - count(|offers| !offers.seeking && offers.held.is_empty());
        stocked.clamp(2, 3).min(able)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter a peer: `a` and `b` hold rival snapshots at position 10, `n` holds only one at 20,
    /// `-` holds none, `s` is seeking and `.` is silent. Gives the letter that is believed.
    fn believed(peers: &str, voters: usize, over: bool) -> Option<char> {
        let contact = |index| Contact {
            id: PeerId([index as u8; 32]),
            addr: ([127, 0, 0, 1], 1).into(),
            relay: None,
        };
        let mut survey = Survey::new(&(0..peers.len()).map(contact).collect::<Vec<_>>(), 1);
        for (index, letter) in peers.bytes().enumerate().filter(|&(_, letter)| letter != b'.') {
            let offer = Offer {
                position: Position(if letter == b'n' { 20 } else { 10 }),
                bytes: 1,
                hash: [letter; 32],
            };
            // Neither repeating an offer nor repeating an answer adds a voice.
            let held = if b"-s".contains(&letter) { Vec::new() } else { vec![offer; 2] };
            let answer = Message::Snapshots(Offers { held, seeking: letter == b's' });
            [index, index, 255]
                .into_iter()
                .for_each(|from| survey.on_message(contact(from).id, &answer));
        }
        survey
            .agreed(Position(10), voters, over)
            .map(|(offer, _)| offer)
            .max()
            .map(|offer| offer.hash[0].into())
    }

    #[test]
    fn a_small_world_takes_several_voices_unless_there_cannot_be_any() {
        for peers in ["a", "ass", "aa", "aa--", "aaab", "aaan", "aaa.."] {
            assert_eq!(believed(peers, peers.len() + 1, true), Some('a'), "{peers}");
        }
        for peers in ["", "-", "a-", "a.", "ab", "aab", "aa.", "aaabbb"] {
            assert_eq!(believed(peers, peers.len() + 1, true), None, "{peers}");
        }
    }

    #[test]
    fn those_who_answer_first_do_not_decide() {
        assert_eq!(believed("bbb....", 8, false), None);
        assert_eq!(believed("bbbaaaa", 8, false), Some('a'));
        assert_eq!(believed("aaaa...", 8, false), Some('a'));
    }

    #[test]
    fn a_tenth_of_the_voters_cannot_vouch_even_if_nobody_contradicts_them() {
        let sample = |liars: usize, rest: &str| "n".repeat(liars) + &rest.repeat(JURY - liars);
        assert_eq!(believed(&sample(10, "-"), 100, true), None);
        assert_eq!(believed(&sample(10, "a"), 100, true), Some('a'));
        assert_eq!(believed(&sample(19, "."), 10_000, true), None);
    }
}
