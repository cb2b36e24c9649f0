//! The owner's authority for an activation: its key, or else only what it has signed.
//!
//! An owner that keeps its key from the peer asks twice. It first [requests](Mandate::request) a trial, and gets a
//! draft. It then [signs](Mandate::sign) that, and the peer spreads the module and publishes the activation.

use bytes::Bytes;
use murmuration_chain::types::{BlobOffer, HistoryId, Identity, Signature, World};
use murmuration_module::ModuleId;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::envelope::pack;
use crate::terms::{Signed, Terms};
use crate::{GameError, millis};

/// A serial number is a date, and no later activation may have a lower one. This allows for a clock that was wrong.
const MOST_AHEAD_MS: u64 = 100 * 365 * 24 * 3600 * 1000;

/// How the outcome of a patch begins that some topics have taken, and others have refused.
pub const PARTLY_TAKEN: &str = "only some topics have taken the patch";

/// What lets a peer act for the owner.
pub struct Mandate(pub(crate) Authority);

pub(crate) enum Authority {
    Key(Box<Identity>),
    /// The owner has asked for a trial. If that passes, the draft is the only answer.
    Request(Signature, oneshot::Sender<Bytes>),
    Signed(Warrant),
}

/// All that a peer needs to activate one module.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Warrant {
    pub offer: BlobOffer,
    /// The activation's event.
    pub payload: Bytes,
}

impl Warrant {
    pub fn sign(world: &World, owner: &Identity, terms: Terms, history: Option<HistoryId>) -> Self {
        Self {
            offer: BlobOffer::sign(world, owner, terms.module),
            payload: terms.sign_in(history, world, owner),
        }
    }

    /// The only history in which it counts.
    pub fn history(&self) -> Option<HistoryId> {
        Signed::read(&self.payload)?.history
    }

    /// Its terms, if the world's owner has signed all of it.
    pub fn terms(&self, world: &World) -> Option<Terms> {
        Terms::in_event(world, (&self.payload, self.history()), 0)
            .filter(|it| it.module == self.offer.hash && self.offer.is_authentic(world))
    }
}

pub(crate) fn draft(world: &World, terms: Terms, history: Option<HistoryId>) -> Bytes {
    pack(&(world, terms, history)).into()
}

fn request_statement(module: ModuleId) -> Vec<u8> {
    pack(&("murmuration try module", module.0))
}

fn read<T: serde::de::DeserializeOwned>(bytes: &[u8], what: &str) -> Result<T, GameError> {
    postcard::from_bytes(bytes).map_err(|_| GameError::bad_request(format!("that is no {what}")))
}

impl Mandate {
    /// The key itself, for a peer of the owner's own.
    pub fn of_key(owner: &murmuration::OwnerKey) -> Self {
        Self(Authority::Key(owner.identity().into()))
    }

    /// The owner's request that a peer try a module. It allows nothing else.
    pub fn request(owner: &Identity, module: &[u8]) -> Bytes {
        pack(&owner.sign(&request_statement(ModuleId::of(module)))).into()
    }

    /// Reads a [request](Self::request). Its draft comes if the trial passes, and otherwise it is settled as refused.
    pub fn of_request(request: &[u8]) -> Result<(Self, oneshot::Receiver<Bytes>), GameError> {
        let (reply, draft) = oneshot::channel();
        Ok((Self(Authority::Request(read(request, "request for a trial")?, reply)), draft))
    }

    /// Signs a peer's draft, if that says no more than the owner has asked for. It may know its `world`.
    /// Nothing shows that a world has had no module yet, so only a peer that `is_own` is believed in that.
    pub fn sign(
        (owner, world): (&Identity, Option<&World>),
        draft: &[u8],
        (module, rescue): (&[u8], bool),
        is_own: bool,
    ) -> Result<Bytes, GameError> {
        let (named, terms, history): (World, Terms, _) = read(draft, "draft of an activation")?;
        let now_ms = millis(std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        // A world that was founded with no module takes its first one where its game was stored.
        let goes_back = terms.base.is_some_and(|it| it.replays || named.module().is_some());
        let why = if named.owner != owner.id() || world.is_some_and(|it| it.id() != named.id()) {
            "the peer is in another world than this owner's"
        } else if terms.module() != ModuleId::of(module) || terms.serial > now_ms + MOST_AHEAD_MS {
            "the peer has asked for the owner's signature on something else; use another peer"
        } else if goes_back && !rescue {
            "the peer says that its game never started, so activate with `rescue`"
        } else if terms.base.is_some() && !rescue && !is_own {
            "the peer says that the world has no rules yet, so activate at a peer of your own, with `--data` and no `--token`"
        } else {
            return Ok(pack(&Warrant::sign(&named, owner, terms, history)).into());
        };
        Err(GameError::bad_request(why))
    }

    /// Reads what [`sign`](Self::sign) has made.
    pub fn of_signed(signed: &[u8]) -> Result<Self, GameError> {
        Ok(Self(Authority::Signed(read(signed, "signed activation")?)))
    }

    /// Whether it is the word of this world's owner, and for this module.
    pub(crate) fn check(&self, world: &World, module: &[u8]) -> Result<(), GameError> {
        let is_owners = match &self.0 {
            Authority::Key(owner) => owner.id() == world.owner,
            Authority::Request(signature, _) => {
                world.owner.signed(&request_statement(ModuleId::of(module)), signature)
            }
            Authority::Signed(it) => {
                it.terms(world).is_some_and(|it| it.module() == ModuleId::of(module))
            }
        };
        is_owners
            .then_some(())
            .ok_or_else(|| GameError::bad_request("that is not the key of this world's owner"))
    }
}
