//! One round's vote among many voters, in ticks of about a third of a message's delay.
//!
//! The voters are the core's own. Around them this file does what a peer does: it draws juries,
//! widens them when stuck, follows sealed jurors, and picks the next attempt's set.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use fastrand::Rng;
use murmuration_core::vote::{
    Ballot, Bench, Digest, EXACT_VOTERS, JURY, Seat, Stance, Verdict, Voter, WIDE_JURY, witnessed,
};

use super::{Lie, Start};

/// The chance that a juror's latest word reaches a listener in one tick.
const HEARING: f32 = 0.35;
/// Each run draws how long voters wait on a divided step, up to this. Retries wait longer.
const PATIENCE_TICKS: u32 = 8;
/// A voter that has not sealed by now widens its jury.
const STUCK_TICKS: u32 = 20;
/// As in the core.
const DESPERATE_ATTEMPT: usize = 6;
const SUGGESTERS: usize = 4;
/// The first cut moves by this tick at the latest, and the second lasts this long.
const CUT_TICKS: u32 = 150;
/// A vote that is open after this long, about a minute, counts as unfinished.
const LAST_TICK: u32 = 1200;

/// The conditions of one trial.
#[derive(Clone, Copy, Debug)]
pub struct Setting {
    /// The size of the roster.
    pub voters: usize,
    /// How much of it lies.
    pub liar_percent: usize,
    /// How much of it is dead.
    pub dead_percent: usize,
    /// What the liars say.
    pub lie: Lie,
    /// How the round begins.
    pub start: Start,
    /// A sample's quorum, large quorum and lean out of 32, if not the core's.
    pub thresholds: Option<[usize; 3]>,
    /// Whether a stuck voter draws a whole new jury, again and again. This is unsafe.
    pub redraw: bool,
}

/// How a trial ended.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    /// Two honest voters sealed different sets.
    pub split: bool,
    /// An honest voter never sealed.
    pub unfinished: bool,
    /// How many attempts the slowest voter began.
    pub attempts: usize,
}

/// A set of up to eight contested parcels, one bit each.
fn digest(parcels: u8) -> Digest {
    Digest([parcels; 16])
}

/// A set that enough of those asked claim to have sealed. Only rival claims count against it.
fn believed(answers: &[Option<Digest>], voters: usize) -> Option<Digest> {
    let claims = || answers.iter().flatten().copied();
    claims().find(|&set| {
        let agree = claims().filter(|&claim| claim == set).count();
        witnessed(agree, claims().count() - agree, answers.len(), voters)
    })
}

#[derive(Default)]
struct Honest {
    voter: Voter,
    sealed: Option<Digest>,
    cut_off: bool,
    jurors: Vec<usize>,
    seats: Vec<Seat>,
    /// What jurors have said that they sealed.
    claims: Vec<Option<Digest>>,
    moved_at: u32,
}

/// Voters are numbered: the honest first, then the liars, then the dead.
struct Trial {
    setting: Setting,
    rng: Rng,
    honest: Vec<Honest>,
    liars_end: usize,
    patience: u32,
    /// For each attempt: who suggests a set for the next, and whether to drop all parcels.
    coins: Vec<([usize; SUGGESTERS], bool)>,
    first_seal: Option<Digest>,
    /// The two sets that most honest voters hold.
    leaders: [Digest; 2],
}

impl Setting {
    /// Runs one vote.
    pub fn trial(self, seed: u64) -> Outcome {
        let mut trial = Trial::new(self, seed);
        let mut moved_at = None;
        for tick in 1..LAST_TICK {
            trial.find_leaders();
            for index in 0..trial.honest.len() {
                trial.act(index, tick);
            }
            let latest = if self.start == Start::EvenCut { LAST_TICK / 2 } else { CUT_TICKS };
            if moved_at.is_none() && (trial.first_seal.is_some() || tick == latest) {
                moved_at = Some(tick);
                trial.move_cut();
            }
            if moved_at.is_some_and(|moved| tick == moved + CUT_TICKS) {
                trial.honest.iter_mut().for_each(|peer| peer.cut_off = false);
            }
            if trial.honest.iter().all(|peer| peer.sealed.is_some()) {
                break;
            }
        }
        let peers = || trial.honest.iter();
        Outcome {
            split: peers().any(|peer| peer.sealed.is_some() && peer.sealed != trial.first_seal),
            unfinished: peers().any(|peer| peer.sealed.is_none()),
            attempts: peers().map(|peer| peer.voter.attempt() + 1).max().unwrap_or(0),
        }
    }

    fn benches(self, seats: usize) -> impl Iterator<Item = Bench> + Clone {
        Bench::all(self.voters, seats).map(move |bench| {
            let Some(of_32) = self.thresholds else { return bench };
            let [quorum, large_quorum, lean] = of_32.map(|n| (n * bench.seats).div_ceil(32));
            Bench { quorum, large_quorum, lean, ..bench }
        })
    }
}

impl Trial {
    fn new(setting: Setting, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let share = |percent| setting.voters * percent / 100;
        let liars_end = setting.voters.saturating_sub(share(setting.dead_percent));
        let count = liars_end.saturating_sub(share(setting.liar_percent));
        let reached = 0.4 + 0.5 * rng.f32();
        let large_side = if setting.start == Start::EvenCut { 0.5 } else { 0.5 + 0.3 * rng.f32() };
        let mut honest: Vec<Honest> = (0..count).map(|_| Honest::default()).collect();
        for (index, peer) in honest.iter_mut().enumerate() {
            peer.voter.hold(digest(match setting.start {
                Start::Agreed => 1,
                Start::OneLate | Start::Ambush => u8::from(rng.f32() < reached),
                Start::EightLate => rng.u8(..),
                Start::EvenCut | Start::Cut | Start::TwoCuts => {
                    peer.cut_off = index as f32 >= large_side * count as f32;
                    1 + u8::from(peer.cut_off)
                }
            }));
        }
        let mut trial = Self {
            setting,
            honest,
            liars_end,
            patience: rng.u32(1..=PATIENCE_TICKS),
            coins: (0..LAST_TICK)
                .map(|_| ([(); SUGGESTERS].map(|()| rng.usize(..setting.voters)), rng.bool()))
                .collect(),
            first_seal: None,
            leaders: [digest(0); 2],
            rng,
        };
        trial.draw_juries();
        trial
    }

    /// Everyone in a small world. Otherwise neighbours on random rings, topped up at random.
    fn draw_juries(&mut self) {
        let voters = self.setting.voters;
        let mut ring: Vec<usize> = (0..voters).collect();
        if voters <= EXACT_VOTERS {
            self.honest.iter_mut().for_each(|peer| ring.iter().for_each(|&juror| peer.seat(juror)));
            return;
        }
        for _ in 0..JURY / 2 {
            self.rng.shuffle(&mut ring);
            for (place, &a) in ring.iter().enumerate() {
                let b = ring[(place + 1) % voters];
                for (listener, juror) in [(a, b), (b, a)] {
                    if let Some(peer) = self.honest.get_mut(listener) {
                        peer.seat(juror);
                    }
                }
            }
        }
        (0..self.honest.len()).for_each(|index| self.top_up(index, JURY));
    }

    /// Fills a jury up to `seats` with random voters.
    fn top_up(&mut self, index: usize, seats: usize) {
        let peer = &mut self.honest[index];
        while peer.jurors.len() < seats.min(self.setting.voters - 1) {
            let juror = self.rng.usize(..self.setting.voters);
            if juror != index {
                peer.seat(juror);
            }
        }
    }

    fn find_leaders(&mut self) {
        let mut holders = BTreeMap::<Digest, usize>::new();
        for set in self.honest.iter().filter_map(|peer| peer.voter.current().hold) {
            *holders.entry(set).or_default() += 1;
        }
        let mut sets: Vec<_> = holders.into_iter().collect();
        sets.sort_by_key(|&(_, count)| Reverse(count));
        self.leaders = [0, 1].map(|rank| sets.get(rank).map_or(digest(3), |&(set, _)| set));
    }

    fn move_cut(&mut self) {
        let mut order: Vec<usize> = (0..self.honest.len()).collect();
        let share = match self.setting.start {
            Start::TwoCuts => 0.15 + 0.2 * self.rng.f32(),
            Start::Ambush => 0.25,
            _ => return,
        };
        if self.setting.start == Start::Ambush {
            order.sort_by_key(|&index| {
                let Honest { voter, sealed, .. } = &self.honest[index];
                let backs = |stance| stance == self.first_seal.map(Stance::For);
                let ballot = voter.current();
                Reverse((sealed.is_some(), backs(ballot.commit), backs(ballot.ready)))
            });
        }
        let victims = (share * self.setting.voters as f32) as usize;
        for (rank, index) in order.into_iter().enumerate() {
            self.honest[index].cut_off = rank < victims;
        }
    }

    /// What the liars tell one listener, and the set that they claim to have sealed.
    fn lie_to(&self, index: usize) -> (Ballot, Option<Digest>) {
        let voter = &self.honest[index].voter;
        let [first, second] = self.leaders;
        let set = match self.setting.lie {
            Lie::Silent => None,
            Lie::Heckle => {
                let hold = Some(digest((index * 37 + voter.attempt() * 11) as u8));
                let unsure = Some(Stance::Unsure);
                return (Ballot { hold, ready: unsure, sure: false, commit: unsure }, None);
            }
            Lie::Flatter => voter.current().hold,
            Lie::Balance => Some(second),
            Lie::Betray => Some(if self.first_seal == Some(first) { second } else { first }),
        };
        (set.map(Ballot::sealed).unwrap_or_default(), set)
    }

    /// Brings some of a listener's seats up to date, and returns whether any changed. Liars are
    /// never late, nor cut off.
    fn listen(&mut self, index: usize) -> bool {
        let lie = self.lie_to(index);
        let (attempt, cut_off) = (self.honest[index].voter.attempt(), self.honest[index].cut_off);
        let mut news = false;
        for seat in 0..self.honest[index].jurors.len() {
            let juror = self.honest[index].jurors[seat];
            let (expected, word) = match self.honest.get(juror) {
                None => (juror < self.liars_end, (juror < self.liars_end).then_some(lie)),
                Some(juror) if juror.cut_off != cut_off => (false, None),
                Some(juror) => (true, (self.rng.f32() < HEARING).then(|| juror.word(attempt))),
            };
            let peer = &mut self.honest[index];
            peer.seats[seat].expected = expected;
            if let Some(word) = word {
                news |= (peer.seats[seat].ballot, peer.claims[seat]) != word;
                (peer.seats[seat].ballot, peer.claims[seat]) = word;
            }
        }
        news
    }

    fn act(&mut self, index: usize, tick: u32) {
        if self.honest[index].sealed.is_some() {
            return;
        }
        let idle = tick - self.honest[index].moved_at;
        let patience = self.patience * (1 + self.honest[index].voter.attempt().min(9) as u32);
        let stuck = tick.is_multiple_of(STUCK_TICKS) && self.setting.voters > EXACT_VOTERS;
        if stuck {
            if self.setting.redraw {
                let peer = &mut self.honest[index];
                (peer.jurors, peer.seats, peer.claims) = Default::default();
            }
            self.top_up(index, WIDE_JURY);
        }
        if !self.listen(index) && !stuck && idle != patience + 1 {
            return;
        }
        let peer = &mut self.honest[index];
        let before = *peer.voter.current();
        let benches = self.setting.benches(peer.seats.len());
        let verdict = match believed(&peer.claims, self.setting.voters) {
            Some(set) => Verdict::Seal(set),
            None => peer.voter.consider(&peer.seats, benches, idle > patience),
        };
        match verdict {
            Verdict::Seal(set) => {
                peer.sealed = Some(set);
                self.first_seal.get_or_insert(set);
            }
            Verdict::Retry(bound) => {
                let next = bound.unwrap_or_else(|| self.free_choice(index));
                let peer = &mut self.honest[index];
                peer.voter.retry(next);
                peer.seats.fill(Seat::default());
                peer.moved_at = tick;
            }
            _ if *peer.voter.current() != before => peer.moved_at = tick,
            Verdict::Wait | Verdict::Divided => {}
        }
    }

    /// The first suggestion that reaches a voter who is not bound. It takes a liar's, however unfair.
    fn free_choice(&self, index: usize) -> Digest {
        let peer = &self.honest[index];
        let attempt = peer.voter.attempt();
        let (suggesters, desperate) = self.coins[attempt];
        let silent = peer.seats.iter().filter(|seat| !seat.expected).count();
        if desperate && attempt >= DESPERATE_ATTEMPT && 8 * silent <= peer.seats.len() {
            return digest(0);
        }
        let suggestion = |voter: usize| match self.honest.get(voter) {
            Some(other) => other.suggestion(attempt).filter(|_| other.cut_off == peer.cut_off),
            None => self.lie_to(index).0.hold.filter(|_| voter < self.liars_end),
        };
        suggesters.into_iter().find_map(suggestion).unwrap_or_else(|| peer.everything())
    }
}

impl Honest {
    fn seat(&mut self, juror: usize) {
        if !self.jurors.contains(&juror) {
            self.jurors.push(juror);
            self.seats.push(Seat::default());
            self.claims.push(None);
        }
    }

    fn word(&self, attempt: usize) -> (Ballot, Option<Digest>) {
        let ballot = self.sealed.map(Ballot::sealed).or(self.voter.ballot(attempt).copied());
        (ballot.unwrap_or_default(), self.sealed)
    }

    /// Every parcel that it has heard of.
    fn everything(&self) -> Digest {
        let held = self.seats.iter().filter_map(|seat| seat.ballot.hold);
        digest(held.fold(0, |parcels, set| parcels | set.0[0]))
    }

    /// What it suggests for the attempt after `failed`, once it has got that far.
    fn suggestion(&self, failed: usize) -> Option<Digest> {
        let ready = match self.voter.ballot(failed)?.ready? {
            Stance::For(set) => set,
            Stance::Unsure => self.everything(),
        };
        let next = self.voter.ballot(failed + 1).and_then(|ballot| ballot.hold);
        Some(next.unwrap_or(ready))
    }
}
