//! The leaderless vote that seals a round: Ben-Or's algorithm, run on a sample.
//!
//! A peer listens to a *jury* of voters. One attempt has three steps, and each waits for a quorum:
//!
//! 1. Say which set of parcels you *hold*.
//! 2. If a quorum holds one set, say that you are *ready* for it. Otherwise you are unsure.
//! 3. If a quorum is ready for one set, *commit* to it. Otherwise you are unsure.
//!
//! A quorum of commits seals the set. Failing that the peer tries again, and must then hold any
//! set that a few jurors committed to or were ready for, since someone may have sealed it. From
//! the second attempt on, it must also keep a set that nearly all of them hold.
//!
//! The usual round skips step 3. A peer that sees a *large* quorum hold one set says that it is
//! *sure*, and a large quorum of sure jurors seals.
//!
//! In a small world the jury is everyone, quorums intersect, and the vote is exact.
//! `docs/guarantees.md` argues the sampled case. This file is pure logic: it knows nothing of
//! time, links or parcels. Its caller must:
//!
//! - make a [`Voter`] durable before anyone hears of it;
//! - never redraw a seat within a round, or both sides of a cut will in time draw a lucky jury;
//! - wait longer on a divided step with each attempt, or liars who speak first can stall the vote.

use serde::{Deserialize, Serialize};

/// Up to this many voters, everyone is on everyone's jury, their own included.
pub const EXACT_VOTERS: usize = 48;
/// The size of a sampled jury.
pub const JURY: usize = 32;
/// The size of a jury that was widened because too many of its jurors are silent.
pub const WIDE_JURY: usize = 64;
/// A set prevails if more than this share of the jurors heard hold it. Honest jurors make up more
/// of any quorum, and the coin never draws a higher bar, so it cannot prolong a stalemate.
const PREVAILING_PERCENT: usize = 70;

/// Names a set of parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

/// What a voter says in steps 2 and 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stance {
    /// A quorum agreed on this set in the step before.
    For(Digest),
    /// It did not.
    Unsure,
}

/// What one voter has said in one attempt. Each field is set once and never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// Step 1.
    pub hold: Option<Digest>,
    /// Step 2.
    pub ready: Option<Stance>,
    /// A large quorum held the set in `ready`. Forgetting this is harmless.
    pub sure: bool,
    /// Step 3.
    pub commit: Option<Stance>,
}

impl Ballot {
    /// A voter that has sealed a set stands for it in every step of every attempt.
    pub fn sealed(set: Digest) -> Self {
        let stance = Some(Stance::For(set));
        Self { hold: Some(set), ready: stance, sure: true, commit: stance }
    }
}

/// What is known of one juror in the listener's current attempt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seat {
    /// What it has said so far.
    pub ballot: Ballot,
    /// Whether it is worth waiting for. This affects speed, never safety.
    pub expected: bool,
}

/// The thresholds for the first `seats` jurors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bench {
    /// How many jurors count.
    pub seats: usize,
    /// How many must be heard to finish a step, and must agree to pass it.
    pub quorum: usize,
    /// The large quorum of the two-step seal.
    pub large_quorum: usize,
    /// How many must back a set to bind the next attempt to it.
    pub lean: usize,
    /// How many it takes if the voter has backed another itself. Only a sample needs more.
    pub overrule: Option<usize>,
}

impl Bench {
    /// Thresholds for a jury of all `voters`.
    pub fn exact(voters: usize) -> Self {
        Self::bearing(voters, liars_borne(voters))
    }

    /// Thresholds for a jury of all `voters`, with which two quorums share more than twice `liars`.
    pub fn bearing(voters: usize, liars: usize) -> Self {
        let quorum = voters / 2 + liars + 1;
        Self { seats: voters, quorum, large_quorum: quorum, lean: liars + 1, overrule: None }
    }

    /// Thresholds for a sample: 20, 24, 6 and 12 of 32. `murmuration-lab vote` measures the choice.
    pub fn sampled(seats: usize) -> Self {
        Self {
            seats,
            quorum: (seats * 5).div_ceil(8),
            large_quorum: (seats * 3).div_ceil(4),
            lean: (seats * 3).div_ceil(16),
            overrule: Some((seats * 3).div_ceil(8)),
        }
    }

    /// The benches for a jury of `seats` drawn from `voters`, widest first. A step passes on any.
    pub fn all(voters: usize, seats: usize) -> impl Iterator<Item = Self> + Clone {
        let wide = (voters > EXACT_VOTERS && seats > JURY).then(|| Self::sampled(seats));
        let narrow = if voters > EXACT_VOTERS { Self::sampled(JURY) } else { Self::exact(voters) };
        wide.into_iter().chain([narrow])
    }
}

/// How many lying voters the thresholds are built to bear.
pub fn liars_borne(voters: usize) -> usize {
    voters / 10
}

/// Whether to believe a claim about sealed history that `agree` of `asked` random voters make,
/// while `others` answered differently or do not know yet.
///
/// Honest peers only repeat what was sealed, so it is enough that liars cannot make up the number:
/// either there are not that many, or the chance of drawing them is below 10⁻⁹.
pub fn witnessed(agree: usize, others: usize, asked: usize, voters: usize) -> bool {
    let beyond_chance = 14 + asked.max(JURY) / 5;
    agree >= beyond_chance.min(liars_borne(voters) + 1) && agree > others
}

/// One peer's part in the vote on one round: its ballot in each attempt so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    earlier: Vec<Ballot>,
    current: Ballot,
}

/// What a look at the jury came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Too few jurors have spoken.
    Wait,
    /// A quorum has spoken and is divided, but those yet to speak could settle it.
    Divided,
    /// This set is final.
    Seal(Digest),
    /// The attempt failed. Call [`Voter::retry`] with this set, or with any if there is none.
    Retry(Option<Digest>),
}

impl Voter {
    /// The current attempt, from 0.
    pub fn attempt(&self) -> usize {
        self.earlier.len()
    }

    /// The ballot of the current attempt.
    pub fn current(&self) -> &Ballot {
        &self.current
    }

    /// The ballot of any attempt so far. A juror that is behind needs the old ones.
    pub fn ballot(&self, attempt: usize) -> Option<&Ballot> {
        self.earlier.get(attempt).or((attempt == self.attempt()).then_some(&self.current))
    }

    /// Step 1 of the first attempt. The caller must have every parcel of `set`.
    pub fn hold(&mut self, set: Digest) {
        self.current.hold.get_or_insert(set);
    }

    /// Starts the next attempt after [`Verdict::Retry`]. The caller must have every parcel of `set`.
    pub fn retry(&mut self, set: Digest) {
        self.earlier.push(self.current);
        self.current = Ballot { hold: Some(set), ..Ballot::default() };
    }

    /// Takes every step that the jury's ballots allow. With `impatient` it does not wait for
    /// jurors that might settle a divided step.
    pub fn consider(
        &mut self,
        jury: &[Seat],
        benches: impl Iterator<Item = Bench> + Clone,
        impatient: bool,
    ) -> Verdict {
        let tally = Tally { jury, benches };
        let sealed = tally.agreed(sure, |b| b.large_quorum).or(tally.agreed(commit, |b| b.quorum));
        if let Some(set) = sealed {
            return Verdict::Seal(set);
        }
        let mine = &mut self.current;
        let ready_for = match mine.ready.map_or_else(|| tally.step(hold, impatient), Ok) {
            Ok(stance) => *mine.ready.insert(stance),
            Err(verdict) => return verdict,
        };
        mine.sure =
            mine.sure || tally.agreed(hold, |b| b.large_quorum).map(Stance::For) == Some(ready_for);
        match mine.commit.map_or_else(|| tally.step(ready, impatient), Ok) {
            Ok(stance) => mine.commit = Some(stance),
            Err(verdict) => return verdict,
        }
        match tally.step(commit, impatient) {
            Ok(_) if mine.hold.is_some() => Verdict::Retry(self.bound(&tally)),
            Ok(_) => Verdict::Wait,
            Err(verdict) => verdict,
        }
    }

    /// The set that the next attempt must hold, because someone may have sealed it.
    fn bound(&self, tally: &Tally<impl Iterator<Item = Bench> + Clone>) -> Option<Digest> {
        let prevailing = || tally.prevailing().filter(|_| self.attempt() > 0);
        backed(&self.current)
            .or_else(|| self.lock(tally))
            .or_else(|| tally.lean())
            .or_else(prevailing)
    }

    /// A sampled voter stays with a set that it once backed, until a quorum holds others or many
    /// back another. The few jurors that it takes to move any other voter could all be liars.
    fn lock(&self, tally: &Tally<impl Iterator<Item = Bench> + Clone>) -> Option<Digest> {
        let (bench, held) = (tally.benches.clone().next()?, self.current.hold?);
        let overrule = bench.overrule?;
        let last_change = self.earlier.iter().rposition(|ballot| ballot.hold != Some(held));
        let since = &self.earlier[last_change.unwrap_or(0)..];
        let seats = tally.seats(bench).iter();
        let against = seats.filter(|seat| seat.ballot.hold.is_some_and(|set| set != held)).count();
        let locked = since.iter().any(|ballot| backed(ballot) == Some(held));
        let overruled = tally.reaching(backing, bench, overrule);
        overruled.or((locked && against < bench.quorum).then_some(held))
    }
}

/// Reads one step off a ballot.
trait Step: Fn(&Ballot) -> Option<Stance> + Copy {}
impl<F: Fn(&Ballot) -> Option<Stance> + Copy> Step for F {}

fn hold(ballot: &Ballot) -> Option<Stance> {
    ballot.hold.map(Stance::For)
}

fn ready(ballot: &Ballot) -> Option<Stance> {
    ballot.ready
}

fn sure(ballot: &Ballot) -> Option<Stance> {
    ballot.ready.filter(|_| ballot.sure)
}

/// A commit counts only with its step 2, so a quorum of commits brings a quorum of those too.
fn commit(ballot: &Ballot) -> Option<Stance> {
    ballot.ready.and(ballot.commit)
}

/// The set that a juror committed to, or else was ready for. Counted together, so that a few lying
/// commits cannot outweigh many honest jurors who only got as far as ready.
fn backing(ballot: &Ballot) -> Option<Stance> {
    commit(ballot).filter(|&stance| stance != Stance::Unsure).or(ballot.ready)
}

fn backed(ballot: &Ballot) -> Option<Digest> {
    match backing(ballot)? {
        Stance::For(set) => Some(set),
        Stance::Unsure => None,
    }
}

struct Tally<'a, B> {
    jury: &'a [Seat],
    benches: B,
}

impl<B: Iterator<Item = Bench> + Clone> Tally<'_, B> {
    fn seats(&self, bench: Bench) -> &[Seat] {
        &self.jury[..bench.seats.min(self.jury.len())]
    }

    fn heard(&self, step: impl Step, bench: Bench) -> usize {
        self.seats(bench).iter().filter(|seat| step(&seat.ballot).is_some()).count()
    }

    /// The set with the most of the votes that were `heard`, and their number.
    fn leader(&self, step: impl Step, bench: Bench, heard: usize) -> Option<(usize, Digest)> {
        let (seats, mut leader) = (self.seats(bench), None);
        for (index, seat) in seats.iter().enumerate() {
            if let vote @ Some(Stance::For(set)) = step(&seat.ballot)
                && leader.is_none_or(|(_, leader)| leader != set)
            {
                let votes = seats[index..].iter().filter(|s| step(&s.ballot) == vote).count();
                leader = leader.max(Some((votes, set)));
                if 2 * votes > heard {
                    break;
                }
            }
        }
        leader
    }

    /// The leading set, if it has this many `votes`.
    fn reaching(&self, step: impl Step, bench: Bench, votes: usize) -> Option<Digest> {
        let heard = Some(self.heard(step, bench)).filter(|&heard| heard >= votes)?;
        let (count, set) = self.leader(step, bench, heard)?;
        (count >= votes).then_some(set)
    }

    fn agreed(&self, step: impl Step, votes: impl Fn(&Bench) -> usize) -> Option<Digest> {
        self.benches.clone().find_map(|bench| self.reaching(step, bench, votes(&bench)))
    }

    /// The outcome of a step, or why there is none yet.
    fn step(&self, step: impl Step, impatient: bool) -> Result<Stance, Verdict> {
        if let Some(set) = self.agreed(step, |b| b.quorum) {
            return Ok(Stance::For(set));
        }
        if self.benches.clone().all(|bench| self.heard(step, bench) < bench.quorum) {
            return Err(Verdict::Wait);
        }
        let is_open = |bench| {
            let expected = |seat: &&Seat| seat.expected && step(&seat.ballot).is_none();
            let leader = self.leader(step, bench, self.heard(step, bench));
            leader.map_or(0, |(votes, _)| votes) + self.seats(bench).iter().filter(expected).count()
                >= bench.quorum
        };
        if !impatient && self.benches.clone().any(is_open) {
            return Err(Verdict::Divided);
        }
        Ok(Stance::Unsure)
    }

    /// The set that another peer may have sealed in this attempt.
    fn lean(&self) -> Option<Digest> {
        self.agreed(backing, |b| b.lean)
    }

    /// The set that another peer may have sealed in an earlier attempt. All honest voters then hold
    /// it, yet liars who answer first can keep every one of them from being ready for it again.
    fn prevailing(&self) -> Option<Digest> {
        let bench = self.benches.clone().next()?;
        self.reaching(hold, bench, self.heard(hold, bench) * PREVAILING_PERCENT / 100 + 1)
    }
}
