//! Permits on links, in a world that requires them.
//!
//! A permit follows the badge in the handshake. It is checked before the connection carries
//! anything, and again at every sweep, so that expiry and revocation close links that are open.

use murmuration_core::{Barred, Gate, PeerId, Permit, Validity, World};
use quinn_proto::VarInt;
use rustls::pki_types::CertificateDer;

use crate::lock;
use crate::owner::SharedGate;

/// A connection is closed with a reason's place in this list, counted from 1.
const REASONS: [Barred; 5] =
    [Barred::NoPermit, Barred::OtherPlayer, Barred::Forged, Barred::Expired, Barred::Revoked];

/// Who is at the far end, and when its permit holds.
pub type Guest = (PeerId, Option<Validity>);

pub struct PermitCheck {
    pub gate: SharedGate,
    /// What this peer shows to others.
    pub permit: Option<Permit>,
}

impl PermitCheck {
    pub fn new(world: &World, permit: Option<Permit>) -> Self {
        Self { gate: SharedGate::new(Gate::new(world).into()), permit }
    }

    /// Checks what the proven holder of a key showed in its handshake.
    pub fn admit(&self, holder: PeerId, shown: &[CertificateDer<'_>]) -> Result<Guest, Barred> {
        let permit = shown.get(1).and_then(|bytes| postcard::from_bytes::<Permit>(bytes).ok());
        let guest = (holder, lock(&self.gate).verify(holder, permit.as_ref())?);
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
