//! An outbox's bytes: a line that names the format, and entries that each make one change.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Commitment, Outbox, Past, Waiting};
use crate::Outcome;
use crate::envelope::{Body, pack};
use crate::error::MAX_WAITING;
use crate::turns::LAP;

const PREFIXES: [&[u8]; 3] =
    [b"murmuration outbox 3\n", b"murmuration outbox 2\n", b"murmuration outbox 1\n"];
/// A move that the first format has with no number gets one between this and twice this past the file's last. That
/// format's numbers rose by as much in a second, so any number that it later gave the move is higher.
const NAMELESS_DISTANCE: u64 = 1 << 19;

/// The first format has only the first two kinds, and the later ones only the others. The third has those from `Early` on.
#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// A move and its number, which is zero if it has none.
    Move(u64, Body),
    SettledThrough(u64),
    /// The number has a fixed width, so that a later lap needs no more room.
    Made {
        number: [u8; 8],
        is_nameless: bool,
        body: Body,
    },
    Settled(u64, #[serde(with = "StoredOutcome")] Outcome),
    Heard(u64),
    Highest([u8; 8]),
    World(String),
    Commitment([u8; 32], Commitment),
    /// Moves with consecutive numbers, from this one on.
    Run([u8; 8], Vec<Body>),
    /// The same for moves that have never been sent.
    Early([u8; 8], Vec<Body>),
    /// The early moves so far may now have been sent. The number only tells one page's record from another's.
    Release(u64),
    Home(u64),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Outcome")]
pub(super) enum StoredOutcome {
    Taken,
    Illegal(String),
    Forgotten,
}

/// Appends a value and its checksum.
pub(super) fn write_checked(value: &impl Serialize, out: &mut Vec<u8>) {
    let bytes = pack(value);
    out.extend_from_slice(&bytes);
    out.extend(crc32fast::hash(&bytes).to_le_bytes());
}

/// Takes such a value from the front, unless that is torn or damaged.
pub(super) fn read_checked<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = crc32fast::hash(&bytes[..bytes.len() - rest.len()]);
    *bytes = rest.strip_prefix(&checksum.to_le_bytes())?;
    Some(value)
}

impl Entry {
    pub fn write(&self, out: &mut Vec<u8>) {
        write_checked(self, out);
    }

    /// An outbox of this one entry.
    pub fn alone(&self) -> Vec<u8> {
        let mut bytes = PREFIXES[0].to_vec();
        self.write(&mut bytes);
        bytes
    }

    pub fn made(it: &Waiting) -> Self {
        let (number, is_nameless) = (it.number.to_le_bytes(), it.past == Past::Nameless);
        match it.past {
            Past::Early => Self::Early(number, vec![it.body.clone()]),
            _ => Self::Made { number, is_nameless, body: it.body.clone() },
        }
    }
}

/// Any other first line that is not known is damage. The entries do not depend on it.
fn is_of_a_later_format(bytes: &[u8]) -> bool {
    matches!(bytes.strip_prefix(b"murmuration outbox "), Some([b'4'..=b'9', b'\n', ..]))
}

impl Outbox {
    /// The outbox in some bytes or else a new one, and whether all could be read. Damage costs only the entries
    /// that it hits. The `seed` must be random, since the identities of new moves follow from it.
    pub fn read(bytes: Option<&[u8]>, seed: u64) -> Result<(Self, bool), &'static str> {
        let bytes = bytes.unwrap_or(PREFIXES[0]);
        if is_of_a_later_format(bytes) {
            return Err(
                "a later version wrote this outbox. Run that version, or remove the outbox, which gives up its unsent moves",
            );
        }
        let entries = PREFIXES.iter().find_map(|it| bytes.strip_prefix(*it));
        let (mut rest, mut is_whole) = (entries.unwrap_or(bytes), entries.is_some());
        let mut outbox = Self { next_identity: seed, ..Self::default() };
        while !rest.is_empty() {
            match read_checked(&mut rest) {
                Some(entry) => outbox.apply(entry),
                None => (rest, is_whole) = (&rest[1..], false),
            }
        }
        if !is_whole {
            // The entry that cannot be read may be a release.
            outbox.release_early();
        }
        outbox.name_the_nameless();
        outbox.has_changed = false;
        Ok((outbox, is_whole))
    }

    /// The numbers follow from the bytes alone, so every copy of those gives the same.
    fn name_the_nameless(&mut self) {
        let Some(first) = self.moves.iter().find(|it| it.number == 0) else { return };
        let spread = u64::from(crc32fast::hash(&first.body.json())) % NAMELESS_DISTANCE;
        let nameless = self.moves.iter_mut().filter(|it| it.number == 0);
        for (it, distance) in nameless.zip(NAMELESS_DISTANCE + spread..) {
            (it.number, it.past) = (self.highest.saturating_add(distance), Past::Nameless);
        }
    }

    pub(super) fn apply(&mut self, entry: Entry) {
        self.has_changed = true;
        match entry {
            // A session shows the account that its certificate names now.
            Entry::Move(number, Body::Account(..)) => self.highest = self.highest.max(number),
            Entry::Move(number, body) => self.hold(number, Past::Sent, body),
            Entry::SettledThrough(last) => {
                self.highest = self.highest.max(last);
                while self.moves.pop_front_if(|it| (1..=last).contains(&it.number)).is_some() {}
            }
            Entry::Made { number, is_nameless, body } => {
                let past = if is_nameless { Past::Nameless } else { Past::Sent };
                self.hold(u64::from_le_bytes(number), past, body)
            }
            Entry::Run(first, bodies) => self.hold_run(first, Past::Sent, bodies),
            Entry::Early(first, bodies) => self.hold_run(first, Past::Early, bodies),
            Entry::Release(_) => self.release_early(),
            Entry::Home(home) => self.home = home,
            Entry::Settled(number, outcome) => {
                self.highest = self.highest.max(number);
                let index = self.moves.iter().position(|it| it.number % LAP == number % LAP);
                if let Some(it) = index.and_then(|it| self.moves.remove(it)) {
                    self.unheard.insert(it.id, (Waiting { number, ..it }, outcome));
                }
                // A game that never reads its news must still be able to play.
                if self.unheard.len() > MAX_WAITING
                    && let Some(oldest) = self.unheard.first_entry()
                    && oldest.key().0 <= self.reported
                {
                    oldest.remove();
                }
            }
            Entry::Heard(number) => {
                let heard = self.unheard.values().find(|it| it.0.number == number);
                if let Some(id) = heard.map(|it| it.0.id) {
                    self.unheard.remove(&id);
                }
                self.gone.truncate(MAX_WAITING - 1);
                self.gone.push_front(number % LAP);
            }
            Entry::Highest(number) => self.highest = self.highest.max(u64::from_le_bytes(number)),
            Entry::World(name) => (self.world, self.has_other_writer) = (name, true),
            Entry::Commitment(id, it) => drop(self.commitments.insert(id, it)),
        }
    }

    fn hold_run(&mut self, first: [u8; 8], past: Past, bodies: Vec<Body>) {
        let numbers = u64::from_le_bytes(first)..=u64::MAX;
        numbers.zip(bodies).for_each(|(number, body)| self.hold(number, past, body));
    }

    pub(super) fn release_early(&mut self) {
        self.moves.iter_mut().filter(|it| it.past == Past::Early).for_each(Waiting::mark_sent);
        self.has_other_writer = true;
    }

    /// A file has one entry for each move, so that damage costs little. A page is short of room instead.
    fn waiting_entries(&self) -> Vec<Entry> {
        let is_joined = |a: &&Waiting, b: &&Waiting| {
            self.shelf.is_none()
                && a.number.checked_add(1) == Some(b.number)
                && ![a.past, b.past].contains(&Past::Nameless)
                && (a.past == Past::Early) == (b.past == Past::Early)
        };
        let entry = |run: &[&Waiting]| match run {
            [only] => Entry::made(only),
            _ => {
                let kind = if run[0].past == Past::Early { Entry::Early } else { Entry::Run };
                kind(run[0].number.to_le_bytes(), run.iter().map(|it| it.body.clone()).collect())
            }
        };
        let stored = self.moves.iter().filter(|it| !self.unstored.contains(&it.id));
        Vec::from_iter(stored).chunk_by(is_joined).map(entry).collect()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let start = [Entry::World(self.world.clone()), Entry::Highest(self.highest.to_le_bytes())];
        let unheard = self.unheard.values().flat_map(|(it, outcome)| {
            [Entry::made(it), Entry::Settled(it.number, outcome.clone())]
        });
        let commitments =
            self.commitments.iter().map(|(id, it)| Entry::Commitment(*id, it.clone()));
        let home = (self.home != 0).then_some(Entry::Home(self.home));
        let entries = start.into_iter().chain(home).chain(commitments).chain(unheard);
        let mut bytes = PREFIXES[0].to_vec();
        entries.chain(self.waiting_entries()).for_each(|it| it.write(&mut bytes));
        bytes
    }
}
