//! Plays a script with no network, in the ways in which peers differ, and compares the states.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use murmuration_chain::types::{Event, EventId, Identity, PeerId, Timestamp, World};
use murmuration_client::Presence;
use murmuration_client::showdown::Revealed;

use crate::context::millis;
use crate::envelope::{Body, Turn, wrap};
use crate::host::{Call, Host};
use crate::native::Native;
use crate::record::TimerId;
use crate::replica::Replica;
use crate::{GameError, News, Outcome, Versions};

pub(crate) enum Step {
    Play(PeerId, Bytes),
    Presence(PeerId, bool),
    Commit(PeerId, String, Bytes),
    Wait(u64),
    /// The owner activates the next version.
    Activate,
}

/// What happens in a made-up world, for [`check_determinism`].
pub struct Script<G>(Vec<Step>, PhantomData<G>);

/// How a script has ended.
#[derive(Debug)]
pub struct Checked<G> {
    /// The last state.
    pub state: G,
    /// What became of each move.
    pub outcomes: Vec<Outcome>,
    /// A hash of every state on the way. Pin it in a test, to notice when a version's rules change or differ
    /// between platforms.
    pub digest: String,
}

/// A made-up player's key.
pub fn player(name: &str) -> PeerId {
    PeerId(blake3::hash(name.as_bytes()).into())
}

impl<G> Default for Script<G> {
    fn default() -> Self {
        Self(Vec::new(), PhantomData)
    }
}

impl<G: Versions> Script<G> {
    /// A player makes a move.
    ///
    /// # Panics
    /// If JSON would not give the move back.
    pub fn play(self, player: PeerId, action: &G::Move) -> Self {
        self.then(Step::Play(player, G::move_as_json(action).expect("a move has JSON").into()))
    }

    /// A player joins.
    pub fn join(self, player: PeerId) -> Self {
        self.then(Step::Presence(player, true))
    }

    /// A player leaves.
    pub fn leave(self, player: PeerId) -> Self {
        self.then(Step::Presence(player, false))
    }

    /// A player commits to a value in an open showdown, and will reveal it.
    pub fn commit(self, player: PeerId, name: &str, value: &[u8]) -> Self {
        self.then(Step::Commit(player, name.into(), Bytes::copy_from_slice(value)))
    }

    /// World time passes.
    pub fn wait(self, time: Duration) -> Self {
        self.then(Step::Wait(millis(time)))
    }

    /// The owner activates the next version.
    pub fn activate(self) -> Self {
        self.then(Step::Activate)
    }

    fn then(mut self, step: Step) -> Self {
        self.0.push(step);
        self
    }
}

/// Plays a script three times from the game's oldest version, and fails at the first step after which the
/// states differ. The second run comes in a later second of the clock and predicts each move first. The third
/// loads a snapshot before each step.
pub fn check_determinism<G: Versions>(script: &Script<G>) -> Result<Checked<G>, GameError> {
    let mut host = Native::new(*G::ALL.start(), None)?;
    let Checked { outcomes, digest, .. } = check(&mut host, &script.0)?;
    Ok(Checked { state: host.state, outcomes, digest })
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Plain,
    Predicting,
    Reloading,
}

pub(crate) fn check(host: &mut dyn Host, steps: &[Step]) -> Result<Checked<()>, GameError> {
    let (mut hashes, mut outcomes) = (Vec::new(), Vec::new());
    for manner in [Manner::Plain, Manner::Predicting, Manner::Reloading] {
        if manner == Manner::Predicting {
            let past = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_millis();
            std::thread::sleep(Duration::from_millis((1001 - past).into()));
        }
        let mut run = Run::begin(host, manner)?;
        for step in 0..=steps.len() {
            step.checked_sub(1).map_or(Ok(()), |index| run.take(&steps[index]))?;
            let hash = run.hash()?;
            if manner == Manner::Plain {
                hashes.push(hash);
            } else if hashes[step] != hash {
                let fault = match manner {
                    Manner::Reloading => {
                        "a game that has loaded a snapshot differs; keep all that the rules use in the saved state"
                    }
                    _ => {
                        "a second run differs; use no clock, dice, hash order or variable outside the state"
                    }
                };
                return Err(GameError::Nondeterministic {
                    step,
                    position: run.replica.record.position,
                    fault,
                });
            }
        }
        outcomes = run.outcomes;
    }
    Ok(Checked { state: (), outcomes, digest: blake3::hash(hashes.as_flattened()).to_string() })
}

struct Run<'a> {
    host: &'a mut dyn Host,
    manner: Manner,
    owner: Identity,
    replica: Replica,
    now_ms: u64,
    committed: BTreeMap<TimerId, BTreeMap<PeerId, Bytes>>,
    outcomes: Vec<Outcome>,
}

impl<'a> Run<'a> {
    fn begin(host: &'a mut dyn Host, manner: Manner) -> Result<Self, GameError> {
        let owner = Identity::from_secret([7; 32]);
        let (mut replica, oldest) =
            (Replica::new(World::new(owner.id())), *host.versions().start());
        replica.begin(host, oldest)?;
        Ok(Self {
            host,
            manner,
            owner,
            replica,
            now_ms: 0,
            committed: BTreeMap::new(),
            outcomes: Vec::new(),
        })
    }

    fn snapshot(&mut self) -> Result<Vec<u8>, GameError> {
        Ok([self.replica.record.encode(), self.host.save()?].concat())
    }

    /// A hash of all that peers must agree on.
    fn hash(&mut self) -> Result<[u8; 32], GameError> {
        let mut agreed = self.snapshot()?;
        for news in self.replica.news.drain(..) {
            if let News::Move { outcome, .. } = news {
                if let Outcome::Illegal(reason) = &outcome {
                    agreed.extend(reason.bytes().chain([0]));
                }
                self.outcomes.push(outcome);
            }
        }
        Ok(blake3::hash(&agreed).into())
    }

    fn take(&mut self, step: &Step) -> Result<(), GameError> {
        if self.manner == Manner::Reloading {
            let snapshot = self.snapshot()?;
            self.replica.restore(self.host, &snapshot.into())?;
        }
        let (position, timestamp) = (self.replica.record.position + 1, Timestamp(0));
        let event = |broadcaster, payload| Event {
            position,
            id: EventId { timestamp, broadcaster, sequence: 0 },
            topic: None,
            payload,
        };
        match step {
            Step::Play(player, json) => {
                if self.manner == Manner::Predicting {
                    self.host.rebase(self.replica.record.version)?;
                    self.host.guess(
                        &mut self.replica.occasion(Some(*player)),
                        &Call::Move(json.clone()),
                    )?;
                }
                self.replica.event(self.host, self.now_ms, &event(*player, json.clone()))
            }
            &Step::Presence(peer, joined) => self.replica.presence(
                self.host,
                self.now_ms,
                Presence { position, timestamp, peer, joined },
            ),
            Step::Commit(player, name, value) => {
                let (id, terms) =
                    self.replica.record.open_showdown(name, Duration::from_millis(self.now_ms))?;
                if terms.players.is_empty() || terms.players.contains(player) {
                    self.committed.entry(id).or_default().entry(*player).or_insert(value.clone());
                }
                Ok(())
            }
            Step::Wait(ms) => self.wait(*ms),
            Step::Activate => {
                let owner = self.owner.id();
                let body = Body::activation(
                    &World::new(owner),
                    &self.owner,
                    self.replica.record.version + 1,
                );
                let turn = Turn { number: position.0, follows: 0, unsettled: position.0 };
                self.replica.event(self.host, self.now_ms, &event(owner, wrap(turn, &body)))
            }
        }
    }

    fn wait(&mut self, ms: u64) -> Result<(), GameError> {
        self.now_ms = self.now_ms.saturating_add(ms);
        while let Some(id) = self.replica.due(self.now_ms) {
            let revealed = self.replica.record.showdown(id).map(|_| {
                let values = self.committed.remove(&id).unwrap_or_default();
                let seed = (!values.is_empty()).then(|| blake3::hash(&id.1.to_le_bytes()).into());
                Revealed { values, withheld: Default::default(), seed }
            });
            self.replica.fire_with(self.host, revealed)?;
        }
        Ok(())
    }
}
