//! The one definition of *sealed*: a round is sealed once there is a [`Proof`] for it.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::council::{Notary, Term, Verdict};
use crate::parcel::ParcelSet;
use crate::sum::{Statement, Sum};
use crate::types::Round;
use crate::vote::Step;

impl Statement {
    /// Whether a certificate of this statement is a proof. No other code decides which votes seal.
    pub fn seals(&self) -> bool {
        matches!(self.step, Step::Precommit | Step::Fast)
    }
}

/// A certificate that has been checked, and that seals its rounds. It is stored and sent as its sum, and
/// only a peer's own log is decoded straight into one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Proof(Arc<Sum>);

/// A round that may be applied.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// Its parcels.
    pub set: Arc<ParcelSet>,
    /// Its proof, unless the owner dictated it.
    pub proof: Option<Proof>,
}

/// Why a round is not taken to be sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproved {
    /// The council has signed it in another history, and so has broken its word.
    #[error("the round was sealed in another history")]
    OtherHistory,
    /// Whoever supplied it has lied.
    #[error("the round's proof or one of its parcels is false")]
    False,
}

impl Proof {
    /// The proof that a certificate is, if it seals. The caller has checked the certificate, or added it up.
    pub fn of(certificate: &Arc<Sum>) -> Option<Self> {
        certificate.statement.seals().then(|| Self(certificate.clone()))
    }

    /// The certificate, as it is sent.
    pub fn sum(&self) -> &Arc<Sum> {
        &self.0
    }
}

impl Deref for Proof {
    type Target = Sum;
    fn deref(&self) -> &Sum {
        &self.0
    }
}

impl Sum {
    /// Whether it would seal `round`, if it is a certificate.
    pub fn would_seal(&self, round: Round) -> bool {
        self.statement.seals() && self.statement.rounds().any(|its| its == round)
    }
}

impl Notary {
    /// Checks that a sum from anyone seals a round of this term.
    pub fn prove(&mut self, term: &Term, round: Round, sum: &Arc<Sum>) -> Result<Proof, Unproved> {
        match sum.would_seal(round).then(|| self.judge(term, sum)) {
            Some(Verdict::Certificate) => Ok(Proof(sum.clone())),
            Some(Verdict::OtherHistory) => Err(Unproved::OtherHistory),
            Some(Verdict::False) | None => Err(Unproved::False),
        }
    }
}
