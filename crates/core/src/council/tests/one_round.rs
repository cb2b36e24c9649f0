//! Every run of a whole council in one round: can it seal two sets?
//!
//! Seats affect each other only through certificates. A network that may lose, delay, repeat and
//! reorder anything can show a certificate to any seat at any time after a quorum has sent its votes.
//! So a run comes down to a *story*: the order in which certificates of prevotes come to exist. For
//! each story the search finds, seat by seat, which of those votes a seat can have sent in time. The
//! story is possible if some choice for each seat makes every certificate a quorum. Nothing is left
//! out by this, and the work hardly grows with the number of seats.
//!
//! A liar sends every vote at the start, as `Sure`. Timeouts are certified for free.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use super::one_seat::{Choice, Disk, Input, Machine, Size, Votes};
use crate::vote::{Memory, Step, Thresholds};

/// A council, and what befalls it. Every honest seat may also crash and restart, any number of times.
#[derive(Clone, Copy, Debug)]
struct Case {
    council: Thresholds,
    liars: usize,
    /// Seats whose disks may be rolled back or emptied, and seats whose disks may only be emptied.
    rolled_back: usize,
    emptied: usize,
    /// Seats whose disks may be emptied, or rolled back in a way that leaves them in doubt.
    doubted: usize,
    /// No seat votes before its fence, because the others go on without it.
    all_sure: bool,
}

impl Case {
    /// The bound of `docs/proof.md`.
    fn is_borne(self) -> bool {
        let Self { council, liars, rolled_back, emptied, doubted, all_sure } = self;
        let old = rolled_back + doubted;
        let spared = council.seats - council.wary_quorum();
        let is_doubt_borne = old == 0 || liars + old + spared < council.quorum();
        let is_remembered = ((rolled_back == 0 && is_doubt_borne) || old <= council.rollbacks)
            && (liars + old + emptied < council.quorum()
                || (old == 0 && liars + emptied < council.seats));
        liars <= council.liars && (all_sure || is_remembered)
    }
}

struct Search {
    machine: Machine,
    /// The results of [`Search::parts`].
    parts: BTreeMap<(Vec<Choice>, bool, Disk), Vec<Votes>>,
    /// How many pairs of a seat's state and its sent votes have been visited.
    visited: u64,
}

/// Adds `new` unless one of `best` has all its votes, and drops those that it outdoes.
fn keep_best(best: &mut Vec<Votes>, new: Votes) -> bool {
    let is_new = best.iter().all(|&old| old & new != new);
    if is_new {
        best.retain(|&old| old & new != old);
        best.push(new);
    }
    is_new
}

impl Search {
    fn new(size: Size) -> Self {
        Self { machine: Machine::explore(size), parts: BTreeMap::new(), visited: 0 }
    }

    /// The parts that a seat can play in a story, if nothing worse than `worst` befalls its disk: its
    /// prevotes that were sent before their certificates existed, and its precommits if `to_the_end`.
    fn parts(&mut self, story: &[Choice], to_the_end: bool, worst: Disk) -> &[Votes] {
        let Self { machine, parts, visited } = self;
        parts.entry((story.to_vec(), to_the_end, worst)).or_insert_with(|| {
            let vote = |step, choice| machine.size.vote(step, choice, Memory::Sure);
            let precommits = machine.size.choices().map(|it| vote(Step::Precommit, it));
            let precommits: Votes = precommits.filter(|_| to_the_end).sum();
            let mut reached = vec![Vec::new(); machine.next.len()];
            reached[0].push(0);
            for told in 0..story.len() + usize::from(to_the_end) {
                let (past, future) = story.split_at(told);
                let counts =
                    precommits + future.iter().map(|&it| vote(Step::Prevote, it)).sum::<Votes>();
                let is_possible = |&input: &usize| match machine.inputs[input] {
                    Input::Prevotes(it) | Input::PrevoteCertified(it) => past.contains(&it),
                    Input::Restart(disk) => disk <= worst,
                    _ => true,
                };
                let inputs = Vec::from_iter((0..machine.inputs.len()).filter(is_possible));
                let pairs = reached
                    .iter()
                    .enumerate()
                    .flat_map(|(state, sent)| sent.iter().map(move |&it| (it, state)));
                // Those that have sent the most go first, and spare the search the others.
                let mut queue = BinaryHeap::from_iter(pairs);
                while let Some((sent, state)) = queue.pop() {
                    if !reached[state].contains(&sent) {
                        continue;
                    }
                    *visited += 1;
                    for next in inputs.iter().map(|&input| machine.next[state][input] as usize) {
                        let sent = sent | machine.sends[next] & counts;
                        if keep_best(&mut reached[next], sent) {
                            queue.push((sent, next));
                        }
                    }
                }
            }
            let mut best = Vec::new();
            reached.into_iter().flatten().for_each(|sent| _ = keep_best(&mut best, sent));
            best
        })
    }

    /// Whether there is a run with this story, in which these precommits are certified too.
    fn is_possible(&mut self, case: Case, story: &[Choice], proofs: &[Choice]) -> bool {
        let size = self.machine.size;
        let prevotes = story.iter().map(|&it| (Step::Prevote, it));
        let wanted = prevotes.chain(proofs.iter().map(|&it| (Step::Precommit, it)));
        let wanted = Vec::from_iter(
            wanted.map(|(step, it)| Memory::ALL.map(|memory| size.vote(step, it, memory))),
        );
        let counted = |sent: Votes| {
            let counts = |[sure, ..]: &&[Votes; 4]| !case.all_sure || sent & sure == *sure;
            wanted.iter().filter(counts).map(|[sure, ..]| sent & sure).sum()
        };
        let intact =
            case.council.seats - case.liars - case.rolled_back - case.emptied - case.doubted;
        let mut seats = vec![vec![Votes::MAX]; case.liars];
        for (count, worst) in [
            (intact, Disk::Intact),
            (case.emptied, Disk::Emptied),
            (case.doubted, Disk::Doubted),
            (case.rolled_back, Disk::RolledBack),
        ] {
            let mut parts = Vec::new();
            self.parts(story, !proofs.is_empty(), worst)
                .iter()
                .for_each(|&sent| _ = keep_best(&mut parts, counted(sent)));
            seats.extend(std::iter::repeat_n(parts, count));
        }
        let are_quorums = |cast: &[Votes]| {
            wanted.iter().all(|ways| {
                let memory = |sent: &Votes| {
                    Some(Memory::ALL[ways.iter().position(|way| sent & way == *way)?])
                };
                case.council.is_quorum(cast.iter().filter_map(memory))
            })
        };
        // Until a seat is given a part, it is taken to play all of its parts at once.
        let mut cast = Vec::from_iter(seats.iter().map(|parts| parts.iter().fold(0, |a, b| a | b)));
        can_cast(&seats, &mut cast, (0, 0), &are_quorums)
    }

    /// The shortest story that ends in proofs of two sets, and those proofs.
    fn split(&mut self, case: Case) -> Option<(Vec<Choice>, [Choice; 2])> {
        let choices = self.machine.size.choices();
        let mut stories = VecDeque::from([Vec::new()]);
        while let Some(story) = stories.pop_front() {
            // Step 3 of the proof, which the check of progress also relies on.
            let is_single =
                story.iter().all(|a: &Choice| story.iter().all(|b| a == b || a.0 != b.0));
            assert!(is_single || !case.is_borne(), "split: {case:?} certifies {story:?}");
            let proofs =
                Vec::from_iter(choices.clone().filter(|&it| self.is_possible(case, &story, &[it])));
            for pair in proofs.iter().flat_map(|&a| proofs.iter().map(move |&b| [a, b])) {
                if pair[0].1 < pair[1].1 && self.is_possible(case, &story, &pair) {
                    return Some((story, pair));
                }
            }
            let longer = choices
                .clone()
                .filter(|it| !story.contains(it))
                .map(|it| [&story[..], &[it]].concat());
            stories.extend(longer.filter(|story| self.is_possible(case, story, &[])));
        }
        None
    }
}

/// Whether the seats from `seat` on can each be given one of their parts so that `holds`. Seats with
/// the same parts take them in order, from `first`.
fn can_cast(
    seats: &[Vec<Votes>],
    cast: &mut [Votes],
    (seat, first): (usize, usize),
    holds: &impl Fn(&[Votes]) -> bool,
) -> bool {
    let Some(parts) = seats.get(seat).filter(|_| holds(cast)) else {
        return seat == seats.len() && holds(cast);
    };
    let (all, next_is_alike) = (cast[seat], seats.get(seat + 1) == Some(parts));
    let found = (first..parts.len()).any(|part| {
        cast[seat] = parts[part];
        can_cast(seats, cast, (seat + 1, if next_is_alike { part } else { 0 }), holds)
    });
    cast[seat] = all;
    found
}

/// Every council up to these numbers, with as many liars as it bears.
fn councils(most: Thresholds) -> impl Iterator<Item = Case> {
    let sizes =
        (1..=most.seats).flat_map(move |n| (0..=most.liars.min(n - 1)).map(move |f| (n, f)));
    sizes.flat_map(move |(seats, liars)| {
        (0..=most.rollbacks).map(move |rollbacks| {
            let council = Thresholds { seats, liars, rollbacks };
            Case { council, liars, rolled_back: 0, emptied: 0, doubted: 0, all_sure: false }
        })
    })
}

/// Those councils with every mix of faults, up to one liar too many.
fn cases(most: Thresholds) -> Vec<Case> {
    let mut cases = Vec::new();
    for case in councils(most) {
        for liars in 0..=case.liars + 1 {
            let honest = case.council.seats - liars;
            cases.push(Case { liars, rolled_back: honest, all_sure: true, ..case });
            for rolled_back in 0..=honest {
                for doubted in 0..=honest - rolled_back {
                    let with = |emptied| Case { liars, rolled_back, emptied, doubted, ..case };
                    cases.extend((0..=honest - rolled_back - doubted).map(with));
                }
            }
        }
    }
    cases
}

fn no_case_within_the_bound_splits(size: Size, most: Thresholds) {
    let mut search = Search::new(size);
    let borne = Vec::from_iter(cases(most).into_iter().filter(|case| case.is_borne()));
    for &case in &borne {
        assert_eq!(search.split(case), None, "split: {case:?}");
    }
    let stories =
        search.parts.keys().filter(|(_, to_the_end, worst)| *to_the_end && *worst == Disk::Intact);
    let (states, stories) = (search.machine.next.len(), stories.count());
    let (cases, visited) = (borne.len(), search.visited);
    println!(
        "{size:?}: {states} states of a seat, {stories} stories, {visited} visits, {cases} cases"
    );
}

#[test]
fn a_council_seals_one_set_and_can_always_go_on() {
    let most = Thresholds { seats: 7, liars: 2, rollbacks: 2 };
    no_case_within_the_bound_splits(Size { attempts: 3, sets: 2, unsynced: 1 }, most);
}

/// The smallest councils whose doubtful seats do without some.
#[test]
fn a_council_seals_one_set_without_every_doubtful_seat() {
    let most = Thresholds { seats: 13, liars: 3, rollbacks: 1 };
    no_case_within_the_bound_splits(Size { attempts: 2, sets: 2, unsynced: 1 }, most);
}

#[test]
#[ignore = "takes minutes"]
fn a_council_seals_one_set_in_four_attempts() {
    let most = Thresholds { seats: 12, liars: 3, rollbacks: 2 };
    no_case_within_the_bound_splits(Size { attempts: 4, sets: 2, unsynced: 1 }, most);
}

#[test]
#[ignore = "takes minutes"]
fn a_council_seals_one_set_of_three() {
    let most = Thresholds { seats: 12, liars: 3, rollbacks: 2 };
    no_case_within_the_bound_splits(Size { attempts: 3, sets: 3, unsynced: 1 }, most);
}

#[test]
#[ignore = "takes minutes"]
fn a_council_seals_one_set_with_slow_disks() {
    let most = Thresholds { seats: 20, liars: 5, rollbacks: 2 };
    no_case_within_the_bound_splits(Size { attempts: 3, sets: 2, unsynced: 2 }, most);
}

/// Where n + f is even, a quorum has a seat to spare, and the first two limits may be one higher.
#[test]
fn one_fault_past_the_bound_splits_a_council() {
    let mut search = Search::new(Size { attempts: 2, sets: 2, unsynced: 1 });
    for case in councils(Thresholds { seats: 12, liars: 3, rollbacks: 2 }) {
        let (Thresholds { seats, liars, rollbacks }, quorum) =
            (case.council, case.council.quorum());
        let mut past = Vec::new();
        if (seats + liars) % 2 == 1 {
            past.push(Case { liars: liars + 1, all_sure: true, ..case });
            past.extend(
                (liars + rollbacks < seats).then_some(Case { rolled_back: rollbacks + 1, ..case }),
            );
        }
        if let Some(emptied) = quorum.checked_sub(liars + rollbacks).filter(|_| rollbacks > 0) {
            past.push(Case { rolled_back: rollbacks, emptied, ..case });
        }
        let shared = quorum + case.council.wary_quorum() - seats;
        past.extend(shared.checked_sub(liars).map(|doubted| Case { doubted, ..case }));
        for case in past {
            assert!(!case.is_borne() && search.split(case).is_some(), "{case:?}");
        }
    }
}

/// This is past the bound. It holds because every certificate then has a quorum of seats with logs.
#[test]
fn with_no_seat_to_spare_any_number_of_disks_may_be_emptied() {
    let mut search = Search::new(Size { attempts: 2, sets: 2, unsynced: 1 });
    let councils = councils(Thresholds { seats: 12, liars: 3, rollbacks: 2 });
    for case in councils.filter(|case| (case.council.seats + case.liars) % 2 == 1) {
        let case = Case { emptied: case.council.seats - case.liars, ..case };
        assert_eq!(search.split(case), None, "split: {case:?}");
    }
}
