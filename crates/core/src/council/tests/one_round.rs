//! Every run of a whole council in one round: can it seal two sets?
//!
//! Seats affect each other only through certificates. A network that may lose, delay, repeat and
//! reorder anything can show a certificate to any seat at any time after a quorum has sent its votes.
//! So a run comes down to a *story*: the order in which certificates of prevotes and releases come to exist. For
//! each story the search finds, seat by seat, which of those votes a seat can have sent in time. The
//! story is possible if some choice for each seat makes every certificate a quorum. Nothing is left
//! out by this, and the work hardly grows with the number of seats.
//!
//! A liar sends every vote at the start, with the best memory. Timeouts are certified for free.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use super::one_seat::{Disk, Fact, Input, Machine, Size, Votes};
use crate::vote::{Memory, Step, Thresholds, Turnout};

/// A council, and what befalls it. Every honest seat may also crash and restart any number of times, even from a full copy.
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

    /// Whether no intact disk could be emptied within that bound. Any run of a milder case is a run of such a one.
    fn is_worst(self) -> bool {
        self.liars + self.rolled_back + self.doubted + self.emptied == self.council.seats
            || !Self { emptied: self.emptied + 1, ..self }.is_borne()
    }
}

struct Search {
    machine: Machine,
    /// The proofs that it looks for.
    proofs: Vec<Fact>,
    /// The results of [`Search::parts`].
    parts: BTreeMap<(Vec<Fact>, bool, Disk), Vec<Votes>>,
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
        let proofs = size.proofs().map(|it| it.0).collect();
        Self { machine: Machine::explore(size), proofs, parts: BTreeMap::new(), visited: 0 }
    }

    /// The parts that a seat can play in a story, if nothing worse than `worst` befalls its disk: its
    /// votes that were sent before their facts came to exist, and those for proofs if `to_the_end`.
    fn parts(&mut self, story: &[Fact], to_the_end: bool, worst: Disk) -> &[Votes] {
        let Self { machine, proofs, parts, visited } = self;
        parts.entry((story.to_vec(), to_the_end, worst)).or_insert_with(|| {
            let vote = |fact| machine.size.vote(fact, Memory::Holding);
            let proofs: Votes = proofs.iter().filter(|_| to_the_end).map(|&it| vote(it)).sum();
            let mut reached = vec![Vec::new(); machine.next.len()];
            reached[0].push(0);
            for told in 0..story.len() + usize::from(to_the_end) {
                let (past, future) = story.split_at(told);
                let counts = proofs + future.iter().map(|&it| vote(it)).sum::<Votes>();
                let is_possible = |&input: &usize| match machine.inputs[input] {
                    Input::Prevotes(it) | Input::PrevoteCertified(it) => {
                        past.contains(&Fact::Prevotes(it))
                    }
                    Input::Release(set) => past.contains(&Fact::Release(set)),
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

    /// Whether there is a run with this story, in which these proofs are made too.
    fn is_possible(&mut self, case: Case, story: &[Fact], proofs: &[Fact]) -> bool {
        let size = self.machine.size;
        let ways = |fact: Fact| fact.memories().iter().map(move |&it| (it, size.vote(fact, it)));
        let wanted = story.iter().chain(proofs).map(|&it| (it, Vec::from_iter(ways(it))));
        let wanted = Vec::from_iter(wanted);
        let counted = |sent: Votes| {
            let is_sure =
                |fact| sent & size.vote(fact, Memory::Sure) == size.vote(fact, Memory::Sure);
            let counted = wanted.iter().filter(|it| !case.all_sure || is_sure(it.0));
            counted.map(|(_, ways)| sent & ways[0].1).sum()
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
            wanted.iter().all(|(fact, ways)| {
                let memory = |sent: &Votes| Some(ways.iter().find(|it| sent & it.1 == it.1)?.0);
                let votes = cast.iter().filter_map(memory).collect();
                match fact {
                    Fact::Prevotes(_) => Step::Prevote.is_certified(case.council, votes),
                    Fact::Precommits(_) => Step::Precommit.is_certified(case.council, votes),
                    Fact::Fast(_) => Step::Fast.is_certified(case.council, votes),
                    Fact::Release(_) => case.council.is_release(votes),
                }
            })
        };
        // Until a seat is given a part, it is taken to play all of its parts at once.
        let mut cast = Vec::from_iter(seats.iter().map(|parts| parts.iter().fold(0, |a, b| a | b)));
        can_cast(&seats, &mut cast, (0, 0), &are_quorums)
    }

    /// The shortest story that ends in proofs of two sets, and those proofs.
    fn split(&mut self, case: Case) -> Option<(Vec<Fact>, [Fact; 2])> {
        let size = self.machine.size;
        let mut stories = VecDeque::from([Vec::new()]);
        while let Some(story) = stories.pop_front() {
            // Step 3 of the proof, which the check of progress also relies on.
            let certified = size.choices().filter(|&it| story.contains(&Fact::Prevotes(it)));
            let is_single = certified.is_sorted_by(|a, b| a.0 < b.0);
            assert!(is_single || !case.is_borne(), "split: {case:?} certifies {story:?}");
            let proofs =
                Vec::from_iter(size.proofs().filter(|it| self.is_possible(case, &story, &[it.0])));
            for (a, b) in proofs.iter().flat_map(|&a| proofs.iter().map(move |&b| (a, b))) {
                if a.1 < b.1 && self.is_possible(case, &story, &[a.0, b.0]) {
                    return Some((story, [a.0, b.0]));
                }
            }
            let longer =
                size.news().filter(|it| !story.contains(it)).map(|it| [&story[..], &[it]].concat());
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

/// Step 5 of the proof, which takes far fewer stories than a split: none with a fast proof of the first set has a release
/// of that, or a certificate for another. The sets are alike, and no news helps a seat to back one.
fn no_fast_proof_within_the_bound_is_undone(size: Size, most: Thresholds) {
    let mut search = Search { proofs: vec![Fact::Fast(0)], ..Search::new(size) };
    let fits = |it: &Case| it.is_borne() && has_fast_proofs(&it.council) && it.is_worst();
    let cases = Vec::from_iter(cases(most).into_iter().filter(fits));
    for &case in &cases {
        let mut stories = vec![Vec::new()];
        while let Some(story) = stories.pop() {
            if search.is_possible(case, &story, &[Fact::Fast(0)]) {
                let undoes =
                    matches!(story.last(), Some(Fact::Release(0) | Fact::Prevotes((_, 1..))));
                assert!(!undoes, "split: {case:?} has a fast proof and {story:?}");
                let news = size.news().filter(|it| !story.contains(it));
                stories.extend(news.map(|it| [&story[..], &[it]].concat()));
            }
        }
    }
    let (states, visited, cases) = (search.machine.next.len(), search.visited, cases.len());
    println!("{size:?}: {states} states of a seat, {visited} visits, {cases} cases");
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

fn has_fast_proofs(council: &Thresholds) -> bool {
    council.fast_quorum() <= council.seats
}

fn no_case_within_the_bound_splits(size: Size, most: Thresholds) {
    let mut search = Search::new(size);
    let fits = |it: &Case| !size.backs || (has_fast_proofs(&it.council) && it.is_worst());
    let borne = Vec::from_iter(cases(most).into_iter().filter(fits).filter(|it| it.is_borne()));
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
    no_case_within_the_bound_splits(Size { attempts: 3, sets: 2, unsynced: 1, backs: false }, most);
}

/// The smallest councils whose doubtful seats do without some.
#[test]
fn a_council_seals_one_set_without_every_doubtful_seat() {
    let most = Thresholds { seats: 13, liars: 3, rollbacks: 1 };
    no_case_within_the_bound_splits(Size { attempts: 2, sets: 2, unsynced: 1, backs: false }, most);
}

/// From 13 seats on, a fast proof does without some.
#[test]
fn a_council_seals_one_set_with_fast_proofs() {
    let most = Thresholds { seats: 16, liars: 2, rollbacks: 1 };
    no_case_within_the_bound_splits(Size { attempts: 2, sets: 2, unsynced: 1, backs: true }, most);
}

#[test]
fn a_fast_proof_leaves_no_release_and_no_other_certificate() {
    let most = Thresholds { seats: 19, liars: 2, rollbacks: 2 };
    no_fast_proof_within_the_bound_is_undone(
        Size { attempts: 2, sets: 2, unsynced: 1, backs: true },
        most,
    );
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_fast_proofs_in_three_attempts() {
    let most = Thresholds { seats: 19, liars: 2, rollbacks: 2 };
    no_fast_proof_within_the_bound_is_undone(
        Size { attempts: 3, sets: 2, unsynced: 1, backs: true },
        most,
    );
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_fast_proofs_of_three_sets() {
    let most = Thresholds { seats: 16, liars: 2, rollbacks: 1 };
    no_fast_proof_within_the_bound_is_undone(
        Size { attempts: 2, sets: 3, unsynced: 1, backs: true },
        most,
    );
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_fast_proofs_with_slow_disks() {
    let most = Thresholds { seats: 28, liars: 4, rollbacks: 2 };
    no_fast_proof_within_the_bound_is_undone(
        Size { attempts: 2, sets: 2, unsynced: 2, backs: true },
        most,
    );
}

#[test]
#[ignore = "takes minutes"]
fn a_council_seals_one_set_in_four_attempts() {
    let most = Thresholds { seats: 12, liars: 3, rollbacks: 2 };
    no_case_within_the_bound_splits(Size { attempts: 4, sets: 2, unsynced: 1, backs: false }, most);
}

#[test]
#[ignore = "takes minutes"]
fn a_council_seals_one_set_of_three() {
    let most = Thresholds { seats: 12, liars: 3, rollbacks: 2 };
    no_case_within_the_bound_splits(Size { attempts: 3, sets: 3, unsynced: 1, backs: false }, most);
}

#[test]
#[ignore = "takes minutes"]
fn a_council_seals_one_set_with_slow_disks() {
    let most = Thresholds { seats: 20, liars: 5, rollbacks: 2 };
    no_case_within_the_bound_splits(Size { attempts: 3, sets: 2, unsynced: 2, backs: false }, most);
}

/// Where n + f is even, a quorum has a seat to spare, and the first two limits may be one higher.
#[test]
fn one_fault_past_the_bound_splits_a_council() {
    let mut search = Search::new(Size { attempts: 2, sets: 2, unsynced: 1, backs: false });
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
    let mut search = Search::new(Size { attempts: 2, sets: 2, unsynced: 1, backs: false });
    let councils = councils(Thresholds { seats: 12, liars: 3, rollbacks: 2 });
    for case in councils.filter(|case| (case.council.seats + case.liars) % 2 == 1) {
        let case = Case { emptied: case.council.seats - case.liars, ..case };
        assert_eq!(search.split(case), None, "split: {case:?}");
    }
}

/// Every way to give at most `seats` seats one each of `N` kinds.
fn mixes<const N: usize>(seats: usize) -> Vec<[usize; N]> {
    (0..N).fold(vec![[0; N]], |mixes, kind| {
        let with = |mix: [usize; N]| {
            let counts = 0..=seats - mix.iter().sum::<usize>();
            counts.map(move |count| {
                std::array::from_fn(|it| if it == kind { count } else { mix[it] })
            })
        };
        mixes.into_iter().flat_map(with).collect()
    })
}

/// Whether some seats, if they are a quorum, release one of two sets. So many back the first, and so many the second.
/// The rest back neither, and have each memory from `Sure` on. A backer's other votes can only have a worse memory.
fn releases_one(
    council: Thresholds,
    [first, second, sure, restarted, doubtful, blank]: [usize; 6],
) -> bool {
    let with = |backers: usize| Turnout([0, 0, sure + backers, restarted, doubtful, blank]);
    !council.is_quorum(with(first + second)) || council.is_release(with(first.max(second)))
}

/// Fast proofs thus cost no progress: whoever could go on without them still can.
#[test]
fn any_quorum_can_release_all_sets_but_one() {
    let small = councils(Thresholds { seats: 19, liars: 3, rollbacks: 2 }).map(|it| it.council);
    let mixes = Vec::from_iter((0..=19).map(mixes::<6>));
    for council in small.filter(has_fast_proofs) {
        for &seats in &mixes[council.seats] {
            assert!(releases_one(council, seats), "stuck: {council:?} with {seats:?}");
        }
    }
}

/// After losing all but a quorum, after a reboot of every machine, and with as many blank disks as are borne.
#[test]
fn the_least_quorums_of_large_councils_can_release_one_of_two_halves() {
    for seats in 65..=crate::params::MAX_SEATS {
        for (liars, rollbacks) in [(0, 0), (seats / 10, 1), (seats * 11 / 64, 1), (seats / 10, 9)] {
            let council = Thresholds { seats, liars, rollbacks };
            let (quorum, logged) = (council.quorum(), seats + liars + 1 - council.quorum());
            assert!(has_fast_proofs(&council), "{council:?}");
            for backers in 0..=quorum {
                let (first, second) = (backers / 2, backers.div_ceil(2));
                let up_to = |all: usize| all.saturating_sub(backers);
                for [sure, restarted, doubtful, blank] in [
                    [up_to(quorum), 0, 0, 0],
                    [0, up_to(quorum), council.grown_quorum() - quorum, 0],
                    [0, 0, up_to(council.wary_quorum()), 0],
                    [0, 0, up_to(logged), seats - logged.max(backers)],
                ] {
                    let all = [first, second, sure, restarted, doubtful, blank];
                    assert!(releases_one(council, all), "stuck: {council:?} with {all:?}");
                }
            }
        }
    }
}

/// An accepted event is thus on as many disks as after two votes.
#[test]
fn a_quorum_holds_the_set_of_any_fast_proof() {
    for Case { council, .. } in councils(Thresholds { seats: 16, liars: 2, rollbacks: 1 }) {
        for votes in mixes::<4>(council.seats) {
            let [holding, backing, sure, restarted] = votes;
            let is_fast = council.is_fast(Turnout([holding, backing, sure, restarted, 0, 0]));
            assert!(
                !is_fast || holding >= council.quorum(),
                "lost set: {council:?} with {votes:?}"
            );
        }
    }
}
