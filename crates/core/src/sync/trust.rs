//! Which checkpoint to believe, for a peer that cannot follow the proofs up to it.
//!
//! Nothing proves a checkpoint to such a peer, so it needs a root of trust:
//!
//! 1. a checkpoint's hash that it was given; or else,
//! 2. if it has been a member, more members of its last roster than can be liars; or else,
//! 3. if it has never been one, or is told to, most of the contacts that answer it.

use crate::chain::ledger::Ledger;
use crate::gossip::neighbours;
use crate::net::Net;
use crate::net::poll::Poll;
use crate::params;
use crate::sync::bootstrap::Bootstrap;
use crate::types::{CheckpointId, Hash, ParseError, PeerId, Round};
use crate::wire::Message;

/// How many contacts are asked, at most.
const MAX_CONTACTS: usize = 16;

/// Whom a peer believes about a checkpoint when it cannot follow the proofs up to one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Trust {
    /// A newcomer believes most of its contacts. One that has been a member believes only more
    /// members of its last roster than can be liars, and waits if too few of those are left.
    #[default]
    Members,
    /// It believes most of its contacts, even if it has been a member.
    Contacts,
    /// It starts from this checkpoint, unless its own history goes further.
    Checkpoint(CheckpointId),
}

impl std::str::FromStr for Trust {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text {
            "members" => Ok(Self::Members),
            "contacts" => Ok(Self::Contacts),
            _ => text.parse().map(Self::Checkpoint).map_err(|_| {
                ParseError("`members`, `contacts`, or a checkpoint from a live peer's status")
            }),
        }
    }
}

/// Asks those whom a peer trusts whether a checkpoint is in their history.
pub(super) struct Vouching {
    checkpoint: CheckpointId,
    poll: Poll<bool>,
    /// Each contact, with the peers that it named.
    contacts: Vec<(PeerId, Vec<PeerId>)>,
    /// Members that this peer drew itself, and how many of them must agree.
    members: Vec<PeerId>,
    witnesses: usize,
}

impl Vouching {
    /// Asks the members of a `former` roster, and the contacts of a `bootstrap`.
    pub fn new(
        net: &mut Net,
        me: PeerId,
        checkpoint: CheckpointId,
        former: Option<&Ledger>,
        bootstrap: Option<&Bootstrap>,
    ) -> Self {
        let seed = net.rng.u64(..);
        let mut asked =
            Vec::from_iter(former.into_iter().flat_map(|it| neighbours::sample(it, me, seed)));
        let (members, mut contacts) = (asked.iter().map(|member| member.id).collect(), Vec::new());
        if let Some(Bootstrap { contacts: all, answers, .. }) = bootstrap {
            let named =
                |id| answers.iter().find(|(peer, _)| peer.id == id).map(|(_, it)| &it.peers);
            let mut all = all.clone();
            all.sort_by_key(|contact| (named(contact.id).is_none(), contact.id));
            all.dedup_by_key(|contact| contact.id);
            for &contact in all.iter().take(MAX_CONTACTS) {
                let named = named(contact.id).cloned().unwrap_or_default();
                contacts.push((contact.id, named.iter().map(|peer| peer.id).collect()));
                asked.extend([contact].into_iter().chain(named));
            }
        }
        let liars_percent = |ledger: &Ledger| ledger.succession.settings().liars_percent;
        let witnesses = former.map_or(1, |it| params::witnesses(it.members(), liars_percent(it)));
        let poll = Poll::new(Message::AskCheckpoint(checkpoint.round), asked.into_iter());
        Self { checkpoint, poll, contacts, members, witnesses }
    }

    pub fn on_answer(&mut self, from: PeerId, round: Round, hash: Option<Hash>) {
        if round == self.checkpoint.round {
            self.poll.on_answer(from, hash == Some(self.checkpoint.hash));
        }
    }

    /// Whether to believe the checkpoint, once that is known.
    pub fn verdict(&mut self, net: &mut Net) -> Option<bool> {
        let is_over = self.poll.advance(net);
        // How many of some peers give an answer, and how many give the other or may yet do so.
        let count = |peers: &[PeerId], answer: bool| {
            let answers = self.poll.answers().filter(|(peer, _)| peers.contains(&peer.id));
            let (same, other): (Vec<_>, Vec<_>) = answers.partition(|&(_, &its)| its == answer);
            (same.len(), if is_over { other.len() } else { peers.len() - same.len() })
        };
        let (agree, others) = count(&self.members, true);
        // A contact has no say if most of the peers that it named contradict it.
        let says = |(contact, named): &(PeerId, Vec<PeerId>), answer| {
            let (same, other) = count(named, answer);
            count(&[*contact], answer).0 == 1 && same >= other
        };
        let [yes, no] =
            [true, false].map(|it| self.contacts.iter().filter(|c| says(c, it)).count());
        let against = if is_over { no } else { self.contacts.len() - yes };
        let is_believed = (agree >= self.witnesses && agree > others) || yes > against;
        (is_believed || is_over).then_some(is_believed)
    }
}
