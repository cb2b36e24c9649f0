//! Following a world from a checkpoint, on rounds that anyone may have supplied.
//!
//! This is no light client: it needs a checkpoint that is trusted, and then every parcel.

use std::sync::Arc;

use bytes::Bytes;

use crate::council::Notary;
use crate::ledger::Ledger;
use crate::memo::Shared;
use crate::params::SIGNATURE_US;
use crate::parcel::{Parcel, ParcelSet};
use crate::proof::{Proof, Sealed, Unproved};
use crate::sum::Sum;

/// Checks the rounds of one world, one after another.
#[derive(Default)]
pub struct Verifier {
    /// The last proof that held. Several rounds may share one.
    last: Option<Proof>,
}

impl Verifier {
    /// Checks that these are the parcels of the round after the ledger's head. No proof stands in for a
    /// publisher's signature.
    pub fn check(
        &mut self,
        checkers: (&mut Notary, &Shared),
        ledger: &Ledger,
        parcels: impl Iterator<Item = Bytes>,
        proof: Option<&Arc<Sum>>,
    ) -> Result<Sealed, Unproved> {
        self.check_knowing(checkers, ledger, (parcels, proof), (None, |_| false))
    }

    /// The same for a caller that may have a `known` proof of that round, and has checked some parcels in it.
    pub fn check_knowing(
        &mut self,
        (notary, shared): (&mut Notary, &Shared),
        ledger: &Ledger,
        (parcels, proof): (impl Iterator<Item = Bytes>, Option<&Arc<Sum>>),
        (known, is_checked): (Option<&Proof>, impl Fn(&Parcel) -> bool),
    ) -> Result<Sealed, Unproved> {
        let parcels: Option<Vec<_>> = parcels.map(|bytes| ledger.parse(bytes)).collect();
        let set = Arc::new(ParcelSet::from(parcels.ok_or(Unproved::False)?));
        if ledger.is_dictated(&set) {
            return Ok(Sealed { set, proof: None });
        }
        let round = ledger.head + 1;
        let fits = |it: &&Arc<Sum>| {
            it.statement.digest_in(round) == set.digest() && !ledger.is_recovering()
        };
        let sum = proof.filter(fits).ok_or(Unproved::False)?;
        let last = self.last.as_ref().filter(|it| it.sum() == sum);
        let known = known.filter(|it| it.statement == sum.statement);
        let proof = match last.or(known).filter(|it| it.would_seal(round)) {
            Some(proof) => proof.clone(),
            None => notary.prove(ledger.term(round), round, sum)?,
        };
        let new = Vec::from_iter(set.parcels().iter().filter(|it| !is_checked(it)).cloned());
        let new = if new.len() == set.parcels().len() { set.clone() } else { Arc::new(new.into()) };
        notary.spent_us += SIGNATURE_US * new.parcels().len() as u64;
        if !shared.verify_set(&ledger.scope(round), &new) {
            return Err(Unproved::False);
        }
        self.last = Some(proof.clone());
        Ok(Sealed { set, proof: Some(proof) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change::Slot;
    use crate::parcel::{Header, Item, ParcelId};
    use crate::sum::{Signer, Span, Statement};
    use crate::types::{Contact, Identity, Round, Scheme, World};
    use crate::vote::{Memory, Step};

    fn identity(number: u8) -> Identity {
        Identity::from_secret([number; 32])
    }

    /// A world whose only member and seat is peer 0.
    fn ledger() -> Ledger {
        let (id, addr) = (identity(0).id(), ([127, 0, 0, 1], 1).into());
        let key = Scheme::Bls.key(identity(0).vote_secret().unwrap());
        Ledger::founded(&World::new(id), &[(Contact { id, addr, relay: None }, key)], &[1; 32])
    }

    fn parcel(ledger: &Ledger, signer: u8, payload: &[u8]) -> Bytes {
        let (name, mut items) = (ParcelId { slot: Slot(0), index: 0 }, Vec::new());
        Item::Event(payload, None).write(&mut items);
        let header = Header { round: Round(1), name, sequence: 0, fraction: 0 };
        Parcel::sign(&ledger.scope(Round(1)).history, &identity(signer), header, &items).bytes
    }

    fn vote(ledger: &Ledger, signer: u8, parcel: &Bytes, edit: fn(&mut Statement)) -> Arc<Sum> {
        let digest = ParcelSet::from(vec![ledger.parse(parcel.clone()).unwrap()]).digest();
        let (round, step, anchor) = (Round(1), Step::Precommit, ledger.term(Round(1)).anchor);
        let mut statement = Statement { round, span: Span::ONE, attempt: 0, step, digest, anchor };
        edit(&mut statement);
        let (signer, seat) = (identity(signer), Signer { memory: Memory::Sure, times: 1, seat: 0 });
        let mut notary = Notary::new(ledger.world, Scheme::Bls);
        Arc::new(notary.sign(signer.vote_secret().unwrap(), statement, seat))
    }

    #[test]
    fn only_signed_parcels_under_their_own_proof_are_taken_and_a_proof_serves_no_later_round() {
        let (mut ledger, shared) = (Arc::new(ledger()), Shared::default());
        let (mut verifier, mut notary) =
            (Verifier::default(), Notary::new(ledger.world, Scheme::Bls));
        let mut check = |ledger: &Ledger, parcel: &Bytes, proof: Option<Arc<Sum>>| {
            let parcels = [parcel.clone()].into_iter();
            verifier.check((&mut notary, &shared), ledger, parcels, proof.as_ref())
        };
        let [real, other, forged] = [(0, b"real"), (0, b"else"), (1, b"real")]
            .map(|(signer, payload)| parcel(&ledger, signer, payload));
        let proof = vote(&ledger, 0, &real, |_| {});
        for (parcel, proof) in [
            (&real, None),
            (&other, Some(proof.clone())),
            (&real, Some(vote(&ledger, 1, &real, |_| {}))),
            (&real, Some(vote(&ledger, 0, &real, |it| it.step = Step::Prevote))),
            (&real, Some(vote(&ledger, 0, &real, |it| it.round = Round(2)))),
            (&forged, Some(vote(&ledger, 0, &forged, |_| {}))),
        ] {
            assert_eq!(check(&ledger, parcel, proof).err(), Some(Unproved::False));
        }
        let elsewhere = vote(&ledger, 0, &real, |it| it.anchor.chain[0] ^= 1);
        assert_eq!(check(&ledger, &real, Some(elsewhere)).err(), Some(Unproved::OtherHistory));

        let sealed = check(&ledger, &real, Some(proof.clone())).unwrap();
        let block = shared.apply(&mut ledger, sealed);
        assert_eq!(block.events()[0].payload, "real");
        assert_eq!(check(&ledger, &real, Some(proof)).err(), Some(Unproved::False));
    }

    #[test]
    fn what_is_known_is_not_checked_again_and_vouches_for_nothing_else() {
        let (ledger, shared) = (ledger(), Shared::default());
        let mut notary = Notary::new(ledger.world, Scheme::Bls);
        let [real, forged] = [0, 1].map(|signer| parcel(&ledger, signer, b"real"));
        let known = Proof::of(&vote(&ledger, 0, &real, |_| {}));
        let mut check = |parcel: &Bytes, signer| {
            let (proof, spent_us) = (vote(&ledger, signer, parcel, |_| {}), notary.spent_us);
            let served = ([parcel.clone()].into_iter(), Some(&proof));
            let known = (known.as_ref(), |it: &Parcel| it.bytes == real);
            let checked =
                Verifier::default().check_knowing((&mut notary, &shared), &ledger, served, known);
            (checked.map(|it| it.proof), notary.spent_us > spent_us)
        };
        assert_eq!(check(&real, 1), (Ok(known.clone()), false));
        assert_eq!([0, 1].map(|it| check(&forged, it).0), [const { Err(Unproved::False) }; 2]);
    }

    #[test]
    fn proofs_that_are_checked_together_cost_less_and_hide_no_false_one() {
        let (ledger, other) = (ledger(), ledger());
        let (term, parcel) = (ledger.term(Round(1)), parcel(&ledger, 0, b"real"));
        let first = vote(&ledger, 0, &parcel, |_| {});
        let verdicts = |signer, judged_in: &Ledger| {
            let sums = [first.clone(), vote(&ledger, signer, &parcel, |it| it.attempt = 1)];
            let mut notary = Notary::new(ledger.world, Scheme::Bls);
            notary.check_together(sums.iter().map(|it| (term, it)));
            let (spent_us, term) = (notary.spent_us, judged_in.term(Round(1)));
            let holds = sums.map(|it| notary.prove(term, Round(1), &it).is_ok());
            (holds, notary.spent_us > spent_us)
        };
        assert_eq!(verdicts(0, &ledger), ([true, true], false));
        assert_eq!(verdicts(1, &ledger), ([true, false], true));
        assert_eq!(verdicts(0, &other), ([true, true], true));
    }
}
