//! Showdowns and accounts, with no network: a snapshot and the later events give the result.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::*;
use murmuration_client::Delivery;
use serde::{Deserialize, Serialize};

use crate::envelope::{Body, Turn, mark, wrap};
use crate::host::Host;
use crate::native::Native;
use crate::outbox::Outbox;
use crate::player::{Player, Secrets};
use crate::{Context, Illegal, Rules};

const STEP: Duration = Duration::from_secs(10);

/// One showdown, which the world begins with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Auction {
    bids: Vec<(String, Option<Bytes>)>,
    seed: Option<[u8; 32]>,
}

impl Rules for Auction {
    type Move = ();
    type Timer = ();

    fn check(&self, _: &Context, (): &()) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, _: &mut Context, (): ()) {}

    fn start(&mut self, ctx: &mut Context) {
        ctx.showdown("lot", [STEP; 2], [], ());
    }

    fn timer(&mut self, ctx: &mut Context, (): ()) {
        let result = ctx.revealed.take().unwrap();
        let bid = |(key, account): (_, &String)| (account.clone(), result.values.get(key).cloned());
        (self.bids, self.seed) = (ctx.accounts.iter().map(bid).collect(), result.seed);
        self.bids.sort();
    }
}

/// A session with no peer.
pub(crate) struct Device<G> {
    pub player: Player,
    pub host: Native<G>,
}

impl<G: Rules> Device<G> {
    pub fn new(key: u8, account: Option<&str>, outbox: Outbox, snapshot: Option<&Bytes>) -> Self {
        let (owner, id) = (Identity::from_secret([0; 32]), PeerId([key; 32]));
        let world = World::new(owner.id());
        let plain = || Certificate::sign(&world, &owner, id, Date(1), STEP);
        let certificate = account.map(|it| plain().with_account(&world, &owner, it).unwrap());
        let secrets = Secrets { lasting: [key; 32], random: [key; 32] };
        let mut player = Player::new((&world, None), (id, certificate), secrets, outbox);
        let mut host = Native::new(1, None).unwrap();
        match snapshot {
            Some(it) => player.replica.restore(&mut host, it).unwrap(),
            None => player.replica.begin(&mut host, 1).unwrap(),
        }
        Self { player, host }
    }

    pub fn apply(&mut self, broadcaster: PeerId, time_ms: u64, payload: Bytes) {
        let id = EventId { timestamp: Timestamp(0), broadcaster, sequence: 0 };
        let event = Event { position: self.player.position() + 1, id, topic: None, payload };
        self.player.apply(&mut self.host, time_ms, &Delivery::Event(event)).unwrap();
    }

    pub fn snapshot(&mut self) -> Bytes {
        [self.player.replica.record.encode(), self.host.save().unwrap()].concat().into()
    }
}

/// The whole stream is applied to one game, and each player knows only that game's latest snapshot.
struct Room(Device<Auction>);

impl Room {
    fn new() -> Self {
        Self(Device::new(0, None, Outbox::default(), None))
    }

    /// A player comes, perhaps bids, and publishes all that is due at that time.
    fn visit(&mut self, key: u8, account: Option<&str>, bid: Option<&[u8]>, time: Duration) {
        let snapshot = self.0.snapshot();
        let mut it = Device::<Auction>::new(key, account, Outbox::default(), Some(&snapshot));
        it.player.ledger_version = LedgerVersion::V2;
        bid.into_iter().for_each(|bid| _ = it.player.commit("lot", bid, time).unwrap());
        for _ in 0..2 {
            let envelopes = it.player.take_envelopes().into_iter().map(|it| it.1);
            for payload in it.player.take_showdown_events(time).into_iter().chain(envelopes) {
                for game in [&mut it, &mut self.0] {
                    game.apply(PeerId([key; 32]), time.as_millis() as u64, payload.clone());
                }
            }
        }
        assert_eq!(it.snapshot(), self.0.snapshot());
    }

    fn close(mut self) -> Auction {
        let mut late = Device::new(0, None, Outbox::default(), Some(&self.0.snapshot()));
        [&mut late, &mut self.0]
            .map(|it| it.player.replica.fire(&mut it.host))
            .into_iter()
            .for_each(Result::unwrap);
        assert_eq!(late.host.state, self.0.host.state);
        late.host.state
    }
}

#[test]
fn each_accounts_first_bid_counts_and_a_snapshot_is_all_that_a_player_needs_to_reveal_it() {
    for seed in 0..30 {
        let (mut rng, mut room) = (fastrand::Rng::with_seed(seed), Room::new());
        let account = |key: u8| ["ann", "bob", "cat"][usize::from(key % 3)];
        let (mut firsts, away) = (BTreeMap::new(), rng.u8(1..=6));
        for bid in 0..8 {
            let key = rng.u8(1..=6);
            room.visit(key, Some(account(key)), Some(&[bid]), Duration::ZERO);
            let revealed = (key != away).then(|| Bytes::from(vec![bid]));
            firsts.entry(account(key).to_owned()).or_insert(revealed);
        }
        (1..=6)
            .filter(|&it| it != away)
            .for_each(|it| room.visit(it, Some(account(it)), None, STEP));
        assert_eq!(room.close().bids, Vec::from_iter(firsts), "seed {seed}");
    }
}

#[test]
fn a_second_device_that_cheats_changes_neither_its_accounts_bid_nor_the_seed() {
    let [honest, cheated] = [false, true].map(|cheats| {
        let mut room = Room::new();
        room.visit(1, Some("ann"), Some(b"90"), Duration::ZERO);
        room.visit(2, Some("ann"), None, Duration::ZERO);
        let (second, record) = (PeerId([2; 32]), &room.0.player.replica.record);
        let event =
            record.bids.values().next().unwrap().tally.commitment(second, &[2; 32], [0; 16], b"5");
        if cheats {
            room.0.apply(second, 0, event);
        }
        (1..=2).for_each(|it| room.visit(it, Some("ann"), None, STEP));
        room.close()
    });
    assert_eq!(honest, cheated);
}

#[test]
fn a_bid_counts_for_the_account_that_its_key_had_when_it_committed() {
    let mut room = Room::new();
    room.visit(1, None, Some(b"5"), Duration::ZERO);
    room.visit(1, Some("ann"), None, STEP);
    assert_eq!(room.close().bids, [(PeerId([1; 32]).to_string(), Some("5".into()))]);
}

#[test]
fn a_banned_keys_bid_does_not_count_for_its_old_account() {
    let mut room = Room::new();
    room.visit(1, Some("ann"), None, Duration::ZERO);
    let (world, owner) = (&room.0.player.replica.world, Identity::from_secret([0; 32]));
    let ban = Body::Ban(Revocation::sign(world, &owner, PeerId([1; 32]), Date(1)).into());
    room.0.apply(PeerId([2; 32]), 0, wrap(Turn::ANY, &ban));
    room.visit(1, None, Some(b"5"), Duration::ZERO);
    assert_eq!(room.close().bids, [(PeerId([1; 32]).to_string(), None)]);
}

#[test]
fn a_player_with_an_account_plays_on_when_the_ledger_moves_to_version_2() {
    let mut it = Device::<Auction>::new(1, Some("ann"), Outbox::default(), None);
    for version in [LedgerVersion::V1, LedgerVersion::V2] {
        it.player.ledger_version = version;
        it.player.play("null".into()).unwrap();
        while let Some((_, payload)) = it.player.take_envelopes().pop() {
            it.apply(it.player.id, 0, payload);
            it.player.settle();
        }
        assert_eq!(it.player.unsettled(), 0);
    }
}

#[test]
fn a_snapshot_of_the_second_edition_is_pinned() {
    let mut room = Room::new();
    room.visit(1, Some("ann"), Some(b"90"), Duration::ZERO);
    for payload in [&b"\xfe\x01\x05\0\0\0\x04null"[..], b"\xfe\x01\x09\0\0\0\x017"] {
        room.0.apply(PeerId([1; 32]), 0, payload.into());
    }
    let snapshot = room.0.snapshot();
    assert!(snapshot.starts_with(b"murmuration game 1\n\xff\xff\xff\xff\x0f"));
    assert_eq!((snapshot.len(), crc32fast::hash(&snapshot)), (431, 890_133_404));
}

#[test]
#[should_panic(expected = "an earlier release has another snapshot")]
fn known_issue_a_cheater_begins_the_second_edition_before_the_world_has_moved() {
    let mut game = Room::new().0;
    game.player.ledger_version = LedgerVersion::V1;
    game.apply(PeerId([1; 32]), 0, mark(b"\xffshowdown"));
    assert!(
        !game.player.replica.record.is_second_edition,
        "an earlier release has another snapshot"
    );
}
