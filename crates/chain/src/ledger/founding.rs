//! A new world's first ledger.

use std::sync::Arc;

use super::{Account, Ledger, Limits};
#[cfg(feature = "lab")]
use crate::change::Line;
use crate::change::Slot;
use crate::clients::Clients;
use crate::council::Term;
use crate::draw::Succession;
use crate::gate::Gate;
use crate::keys::RecentKeys;
use crate::numbering::Numbering;
use crate::roster::Roster;
use crate::shares::Shares;
use crate::small_councils::SmallCouncils;
use crate::snapshots::Snapshots;
use crate::sum::Anchor;
use crate::topics::TopicChain;
use crate::types::codec::prefix;
use crate::types::{Certificate, Contact, Hash, LedgerVersion, Position, Round, VoteKey, World};
use crate::version::Versions;

impl Ledger {
    pub fn founded(world: &World, founders: &[(Contact, VoteKey)], seed: &Hash) -> Self {
        Self::founded_in(LedgerVersion::NEWEST, world, founders, seed)
    }

    /// A world as the release whose newest version this was founded it.
    pub fn founded_in(
        version: LedgerVersion,
        world: &World,
        founders: &[(Contact, VoteKey)],
        seed: &Hash,
    ) -> Self {
        let (roster, mut succession) =
            (Roster::founded(founders, seed), Succession::new(world, founders.len()));
        succession.version = version;
        let anchor = Anchor { chain: prefix(seed), recovered: None };
        let term = Term::new(anchor, succession.draw(&roster, *seed), version);
        let mut small_councils = SmallCouncils::default();
        small_councils.on_council((Round(0), seed), (&term.council, true), &roster);
        let mut ledger = Self {
            versions: Versions::new(version),
            world: world.id(),
            nonce: prefix(seed),
            limits: Limits::of(world),
            numbering: if world.presence {
                Numbering::EventsAndPresence
            } else {
                Numbering::Events
            },
            voters: Arc::new(world.voters.clone()),
            namings: Default::default(),
            time: 1,
            hurry_to: Round(0),
            tempo: Default::default(),
            wishes: Default::default(),
            heard: Round(0),
            head: Round(0),
            position: Position(0),
            bytes: 0,
            checkpoint: Default::default(),
            roster: Arc::new(roster),
            gate: Gate::new(world),
            shares: Shares::default(),
            keys: RecentKeys::new(world),
            clients: Clients::default(),
            receipt_checksums: Default::default(),
            topics: TopicChain::default(),
            snapshots: Snapshots::default(),
            recoveries: Arc::default(),
            small_councils: Arc::new(small_councils),
            trusteeship: Arc::default(),
            last_event: None,
            accounts: vec![Account::default(); founders.len()],
            chain: *seed,
            terms: [term.clone(), term],
            succession,
            council_since: Round(0),
            checkpoints: Arc::default(),
            amendment: None,
            base: Hash::default(),
        };
        ledger.seat_first_trustees();
        ledger.base = ledger.fingerprint();
        ledger
    }

    /// A new world whose one founder has this certificate, which gives the world its first date.
    pub fn certified(mut self, founder: Option<&Certificate>) -> Self {
        if let Some(certificate) = founder {
            Arc::make_mut(&mut self.roster).certify(&mut self.gate, Slot(0), certificate);
            self.base = self.fingerprint();
        }
        self
    }

    /// A new world whose founders have already declared these lines, as in one that has long run.
    #[cfg(feature = "lab")]
    pub fn with_lines(mut self, lines: impl Iterator<Item = Line>) -> Self {
        let roster = Arc::make_mut(&mut self.roster);
        (0..).zip(lines).for_each(|(slot, line)| roster.set_line(Slot(slot), line));
        let council = self.succession.draw(roster, self.chain);
        self.terms.iter_mut().for_each(|term| term.council = council.clone());
        self.index_versions();
        self.base = self.fingerprint();
        self
    }
}
