//! How long each stage of a round takes at this peer, and what its slow rounds waited for.
//!
//! This only measures: no decision reads it. Rounds without events are left out, since nobody waits for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::{Round, Time};

/// A time is rounded up to this many significant bits, which errs by 3% at most.
const SIGNIFICANT_BITS: u32 = 6;
/// Longer times count as this many milliseconds, which bounds a histogram at about 400 entries.
const LONGEST_MS: u32 = 1 << 16;

/// The most demanding of a peer's jobs in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It drafts rounds and adds up votes.
    Hub,
    /// It is at the top of a tree.
    Feeder,
    /// It votes.
    Seat,
    /// None of those.
    Member,
}

/// A moment in the life of an event. The first three are timed from each of this peer's own calls, and the rest
/// from the end of each round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The event was signed for the round that sealed it.
    CallToStamp,
    /// That round ended.
    CallToRoundEnd,
    /// That round was synced, and the call was answered.
    CallToAnswer,
    /// As a hub, it reported what it had admitted by the cutoff.
    Cutoff,
    /// It made the draft, or had it from its hub.
    Draft,
    /// It sent its first prevote.
    Prevote,
    /// It had a certificate of prevotes.
    Certificate,
    /// It sent its first precommit.
    Precommit,
    /// The last parcel of the sealed set came.
    Set,
    /// It had the proof.
    Proof,
    /// It applied the round, after all earlier ones.
    Applied,
    /// The round was on its disk, and went to its readers.
    Synced,
}

/// What held a round up the most. A round that waited for an earlier one has that one's reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// The round was not slow.
    Nothing,
    /// The vote needed a second attempt.
    Contest,
    /// The hub's draft or, where hubs make none, the last parcels before the prevote.
    Draft,
    /// The certificate of prevotes, or the fast proof.
    Prevotes,
    /// The proof, after that certificate.
    Precommits,
    /// The proof, at a peer that saw no earlier step of the vote.
    Proof,
    /// The parcels of a round that was sealed.
    Set,
    /// This peer's turns on its processor.
    Processor,
    /// The sync of its log.
    Disk,
    /// It had fallen behind, and replayed the round from another peer's log.
    Replay,
}

/// Where a peer stands in an open round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundState {
    /// The round has yet to end.
    Running,
    /// It has ended. A seat waits for its draft or its last parcels, and any other peer for its proof.
    Gathering,
    /// The seat has prevoted in its attempt, and waits for a certificate.
    Prevoted,
    /// It has the first attempt's certificate of prevotes, and waits for that set.
    Matching,
    /// It has precommitted in its attempt, and waits for the proof.
    Precommitted,
    /// It is in a later attempt, and waits for a set to prevote.
    Choosing,
    /// The peer has the proof, and waits for the set.
    Repairing,
    /// It has both, and waits only for earlier rounds.
    Sealed,
}

/// Where the set that a seat prevotes comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// Its hub's draft.
    Draft,
    /// The parcels that it has.
    Pool,
    /// Those that it had at the stable age, which many others have prevoted.
    EarlierPool,
    /// The empty set, along with its vote on a later round.
    Ride,
    /// Its hub's redraft.
    Redraft,
    /// Another seat's suggestion.
    Suggestion,
    /// The latest certificate of prevotes that it knows.
    Certified,
    /// The empty set, since the round has outlasted its calls.
    Empty,
    /// The set that it holds, from which it has not been released.
    Held,
}

/// How often each number of milliseconds was measured.
pub type Histogram = BTreeMap<u32, u64>;

/// What a peer has measured since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages {
    /// The time to each stage.
    pub times_ms: BTreeMap<Role, BTreeMap<Stage, Histogram>>,
    /// Its rounds, by what they waited for.
    pub waits: BTreeMap<Role, BTreeMap<Wait, u64>>,
    /// How often an open round, even an empty one, was found in a new state.
    pub states: BTreeMap<RoundState, u64>,
    /// Its seat's prevotes, by where their sets came from.
    pub prevotes: BTreeMap<Source, u64>,
}

impl Stages {
    fn note(&mut self, role: Role, stage: Stage, time: Duration) {
        let ms = time.as_millis().min(LONGEST_MS.into()) as u32;
        let step = 1 << (u32::BITS - ms.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        let histogram = self.times_ms.entry(role).or_default().entry(stage).or_default();
        *histogram.entry(ms.next_multiple_of(step)).or_default() += 1;
    }
}

/// When one round first reached each stage.
#[derive(Clone, Default)]
pub(crate) struct Timeline([Option<Time>; Stage::Synced as usize + 1]);

impl Timeline {
    pub fn mark(&mut self, stage: Stage, now: Time) {
        self.0[stage as usize].get_or_insert(now);
    }

    pub //TMP
    fn at(&self, stage: Stage) -> Option<Time> {
        self.0[stage as usize]
    }
}

/// A round that has just been applied.
pub(crate) struct Lap {
    pub round: Round,
    pub role: Role,
    /// There is none if this peer is too far behind to have seen it.
    pub end: Option<Time>,
    pub timeline: Timeline,
    pub was_contested: bool,
    /// A fast proof has sealed it.
    pub was_fast: bool,
    /// When each of this peer's calls in it was made, and was signed.
    pub calls: Vec<(Time, Time)>,
    /// What it takes until a seat prevotes if all is well, and what each of the two votes takes.
    pub usual: (Duration, Duration),
    /// A round is slow if it takes this much longer than those.
    pub margin: Duration,
    /// What this peer's waits for the processor have added.
    pub own_lag: Duration,
}

#[derive(Default)]
pub(crate) struct Stopwatch {
    pub stages: Stages,
    /// The rounds that wait for the disk, each with its longest delay so far.
    unsynced: VecDeque<(Lap, (Duration, Wait))>,
    /// When the last round was applied, and what it had waited for.
    previous: Option<(Time, Wait)>,
}

impl Stopwatch {
    pub fn on_applied(&mut self, now: Time, mut lap: Lap) {
        lap.timeline.mark(Stage::Applied, now);
        let delay = self.longest_delay(now, &lap);
        self.previous = Some((now, delay.1));
        self.unsynced.push_back((lap, delay));
    }

    /// The step that took the longest beyond its usual time.
    fn longest_delay(&self, now: Time, lap: &Lap) -> (Duration, Wait) {
        let Some((end, proved)) = lap.end.zip(lap.timeline.at(Stage::Proof)) else {
            return (Duration::MAX, Wait::Replay);
        };
        let late = |from, to: Time, usual| to.since(from).saturating_sub(usual);
        let (first, step) = lap.usual;
        let mut delays = vec![(lap.own_lag, Wait::Processor)];
        match (lap.timeline.at(Stage::Prevote), lap.timeline.at(Stage::Certificate)) {
            _ if lap.was_contested => {
                delays.push((late(end, proved, first + 2 * step), Wait::Contest))
            }
            (Some(prevoted), Some(certified)) => delays.extend([
                (late(end, prevoted, first), Wait::Draft),
                (late(prevoted, certified, step), Wait::Prevotes),
                (late(certified, proved, step), Wait::Precommits),
            ]),
            (Some(prevoted), None) if lap.was_fast => delays.extend([
                (late(end, prevoted, first), Wait::Draft),
                (late(prevoted, proved, step), Wait::Prevotes),
            ]),
            _ => delays.push((late(end, proved, first + 2 * step), Wait::Proof)),
        }
        let whole = lap.timeline.at(Stage::Set).map_or(proved, |it| it.max(proved));
        let (turn, earlier) = self.previous.unwrap_or((whole, Wait::Set));
        let for_turn = turn.since(whole);
        delays.extend([(for_turn, earlier), (now.since(proved) - for_turn, Wait::Set)]);
        delays.into_iter().max().expect("there are several")
    }

    /// Counts the rounds up to this one.
    pub fn on_synced(&mut self, now: Time, round: Round) {
        while let Some((mut lap, delay)) = self.unsynced.pop_front_if(|it| it.0.round <= round) {
            use Stage::*;
            lap.timeline.mark(Synced, now);
            let for_disk = now.since(lap.timeline.at(Applied).unwrap_or(now));
            let allowed = lap.usual.0 + 2 * lap.usual.1 + lap.margin;
            let is_slow = lap.end.is_none_or(|end| now > end + allowed);
            let wait = if is_slow { delay.max((for_disk, Wait::Disk)).1 } else { Wait::Nothing };
            *self.stages.waits.entry(lap.role).or_default().entry(wait).or_default() += 1;
            let Some(end) = lap.end else { continue };
            let mut note =
                |stage, from, to: Time| self.stages.note(lap.role, stage, to.since(from));
            for (made, signed) in lap.calls {
                note(CallToStamp, made, signed);
                note(CallToRoundEnd, made, end);
                note(CallToAnswer, made, now);
            }
            for stage in
                [Cutoff, Draft, Prevote, Certificate, Precommit, Set, Proof, Applied, Synced]
            {
                lap.timeline.at(stage).into_iter().for_each(|then| note(stage, end, then));
            }
        }
    }
}
