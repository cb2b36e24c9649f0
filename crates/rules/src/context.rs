//! What a rule is told, and what it can ask for besides changing the state.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;

use crate::{PeerId, Position, json};

/// Why the rules refuse a move. The reason is stored, and its player is given it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Illegal(pub String);

impl<T: Display> From<T> for Illegal {
    fn from(reason: T) -> Self {
        Self(reason.to_string())
    }
}

/// All that a rule may use besides the state. `T` is the game's [`Timer`](crate::Rules::Timer).
///
/// What a rule asks for here happens only if the rule succeeds.
#[derive(Debug)]
pub struct Context<T = ()> {
    /// Whose move, join or leave this is. Keep what a player owns under this. It is empty in other rules.
    pub account: String,
    /// The key of that player's peer. It is zero in other rules.
    pub player: PeerId,
    /// The world's time.
    pub now: Duration,
    /// The position of this move, join or leave, or else of the last one.
    pub position: Position,
    /// Which of the game's [topics](crate::Rules::TOPICS) this state belongs to, if it has any.
    pub topic: Option<String>,
    /// The result of a showdown or a draw, in the timer that ends it.
    pub revealed: Option<Revealed>,
    /// The account of each key in that result.
    pub accounts: BTreeMap<PeerId, String>,
    dice: Option<fastrand::Rng>,
    pub(crate) timers: Vec<(Wish, T)>,
    pub(crate) told: Vec<Vec<u8>>,
}

/// The result of a showdown. That of a draw has no `values`, and `withheld` has the dealers whose silence made it start again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revealed {
    /// What each player committed to and revealed in time.
    pub values: BTreeMap<PeerId, Bytes>,
    /// Those who committed and did not reveal. They may have seen the others' values first, so make this no better
    /// than losing.
    pub withheld: BTreeSet<PeerId>,
    /// Random bytes that nobody knew while commitments were open, if one of `values` is an honest player's. There
    /// are none if nobody revealed.
    pub seed: Option<[u8; 32]>,
}

impl Revealed {
    /// A die's face from 1 to `sides`: the seed as a big-endian number, modulo `sides`, plus one.
    ///
    /// # Panics
    /// If `sides` is zero.
    pub fn roll(&self, sides: u32) -> Option<u32> {
        let sides = u64::from(sides);
        let rest = self.seed?.into_iter().fold(0, |rest, it| (rest * 256 + u64::from(it)) % sides);
        Some(rest as u32 + 1)
    }
}

/// When a rule wants a timer.
#[derive(Debug, Serialize)]
pub(crate) struct Wish {
    after_ms: u64,
    showdown: Option<Terms>,
    draw: bool,
}

#[derive(Debug, Serialize)]
struct Terms {
    name: String,
    reveal_ms: u64,
    players: BTreeSet<PeerId>,
    deposit: bool,
}

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

impl<T> Context<T> {
    /// The context of a rule that `player` has set off, if any did. A game needs this only in its tests.
    pub fn new(player: Option<PeerId>, now: Duration, position: Position) -> Self {
        Self {
            account: player.map(|it| it.to_string()).unwrap_or_default(),
            player: player.unwrap_or(PeerId([0; 32])),
            now,
            position,
            topic: None,
            revealed: None,
            accounts: BTreeMap::new(),
            dice: None,
            timers: Vec::new(),
            told: Vec::new(),
        }
    }

    /// Fires `timer` after `delay` of world time, which counts in milliseconds and is at least one.
    pub fn after(&mut self, delay: Duration, timer: T) {
        self.timers.push((Wish { after_ms: millis(delay), showdown: None, draw: false }, timer));
    }

    /// Fires `timer` about one delivery later, with a seed that this rule's player can neither foresee nor choose. It can
    /// then call [`random`](Self::random) and [`roll`](Self::roll). Take any price now, since other moves may come between.
    pub fn draw(&mut self, timer: T) {
        self.timers.push((Wish { after_ms: 0, showdown: None, draw: true }, timer));
    }

    /// The next random number, from 0 up to but not including 1.
    ///
    /// # Panics
    /// Unless this is the timer of a [draw](Self::draw), or of a showdown that has a seed.
    #[track_caller]
    pub fn random(&mut self) -> f64 {
        self.dice().f64()
    }

    /// The next throw of a die, from 1 to `sides`.
    ///
    /// # Panics
    /// As [`random`](Self::random) does, or if `sides` is zero.
    #[track_caller]
    pub fn roll(&mut self, sides: u32) -> u32 {
        assert!(sides > 0, "a die has at least one side");
        self.dice().u32(1..=sides)
    }

    #[track_caller]
    fn dice(&mut self) -> &mut fastrand::Rng {
        let seed = self.revealed.as_ref().and_then(|it| it.seed?.first_chunk().copied());
        let seed = seed.expect("this rule has no seed; call `ctx.draw`, and roll in its timer");
        self.dice.get_or_insert_with(|| fastrand::Rng::with_seed(u64::from_le_bytes(seed)))
    }

    /// Opens a showdown, for sealed bids. The `players`, or anyone if there are none, have the first
    /// of the two times to commit to a value, and their peers have the second to reveal it. Then `timer` fires,
    /// with [`revealed`](Self::revealed).
    pub fn showdown(
        &mut self,
        name: impl Into<String>,
        [commit, reveal]: [Duration; 2],
        players: impl IntoIterator<Item = PeerId>,
        timer: T,
    ) {
        let players = players.into_iter().collect();
        let terms = Terms { name: name.into(), reveal_ms: millis(reveal), players, deposit: false };
        self.timers
            .push((Wish { after_ms: millis(commit), showdown: Some(terms), draw: false }, timer));
    }

    /// The same, and a commitment counts only if [`Rules::committed`](crate::Rules::committed) takes it.
    pub fn showdown_with_deposit(
        &mut self,
        name: impl Into<String>,
        times: [Duration; 2],
        players: impl IntoIterator<Item = PeerId>,
        timer: T,
    ) {
        self.showdown(name, times, players, timer);
        let terms = self.timers.last_mut().and_then(|it| it.0.showdown.as_mut());
        terms.expect("it was just opened").deposit = true;
    }

    /// Tells the player's screen what has happened.
    ///
    /// # Panics
    /// If `news` has no JSON. Like any panic in a rule, that undoes the rule.
    #[track_caller]
    pub fn tell(&mut self, news: impl Serialize) {
        self.told.push(json::write(&news).expect("what a rule tells has JSON"));
    }

    /// Writes a line to the log of the program that runs the rule. `println!` prints nothing in a module.
    pub fn log(&self, line: impl Display) {
        #[cfg(target_arch = "wasm32")]
        crate::guest::log(&line.to_string());
        #[cfg(not(target_arch = "wasm32"))]
        eprintln!("{line}");
    }

    /// Runs the migration to an older version than the newest, whose timers have another type.
    pub(crate) fn lend<U, R>(&self, work: impl FnOnce(&mut Context<U>) -> R) -> (R, Context<U>) {
        let mut lent =
            Context { topic: self.topic.clone(), ..Context::new(None, self.now, self.position) };
        (work(&mut lent), lent)
    }
}
