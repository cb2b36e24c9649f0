//! EpTO as published, as a baseline for the simulator: Matos, Mercier, Felber, Oliveira and
//! Pereira, "EpTO: An Epidemic Total Order Algorithm for Large-Scale Distributed Systems",
//! Middleware 2015.
//!
//! Each round, a peer sends every event that it heard in the last round to a few random peers. It
//! delivers an event once that has aged past a time to live, and nothing before it is still ageing.
//!
//! The paper's limits are left in plain sight. A peer that never hears of an event never knows. A
//! cut-off peer delivers a private history. Any peer can drag every clock. Traffic is the event
//! rate times the fanout times the rounds that an event lives.
//!
//! This is the core of commit `ed23ad7`, less what only a real peer needs. As in the paper it is
//! told the population. Events carry their signatures, but nobody here forges, so none is checked.

mod ball;
mod calls;
mod dissemination;
mod lemmas;
mod ordering;
mod peer;
#[cfg(test)]
mod tests;
mod view;
mod wire;

use std::collections::BTreeSet;
use std::sync::{Mutex, OnceLock};

use fastrand::Rng;
use murmuration_core::{Contact, Founder, PeerId, Record, RecoverError, World};

use crate::sim::{Boot, Node, Protocol};

/// The textbook protocol, for one simulation.
pub struct Textbook {
    population: usize,
    first_members: OnceLock<Vec<Contact>>,
    /// First members that have not started yet, and so have missed nothing.
    unstarted: Mutex<BTreeSet<PeerId>>,
}

impl Textbook {
    /// With its fanout and time to live sized for `population` peers.
    pub fn new(population: usize) -> Self {
        Self { population, first_members: OnceLock::new(), unstarted: Mutex::default() }
    }

    fn unstarted(&self) -> std::sync::MutexGuard<'_, BTreeSet<PeerId>> {
        self.unstarted.lock().expect("no holder of the lock panics")
    }
}

impl Protocol for Textbook {
    fn genesis(
        &self,
        _: murmuration_core::LedgerVersion,
        _: &World,
        members: &[Founder],
        _: [u8; 32],
    ) -> Vec<Vec<Record>> {
        let members = Vec::from_iter(members.iter().map(|member| member.0));
        self.first_members.get_or_init(|| members.clone());
        self.unstarted().extend(members.iter().map(|member| member.id));
        vec![Vec::new(); members.len()]
    }

    fn start(&self, mut boot: Boot) -> Result<Box<dyn Node>, RecoverError> {
        let seed = boot.seed.first_chunk().expect("a seed has 32 bytes");
        let mut rng = Rng::with_seed(u64::from_le_bytes(*seed));
        let first = self.unstarted().remove(&boot.config.identity.id()) || boot.config.found;
        if boot.config.roots.contacts.is_empty() {
            let members = self.first_members.get().into_iter().flatten().copied();
            boot.config.roots.contacts = rng.choose_multiple(members, view::VIEW_SIZE);
        }
        Ok(Box::new(peer::Peer::new(boot, self.population, first, rng)))
    }
}
