//! What a peer shows after its badge: a certificate in a world that requires them, and then the
//! world's founding if it knows that.
//!
//! A certificate follows the badge in the handshake. It is checked before the connection carries
//! anything, and again at every sweep, so that expiry and revocation close links that are open.

use murmuration_core::{Barred, Certificate, Founding, Gate, PeerId, Validity, World};
use quinn_proto::VarInt;
use rustls::pki_types::CertificateDer;

use crate::lock;
use crate::net::shared::{SharedFounding, SharedGate};

/// A connection is closed with a reason's place in this list, counted from 1.
const REASONS: [Barred; 5] =
    [Barred::Uncertified, Barred::OtherPlayer, Barred::Forged, Barred::Expired, Barred::Revoked];

/// A connection to a peer of another founding is closed with this.
pub const OTHER_FOUNDING: VarInt = VarInt::from_u32(32);

/// Who is at the far end, and when the owner certified that.
pub type Guest = (PeerId, Option<Validity>);

pub struct CertificateCheck {
    pub gate: SharedGate,
    pub founding: SharedFounding,
    /// What this peer shows to others.
    pub certificate: Option<Certificate>,
}

impl CertificateCheck {
    pub fn new(world: &World, certificate: Option<Certificate>) -> Self {
        Self {
            gate: SharedGate::new(Gate::new(world).into()),
            founding: Default::default(),
            certificate,
        }
    }

    /// Whether the far end is known to be in a world that was founded from another copy of the same file.
    pub fn is_of_other_founding(&self, shown: &[CertificateDer<'_>]) -> bool {
        let theirs = shown.last().and_then(|bytes| bytes[..].try_into().ok()).map(Founding);
        theirs.zip(self.founding.get()).is_some_and(|(theirs, own)| theirs != *own)
    }

    /// Checks what the proven holder of a key showed in its handshake.
    pub fn admit(&self, holder: PeerId, shown: &[CertificateDer<'_>]) -> Result<Guest, Barred> {
        let certificate = shown.get(1).and_then(|bytes| Certificate::decode(bytes));
        let guest = (holder, lock(&self.gate).verify(holder, certificate.as_ref())?);
        self.may_stay(guest).map(|()| guest)
    }

    pub fn may_stay(&self, (holder, validity): Guest) -> Result<(), Barred> {
        lock(&self.gate).allows_link(holder, validity)
    }
}

pub fn code(reason: Barred) -> VarInt {
    REASONS.iter().position(|&known| known == reason).map_or(0, |at| at as u32 + 1).into()
}

pub fn reason(code: VarInt) -> Option<Barred> {
    REASONS.get(usize::try_from(code.into_inner()).ok()?.checked_sub(1)?).copied()
}
