use std::collections::BTreeMap;

use super::*;
use crate::archive::Archive;
use crate::change::{Application, Change};
use crate::ledger::Ending;
use crate::params::{WINDOW, liars_borne};
use crate::parcel::{Header, Item, Parcel, ParcelId};
use crate::trusteeship::trustees;
use crate::types::codec::pack;
use crate::types::{Contact, Identity, Scheme, VoteSignature};

fn identity(number: u32) -> Identity {
    Identity::from_secret(blake3::hash(&number.to_le_bytes()).into())
}

fn contact(who: &Identity) -> Contact {
    Contact { id: who.id(), addr: ([127, 0, 0, 1], 1).into(), relay: None }
}

/// A ledger whose running members sign what they owe, and the archive of a peer that follows it.
struct Town {
    world: World,
    scheme: Scheme,
    ledger: Ledger,
    archive: Archive,
    running: BTreeMap<u32, Identity>,
}

impl Town {
    fn of(founders: u32, scheme: Scheme) -> Self {
        let running = BTreeMap::from_iter((0..founders).map(|it| (it, identity(it))));
        let founders =
            running.values().map(|it| (contact(it), scheme.key(it.vote_secret().unwrap())));
        let world = World::new(identity(u32::MAX).id());
        let ledger = Ledger::founded(&world, &Vec::from_iter(founders), &[1; 32]);
        Self { world, scheme, ledger, archive: Archive::default(), running }.fork(|_| true)
    }

    /// The same world, from here on with only some of its members.
    fn fork(&self, runs: impl Fn(u32) -> bool) -> Self {
        let (mut running, mut archive) = (self.running.clone(), Archive::default());
        running.retain(|&it, _| runs(it));
        archive.note(&self.ledger);
        Self {
            world: self.world.clone(),
            scheme: self.scheme,
            ledger: self.ledger.clone(),
            archive,
            running,
        }
    }

    fn round(&mut self, changes: &[(u32, Change)]) {
        let (ledger, mut parcels) = (&self.ledger, BTreeMap::new());
        let rules = (&ledger.world, self.scheme);
        for (number, who) in &self.running {
            let Some((slot, member)) = ledger.roster.find(who.id()) else { continue };
            let owed = ledger.trusteeship.endorsement(
                rules,
                (member, who.vote_secret().unwrap()),
                ledger.head,
            );
            let ready = (!member.is_candidate()).then_some(Change::Ready);
            let (own, mut items) = (changes.iter().filter(|it| it.0 == *number), Vec::new());
            let all = own.map(|it| it.1.clone()).chain(owed).chain(ready);
            all.for_each(|it| Item::Change(it).write(&mut items));
            let (round, sequence) = (ledger.head + 1, ledger.account(slot).sequence);
            let header = Header { round, name: ParcelId { slot, index: 0 }, sequence, fraction: 0 };
            if !items.is_empty() && member.is_active(round) {
                parcels.insert(slot, Arc::new(Parcel::sign(&[0; 32], who, header, &items)));
            }
        }
        self.ledger.apply(Arc::new(Vec::from_iter(parcels.into_values()).into()), self.scheme);
        self.archive.note(&self.ledger);
    }

    fn terms(&mut self, count: u64) {
        (0..count * WINDOW).for_each(|_| self.round(&[]));
    }

    fn join(&mut self, newcomers: impl IntoIterator<Item = u32>) {
        for number in newcomers {
            let (who, rules) = (identity(number), (&self.ledger.world, self.scheme));
            let application = Application::new(rules, &who, contact(&who), self.ledger.head, 0);
            self.round(&[(*self.running.keys().next().unwrap(), Change::Join(application.into()))]);
            self.running.insert(number, who);
        }
        self.terms(3);
    }

    /// They sign nothing after the round of their leaves.
    fn leave(&mut self, leavers: impl IntoIterator<Item = u32> + Clone) {
        let (rules, trusteeship) = ((&self.ledger.world, self.scheme), &self.ledger.trusteeship);
        let changes = leavers.clone().into_iter().flat_map(|it| {
            let word = trusteeship.resignation(rules, self.running[&it].vote_secret().unwrap());
            word.into_iter().chain([Change::Leave]).map(move |change| (it, change))
        });
        self.round(&Vec::from_iter(changes));
        leavers.into_iter().for_each(|it| _ = self.running.remove(&it));
        self.terms(3);
    }

    fn pin(&self) -> Pin {
        Pin::Trustees(self.ledger.pin().unwrap())
    }

    fn take(&self, descent: &mut Descent, bytes: &[u8]) -> Result<(), Malformed> {
        let mut notary = Notary::new(self.ledger.world, self.scheme);
        descent.take((&self.world, &mut notary), &unpack(bytes)?, |_| false)
    }

    fn page(&self, from: Round) -> Option<Vec<u8>> {
        Some(pack(&self.archive.page(&self.ledger, from)?))
    }

    fn descent(&self, pin: Pin) -> Option<Descent> {
        let (mut descent, mut last) = (Descent::new(pin), None);
        while descent.reach().is_none() && last.replace(descent.reached()) != last {
            let page = self.page(descent.reached())?;
            self.take(&mut descent, &page).ok()?;
        }
        descent.reach().map(|_| descent)
    }

    fn proves_its_checkpoints(&self, pin: Pin) -> bool {
        self.descent(pin)
            .is_some_and(|it| self.ledger.checkpoints().eq(it.checkpoints().iter().copied()))
    }
}

#[test]
fn no_draw_gives_liars_most_of_the_trustees() {
    for (percent, voters) in
        (0..=25).flat_map(|it| [600, 10_000, 1_000_000].map(|voters| (it, voters)))
    {
        let liars = liars_borne(voters, trustees(percent), voters * usize::from(percent) / 100);
        assert!(2 * liars <= trustees(percent), "{liars} at {percent}% of {voters}");
    }
}

#[test]
fn an_old_pin_leads_to_the_present_checkpoints_after_every_member_has_been_replaced() {
    let mut town = Town::of(200, Scheme::Insecure);
    let pin = town.pin();
    for first in (0..600).step_by(50) {
        town.join(first + 200..first + 250);
        town.leave(first..first + 50);
    }
    town.terms(50);
    assert!(town.ledger.checkpoints().count() > 1 && town.proves_its_checkpoints(pin));
    assert!(town.descent(pin).unwrap().keys_with(&[]) > 64);
    assert!(
        town.archive.page(&town.ledger, Round(0)).unwrap().end.is_none(),
        "it takes several pages"
    );
}

#[test]
fn the_last_friend_hands_over_alone_whenever_the_others_quit() {
    for moment in 0..WINDOW {
        let mut town = Town::of(1, Scheme::Insecure);
        let founding = Pin::Founding(town.ledger.founding());
        town.join(1..7);
        // The trustees are about to hand over to eight.
        let who = identity(7);
        let rules = (&town.ledger.world, town.scheme);
        let application = Application::new(rules, &who, contact(&who), town.ledger.head, 0);
        town.round(&[(0, Change::Join(application.into()))]);
        town.running.insert(7, who);
        (0..WINDOW + moment).for_each(|_| town.round(&[]));
        town.leave([0, 1, 2, 4, 5, 6, 7]);
        assert_eq!(town.ledger.trusteeship.sitting().unwrap().members.len(), 1, "at {moment}");
        assert!(town.proves_its_checkpoints(founding), "at {moment}");
    }
}

#[test]
fn no_page_with_a_changed_bit_proves_anything_else() {
    let mut town = Town::of(1, Scheme::Bls);
    let pin = Pin::Founding(town.ledger.founding());
    town.join(1..3);
    town.leave([0]);
    let (page, truth) =
        (town.page(Round(0)).unwrap(), Vec::from_iter(town.descent(pin).unwrap().marks()));
    for at in (0..page.len()).step_by(3) {
        let (mut forged, mut descent) = (page.clone(), Descent::new(pin));
        forged[at] ^= 1 << (at % 8);
        _ = town.take(&mut descent, &forged);
        assert!(descent.marks().all(|it| truth.contains(&it)), "byte {at}");
    }
}

#[test]
fn half_of_the_trustees_cannot_hand_over_and_the_world_then_starts_a_new_way() {
    let mut town = Town::of(4, Scheme::Insecure).fork(|it| it < 2);
    let old = town.pin();
    town.join(4..8);
    town.terms(41);
    let new = town.pin();
    town.terms(100);
    assert!(town.descent(old).is_none() && town.proves_its_checkpoints(new));
}

#[test]
fn rounds_that_end_early_take_nothing_from_the_time_to_sign_or_from_an_epoch() {
    let rounds = [0, 3].map(|early_of_four| {
        let mut town = Town::of(4, Scheme::Insecure).fork(|it| it < 2);
        let old = town.ledger.pin();
        town.join(4..8);
        let (began, mut seeds) = (town.ledger.head, Vec::new());
        while town.ledger.pin() == old {
            town.ledger.tempo.early += u64::from(town.ledger.head.0 % 4 < early_of_four);
            town.round(&[]);
            seeds.push(town.ledger.term(town.ledger.head + 1).council.seed);
        }
        seeds.dedup();
        assert!((2..=3).contains(&seeds.len()), "{} draws", seeds.len());
        town.ledger.head.since(began)
    });
    assert!(
        rounds[0] > 30 * WINDOW && rounds[1].abs_diff(4 * rounds[0]) <= 4 * WINDOW,
        "{rounds:?}"
    );
}

#[test]
fn a_signer_counts_once_and_a_minority_not_at_all() {
    let town = Town::of(3, Scheme::Bls);
    let (sitting, rules) =
        (town.ledger.trusteeship.sitting().unwrap(), (&town.ledger.world, town.scheme));
    let claim = Claim::Checkpoints(Round(32), [7; 32]);
    let holds = |signers: &[u16]| {
        let sign = |&place: &u16| {
            let id = sitting.members[usize::from(place) % 3].id;
            let who = town.running.values().find(|it| it.id().0.starts_with(&id)).unwrap();
            town.scheme
                .sign(who.vote_secret().unwrap(), &claim.message(rules.0, &sitting.mark().hash))
        };
        let signature = town.scheme.sum(signers.iter().map(sign)).unwrap();
        sitting.have_signed(
            rules,
            &claim,
            &Signed { signers: signers.to_vec(), resigned: Default::default(), signature },
        )
    };
    assert_eq!([&[0, 2][..], &[0], &[0, 0], &[0, 3]].map(holds), [true, false, false, false]);
}

/// A suspended peer resigns, and joins again with the same key.
#[test]
fn trustees_that_leave_and_return_in_turn_never_let_a_few_sign_for_all() {
    let mut town = Town::of(20, Scheme::Insecure);
    let pin = town.pin();
    for sleeper in 1..20 {
        town.leave([sleeper]);
        town.join([sleeper]);
    }
    town.terms(20);
    assert!(town.ledger.checkpoints().count() > 1 && town.proves_its_checkpoints(pin));
    let keys = town.descent(pin).unwrap().keys_with(&[]);
    assert!(keys > 8, "{keys} of 20 could have forged it");
}

#[test]
fn the_first_ticket_of_a_migrated_world_leads_to_its_present() {
    let (mut town, founder) = (Town::of(1, Scheme::Insecure), identity(0));
    let ending = Ending {
        present: (0..3).map(|it| identity(it).id()).collect(),
        round: Round(0),
        position: Default::default(),
        time: 0,
        last_event: None,
    };
    let key = town.scheme.key(founder.vote_secret().unwrap());
    town.ledger = Ledger::sequel(&town.world, (founder.id(), key), &ending, &[1; 32]);
    let (pin, mut town) = (town.pin(), town.fork(|_| true));
    town.join(1..3);
    assert!(town.pin() != pin && town.proves_its_checkpoints(pin));
}

#[test]
fn false_signatures_do_not_spoil_a_handover() {
    let mut town = Town::of(7, Scheme::Bls);
    let pin = town.pin();
    town.round(&[(6, Change::Leave)]);
    (1..WINDOW).for_each(|_| town.round(&[]));
    let other = town.scheme.sign(identity(0).vote_secret().unwrap(), b"other");
    let lie = |signature| Change::Endorse(Box::new((Round(WINDOW), signature)));
    town.round(&[(0, lie(other)), (2, lie(VoteSignature([[9; 16]; 3])))]);
    assert!(town.pin() != pin && town.proves_its_checkpoints(pin));
}

#[test]
fn a_founders_second_way_is_a_rival_that_takes_one_key_and_does_not_pass_a_later_pin() {
    let mut town = Town::of(1, Scheme::Insecure);
    let (founding, mut forged) = (town.pin(), town.fork(|_| true));
    town.join(1..12);
    let (early, later) = (town.descent(founding).unwrap(), town.pin());
    town.join(12..20);
    forged.join(100..120);
    let [truth, lie] = [&town, &forged].map(|it| it.descent(founding).unwrap());
    assert!(lie.is_rival_of(&truth) && !early.is_rival_of(&truth));
    assert_eq!([0, 1].map(|it| lie.keys_with(&[identity(it).id()])), [1, 2]);
    assert!(forged.descent(later).is_none());
}

#[test]
fn trustees_that_sign_on_after_their_handover_make_a_rival() {
    let mut town = Town::of(1, Scheme::Insecure);
    let (founding, mut forged) = (town.pin(), town.fork(|_| true));
    town.join(1..3);
    forged.terms(140);
    assert!(forged.descent(founding).unwrap().is_rival_of(&town.descent(founding).unwrap()));
}

#[test]
#[ignore = "a measurement"]
#[expect(clippy::disallowed_methods, reason = "it measures real time")]
fn print_what_a_handover_of_a_large_world_takes() {
    let mut town = Town::of(200, Scheme::Bls);
    let pin = town.pin();
    for first in (0..1000).step_by(50) {
        town.join(first + 200..first + 250);
        town.leave(first..first + 50);
    }
    let began = std::time::Instant::now();
    let steps = town.descent(pin).unwrap().path.len() - 1;
    let (took, saved) = (began.elapsed(), town.archive.take_unsaved().0);
    println!("{steps} handovers, each {} bytes and {:?}", saved[1].1.len(), took / steps as u32);
}
