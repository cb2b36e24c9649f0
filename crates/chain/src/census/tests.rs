//! Hours of churn, losses and rejoining, at every size, with the members as mere numbers.

use super::*;
use crate::draw::Succession;
use crate::roster::Roster;
use crate::types::{Contact, PeerId, Scheme, VoteSecret};
use crate::vote::Thresholds;

const TERMS_PER_HOUR: u64 = 1125;
const SIZES: [usize; 7] = [10, 19, 20, 100, 2048, 3000, 10_000];

/// A world in which a tenth of the first members lie and never go, unless a test says so.
struct Crowd {
    census: Census,
    members: usize,
    terms: u64,
    /// The percentage of the members that depart each minute. Half crash, and each is replaced.
    churn_percent: u64,
    /// The newcomers that will arrive in the next term.
    arriving: usize,
    rng: fastrand::Rng,
}

impl Crowd {
    fn new(members: usize, churn_percent: u64) -> Self {
        let census = Census::new(&World::new(PeerId([0; 32])), members);
        let rng = fastrand::Rng::with_seed(members as u64);
        Self { census, members, terms: 0, churn_percent, arriving: 0, rng }
    }

    fn term(&mut self, joined: usize, left: usize, evicted: usize) {
        self.members = self.members + joined - left - evicted;
        self.terms += 1;
        self.census.end_term(Some(Round(self.terms * WINDOW)), self.members, evicted);
    }

    /// Runs for some terms, and returns the fewest liars that were borne with every place filled.
    fn run(&mut self, terms: u64) -> usize {
        let mut fewest = usize::MAX;
        for _ in 0..terms {
            let per_term = self.members as u64 * self.churn_percent * 60 / 100;
            let going = ((per_term + self.rng.u64(..TERMS_PER_HOUR)) / TERMS_PER_HOUR) as usize;
            let crashed = (0..going).filter(|_| self.rng.bool()).count();
            let joined = std::mem::replace(&mut self.arriving, going);
            self.term(joined, going - crashed, crashed);
            fewest = fewest.min(self.census.liars(self.members + going - crashed));
        }
        let joined = std::mem::take(&mut self.arriving);
        self.term(joined, 0, 0);
        fewest
    }

    fn lose_35_percent(&mut self) {
        self.term(0, 0, (self.members * 35 + 50) / 100);
    }

    fn liars(&self) -> usize {
        self.census.liars(self.members)
    }
}

#[test]
fn two_losses_within_an_hour_leave_every_liar_counted_for_an_hour_more() {
    for (size, churn) in SIZES.into_iter().flat_map(|size| [(size, 0), (size, 5)]) {
        for (before, between) in [(0, 10), (TERMS_PER_HOUR, TERMS_PER_HOUR), (279, TERMS_PER_HOUR)]
        {
            let mut crowd = Crowd::new(size, churn);
            crowd.run(before);
            for terms in [between, TERMS_PER_HOUR - 4] {
                crowd.lose_35_percent();
                assert!(crowd.liars() >= size / 10, "{size} members, {churn}% churn");
                // Of four members one is sometimes away, and three bear no liar.
                let is_tiny = crowd.members == 4 && churn > 0;
                assert!(crowd.run(terms) >= size / 10 || is_tiny, "{size} members, {churn}% churn");
            }
        }
    }
}

#[test]
fn where_everyone_sits_a_quorum_outlives_each_of_two_losses() {
    for size in 10..=2048 {
        let mut crowd = Crowd::new(size, 0);
        for _ in 0..2 {
            let council = Thresholds { seats: crowd.members, liars: crowd.liars(), rollbacks: 0 };
            crowd.lose_35_percent();
            assert!(crowd.members >= council.quorum(), "{size} members");
            assert_eq!(crowd.liars(), size / 10);
        }
    }
}

#[test]
fn liars_that_leave_and_join_again_do_not_replace_the_evicted() {
    for (size, churn) in SIZES.into_iter().flat_map(|size| [(size, 0), (size, 5)]) {
        let (mut crowd, liars) = (Crowd::new(size, churn), size / 10);
        // They are away during the loss, and later go by turns politely and by falling silent.
        crowd.term(0, liars, 0);
        crowd.lose_35_percent();
        for turn in 0..20 {
            crowd.run(5 * turn);
            crowd.term(liars, 0, 0);
            assert!(crowd.liars() >= liars, "{size} members, {churn}% churn, turn {turn}");
            let silent = liars * (turn as usize % 2);
            crowd.term(0, liars - silent, silent);
        }
    }
}

#[test]
fn ordinary_churn_adds_at_most_a_hundredth_and_losses_are_forgotten_in_spite_of_it() {
    let mut crowd = Crowd::new(10_000, 5);
    crowd.run(10 * TERMS_PER_HOUR);
    assert!((1000..=1010).contains(&crowd.liars()), "{}", crowd.liars());
    crowd.lose_35_percent();
    crowd.run(TERMS_PER_HOUR * 9 / 4 + 20);
    assert!((650..=657).contains(&crowd.liars()), "{}", crowd.liars());
}

#[test]
fn churn_after_half_have_left_politely_adds_little() {
    let mut crowd = Crowd::new(10_000, 5);
    crowd.term(0, 5000, 0);
    assert_eq!(crowd.liars(), 500);
    crowd.run(TERMS_PER_HOUR);
    assert!(crowd.liars() <= 710, "{}", crowd.liars());
}

#[test]
fn the_evicted_who_return_are_counted_once() {
    let mut crowd = Crowd::new(1000, 0);
    for _ in 0..10 {
        crowd.lose_35_percent();
        crowd.term(350, 0, 0);
        assert_eq!(crowd.liars(), 100);
    }
}

#[test]
fn a_world_whose_players_keep_crashing_keeps_a_quorum_down_to_two() {
    let mut crowd = Crowd::new(2048, 0);
    while crowd.members > 2 {
        let council = Thresholds { seats: crowd.members, liars: crowd.liars(), rollbacks: 0 };
        crowd.term(0, 0, (crowd.members / 4).max(1));
        assert!(crowd.members >= council.quorum(), "{council:?}");
    }
}

/// Where the council is a sample, the same liars would fill more of its seats as honest members left.
#[test]
fn polite_leaves_after_a_loss_never_raise_the_liars_that_a_council_bears() {
    let founder = |index: u32| {
        let key = *blake3::hash(&index.to_le_bytes()).as_bytes();
        let contact = Contact { id: PeerId(key), addr: ([127, 0, 0, 1], 1).into(), relay: None };
        (contact, Scheme::Insecure.key(&VoteSecret(key)))
    };
    let mut roster = Roster::founded(&Vec::from_iter((0..10_000).map(founder)), &[0; 32]);
    let mut succession = Succession::new(&World::new(PeerId([0; 32])), 10_000);
    let mut shrink_to = |members: u32, is_eviction: bool| {
        let gone = roster.dismiss_all(Round(WINDOW), |slot, _| slot.0 >= members);
        succession.count(&roster, Some(Round(WINDOW)), if is_eviction { gone } else { 0 });
        succession.draw(&roster, [0; 32]).thresholds().liars
    };
    let mut borne = shrink_to(6500, true);
    assert_eq!(borne, 474);
    for members in [6499, 5000, 3000, 2049, 2048, 1000, 10, 2, 1] {
        let now = shrink_to(members, false);
        assert!(now <= std::mem::replace(&mut borne, now), "{members} members");
    }
}

/// As many join as leave politely in one term. Until the newcomers are ready, the liars are a larger
/// share of the candidates, though still a tenth of the voters.
#[test]
fn a_council_that_is_drawn_while_newcomers_replace_leavers_bears_the_liars_among_the_candidates() {
    use crate::change::{Application, Change, Slot};
    use crate::gate::Gate;
    use crate::types::Identity;
    let (world, scheme, seed) = (World::new(PeerId([0; 32])), Scheme::Insecure, [0; 32]);
    let identity = |number: u32| Identity::from_secret(blake3::hash(&number.to_le_bytes()).into());
    let founder = |number| {
        let identity = identity(number);
        (Contact::unresolved(identity.id()), scheme.key(identity.vote_secret().unwrap()))
    };
    let mut roster = Roster::founded(&Vec::from_iter((0..10_000).map(founder)), &seed);
    let (mut succession, mut gate) = (Succession::new(&world, 10_000), Gate::new(&world));
    let first = succession.draw(&roster, seed);
    for number in 0..4000 {
        let (new, id) = (identity(10_000 + number), world.id());
        let contact = Contact::unresolved(new.id());
        let join = Change::Join(Application::new((&id, scheme), &new, contact, Round(0), 0).into());
        for change in [join, Change::Leave] {
            roster
                .apply((&id, &mut gate, scheme), (Round(1), &seed), Slot(number), &change)
                .unwrap();
        }
    }
    succession.count(&roster, Some(Round(WINDOW)), 0);
    succession.next(&roster, &first, Round(WINDOW), &[1; 32]);
    let liars = succession.successors.expect("the council is worn").thresholds().liars;
    let risk: f64 = params::draw_chances(6000, 1000, 2048)[liars + 1..].iter().sum();
    assert_eq!((roster.voters().count(), roster.candidates().count()), (10_000, 6000));
    assert!(
        risk < params::DRAW_RISK,
        "it bears {liars}, and one draw seats more with chance {risk:.2}"
    );
}
