//! Whether the certificates of the largest council fit a datagram, and which sums a tally keeps.

use super::*;
use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::ParcelSet;
use crate::chain::roster::Roster;
use crate::chain::sum::{Anchor, Signers, Span, Statement};
use crate::types::{Contact, PeerId, Round, Scheme, VoteSecret};
use crate::vote::{Memory, Step};

const SEATS: u16 = 2048;
const HUBS: usize = 90;
/// That of every seat.
const SECRET: VoteSecret = VoteSecret([0; 32]);

fn statement() -> Statement {
    Statement {
        round: Round(1),
        span: Span::ONE,
        attempt: 0,
        step: Step::Prevote,
        digest: ParcelSet::EMPTY,
        anchor: Anchor::default(),
    }
}

/// Whether a collector makes a certificate of true sums that list these votes.
fn certifies(liars_borne: usize, sums: Vec<Vec<(u16, Memory)>>) -> bool {
    let slots = (0..SEATS.into()).map(Slot).collect();
    let member = |seat: u16| {
        let id = PeerId(blake3::hash(&seat.to_le_bytes()).into());
        (Contact::unresolved(id), Scheme::Insecure.key(&SECRET))
    };
    let roster = Roster::founded(&Vec::from_iter((0..SEATS).map(member)), &[0; 32]);
    let council = Council::new(&roster, [0; 32], slots, liars_borne, 1);
    let (mut notary, mut tally) = (Notary::new([0; 32], Scheme::Insecure), Tally::default());
    for (from, votes) in (0..).zip(sums) {
        let sign = |(seat, memory)| {
            let signer = Signer { memory, times: 1, seat };
            (notary.sign(&SECRET, statement(), signer), [signer])
        };
        let votes = Vec::from_iter(votes.into_iter().map(sign));
        let sum = notary.add(votes.iter().map(|(vote, signer)| (vote, &signer[..]))).unwrap();
        tally.add_sum(Part::new(&council, from, Arc::new(sum), Trust::Vouched).unwrap());
    }
    let certificate = tally.certificate(Step::Prevote, &council, &mut notary);
    assert!(tally.forgers.is_empty());
    certificate.is_some()
}

/// The liars sign each vote with every memory. Each of their hubs lists some of those, and one seat of its own.
#[test]
fn lying_hubs_cannot_make_a_certificate_too_long() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (lists, shares) =
        (|| [&Memory::ALL[2..], &Memory::ALL].into_iter(), [1.0, 0.5, 0.1, 0.03, 0.01]);
    for (percent, borne) in [(10, 352), (25, 718)] {
        for (memories, share) in lists().flat_map(|it| shares.map(|share| (it, share))) {
            // No datagram holds all six memories of every liar.
            let share = if memories.len() > 4 { share / 4.0 } else { share };
            let mut seats = Vec::from_iter(0..SEATS);
            rng.shuffle(&mut seats);
            let (liars, honest) = seats.split_at(seats.len() * percent / 100);
            let (own, shared) = liars.split_at(HUBS * percent / 100);
            let mut sums = vec![Vec::new(); HUBS - own.len()];
            for &seat in honest {
                sums[rng.usize(..HUBS - own.len())].push((seat, Memory::Sure));
            }
            for &seat in own {
                let votes =
                    shared.iter().flat_map(|&it| memories.iter().map(move |&memory| (it, memory)));
                let votes = votes.filter(|_| rng.f64() < share);
                sums.push(votes.chain([(seat, Memory::Sure)]).collect());
            }
            assert!(certifies(borne, sums), "{percent}% of liars list {share} of their votes");
        }
    }
}

/// The sums after a power cut, if so many seats are back, mostly rebooted, and each has sent its vote to so many hubs.
fn after_a_power_cut(seats: u16, hubs: usize) -> Vec<Vec<(u16, Memory)>> {
    let (mut rng, mut sums) = (fastrand::Rng::with_seed(1), vec![Vec::new(); HUBS]);
    for seat in rng.choose_multiple(0..SEATS, seats.into()) {
        let memory = Memory::ALL[2 + rng.usize(..8).min(2)];
        rng.choose_multiple(0..HUBS, hubs).iter().for_each(|&it| sums[it].push((seat, memory)));
    }
    sums
}

#[test]
fn a_wary_quorum_fits_at_first_and_once_most_hubs_have_each_vote() {
    for (seats, hubs) in [(1368, 1), (1368, 3), (1368, 70), (1800, 10)] {
        assert!(certifies(352, after_a_power_cut(seats, hubs)), "{seats} seats at {hubs} hubs");
    }
}

#[test]
#[should_panic(expected = "it is too long")]
fn known_issue_a_bare_wary_quorum_fits_however_its_sums_overlap() {
    assert!(certifies(352, after_a_power_cut(1368, 10)), "it is too long");
}

/// A hub sends its checked sum only once, and that lacks the forger's vote.
#[test]
fn a_hubs_checked_sum_replaces_its_larger_unchecked_one() {
    let council = Ledger::of(3).term(Round(1)).council.clone();
    let part = |seats, trust| {
        let signers = (0..seats).map(|seat| Signer { memory: Memory::Sure, times: 1, seat });
        let mut notary = Notary::new([0; 32], Scheme::Insecure);
        let vote = notary.sign(&SECRET, statement(), signers.clone().next().unwrap());
        let sum = Sum { signers: Signers::pack(signers).unwrap(), ..vote };
        Part::new(&council, 0, Arc::new(sum), trust).unwrap()
    };
    let mut tally = Tally::default();
    tally.add_sum(part(3, Trust::Hearsay));
    tally.add_sum(part(2, Trust::Vouched));
    tally.drop_hearsay();
    assert_eq!(tally.sums.len(), 1);
}
