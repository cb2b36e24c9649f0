//! Showdowns and accounts: a snapshot and the later events give the result.

use serde_json::json;

use super::*;
use crate::envelope::{Body, Turn, wrap};

const STEP: Duration = Duration::from_secs(10);

/// The world begins with a showdown that is open to all, and one for two named players.
static AUCTION: LazyLock<Bytes> = LazyLock::new(|| {
    class(
        r#"static moves = { pass: [] };
        lot = null;
        duel = null;
        start(ctx) {
          ctx.showdown({ name: "lot", commitMs: 10000, revealMs: 10000 }, "close", "lot");
          ctx.showdown({ name: "duel", commitMs: 10000, revealMs: 10000, players: ["01", "02"].map((it) => it.repeat(32)) }, "close", "duel");
        }
        pass() {}
        close({ revealed: { values, withheld, seed } }, name) { this[name] = { values, withheld, seed }; }"#,
    )
});

/// The whole stream is applied to one game, and each player knows only that game's latest snapshot.
struct Room(Device);

impl Room {
    fn new() -> Self {
        Self(Device::new(0, None, Outbox::default(), &Device::begin(&AUCTION)))
    }

    fn visit(&mut self, key: u8, account: Option<&str>, bid: Option<u8>, time: Duration) {
        self.enter("lot", (key, account), bid, time).unwrap();
    }

    /// A player comes, perhaps bids, and publishes all that is due at that time.
    fn enter(
        &mut self,
        name: &str,
        (key, account): (u8, Option<&str>),
        bid: Option<u8>,
        time: Duration,
    ) -> Result<(), crate::GameError> {
        let mut it = Device::new(key, account, Outbox::default(), &self.0.snapshot());
        it.history = self.0.history;
        bid.iter().try_for_each(|bid| {
            it.player.commit(it.record(), (name, bid.to_string().as_bytes()), time, [key; 16])
        })?;
        for _ in 0..2 {
            for payload in it.send(time) {
                for game in [&mut it, &mut self.0] {
                    game.apply(PeerId([key; 32]), time.as_millis() as u64, payload.clone());
                }
            }
        }
        assert_eq!(it.snapshot(), self.0.snapshot());
        Ok(())
    }

    /// A commitment that no session would make.
    fn cheat(&mut self, name: &str, key: u8) {
        let (player, record) = (PeerId([key; 32]), self.0.record());
        let tally = record.showdown_named(name, Duration::ZERO).unwrap().tally(record, player);
        self.0.apply(player, 0, tally.commitment(player, &[key; 32], [0; 16], b"5"));
    }

    fn close(mut self, name: &str) -> Value {
        let mut late = Device::new(0, None, Outbox::default(), &self.0.snapshot());
        [&mut late, &mut self.0].into_iter().for_each(|it| it.wait_until(20_000));
        assert_eq!(late.snapshot(), self.0.snapshot());
        let left = [crate::record::Kind::Timer, crate::record::Kind::OfShowdown]
            .map(|it| late.record().0.count(&[it as u8]));
        assert_eq!(left, [0, 0]);
        late.read(&[name])
    }
}

fn key(byte: u8) -> String {
    PeerId([byte; 32]).to_string()
}

#[test]
fn each_accounts_first_bid_counts_and_a_snapshot_is_all_that_a_player_needs_to_reveal_it() {
    for seed in 0..30 {
        let (mut rng, mut room) = (fastrand::Rng::with_seed(seed), Room::new());
        let account = |key: u8| ["ann", "bob", "cat"][usize::from(key % 3)];
        let (mut firsts, away) = (BTreeMap::new(), rng.u8(1..=6));
        for bid in 0..8 {
            let key = rng.u8(1..=6);
            room.visit(key, Some(account(key)), Some(bid), Duration::ZERO);
            firsts.entry(account(key)).or_insert((key != away).then_some(bid));
        }
        (1..=6)
            .filter(|&it| it != away)
            .for_each(|it| room.visit(it, Some(account(it)), None, STEP));
        let withheld = Vec::from_iter(firsts.extract_if(.., |_, it| it.is_none()).map(|it| it.0));
        let result = room.close("lot");
        assert_eq!(
            [&result["values"], &result["withheld"]],
            [&json!(firsts), &json!(withheld)],
            "seed {seed}"
        );
    }
}

#[test]
fn a_second_device_that_cheats_changes_neither_its_accounts_bid_nor_the_seed() {
    let [honest, cheated] = [false, true].map(|cheats| {
        let mut room = Room::new();
        room.visit(1, Some("ann"), Some(90), Duration::ZERO);
        room.visit(2, Some("ann"), None, Duration::ZERO);
        if cheats {
            room.cheat("lot", 2);
        }
        (1..=2).for_each(|it| room.visit(it, Some("ann"), None, STEP));
        room.close("lot")
    });
    assert!(honest == cheated && honest["seed"].is_string());
}

#[test]
fn a_bid_counts_for_the_account_that_its_key_had_when_it_committed() {
    let mut room = Room::new();
    room.visit(1, None, Some(5), Duration::ZERO);
    room.visit(1, Some("ann"), None, STEP);
    assert_eq!(room.close("lot")["values"], json!({key(1): 5}));
}

#[test]
fn a_banned_keys_bid_does_not_count_for_its_old_account() {
    let mut room = Room::new();
    room.visit(1, Some("ann"), None, Duration::ZERO);
    ban(&mut room.0, 1);
    room.visit(1, None, Some(5), Duration::ZERO);
    assert_eq!(room.close("lot")["withheld"], json!([key(1)]));
}

#[test]
fn a_showdown_that_names_its_players_counts_only_those() {
    let mut room = Room::new();
    room.enter("duel", (1, None), Some(7), Duration::ZERO).unwrap();
    assert!(
        room.enter("duel", (3, None), Some(9), Duration::ZERO)
            .unwrap_err()
            .to_string()
            .contains("not in")
    );
    room.cheat("duel", 3);
    [1, 3].into_iter().for_each(|it| room.visit(it, None, None, STEP));
    let result = room.close("duel");
    assert_eq!([&result["values"], &result["withheld"]], [&json!({key(1): 7}), &json!([])]);
}

/// The history that was given up may have had their keys, so those who bid later would know the others' bids.
#[test]
fn a_showdown_that_is_open_at_a_recovery_has_no_result() {
    let mut room = Room::new();
    room.visit(1, None, Some(5), Duration::ZERO);
    room.0.history = 7;
    room.cheat("lot", 2);
    assert!(room.enter("lot", (3, None), Some(6), Duration::ZERO).is_err());
    [1, 2].into_iter().for_each(|it| room.visit(it, None, None, STEP));
    assert_eq!(room.close("lot"), json!({"values": {}, "withheld": [], "seed": null}));
}

#[test]
fn a_bid_that_has_counted_is_not_made_again_in_a_showdown_that_a_recovery_opens_anew() {
    let mut stored = None;
    for bid in ["90", "20"] {
        let (outbox, _) = Outbox::read(stored.as_deref(), 1).unwrap();
        let mut it = Device::new(1, None, outbox, &Device::begin(&AUCTION));
        assert_eq!(it.send(Duration::ZERO), [] as [Bytes; 0]);
        for (time, value) in [(Duration::ZERO, bid), (Duration::ZERO, "1"), (STEP, "1")] {
            _ = it.player.commit(it.record(), ("lot", value.as_bytes()), time, [1; 16]);
            for payload in it.send(time) {
                it.apply(it.player.id, time.as_millis() as u64, payload);
            }
        }
        stored = Some(it.outbox().fold());
        it.wait_until(20_000);
        assert_eq!(it.read(&["lot", "values", &key(1)]).to_string(), bid);
    }
}

#[test]
fn a_bid_with_a_deposit_counts_only_if_the_rules_take_that_and_pays_once() {
    let module = class(
        r#"paid = {}; lot = null;
        start(ctx) { ctx.showdown({ name: "lot", commitMs: 10000, revealMs: 10000, deposit: true }, "close"); }
        committed(ctx, name) {
          this.paid[ctx.account] = (this.paid[ctx.account] ?? "") + name;
          if (ctx.account === "cat") throw new Illegal("too poor");
        }
        close({ revealed: { values, withheld } }) { this.lot = { values, withheld, paid: this.paid }; }"#,
    );
    let mut room = Room(Device::new(0, None, Outbox::default(), &Device::begin(&module)));
    for (key, account) in [(1, "ann"), (2, "bob"), (3, "cat"), (4, "ann"), (5, "cat")] {
        room.visit(key, Some(account), Some(key), Duration::ZERO);
        room.cheat("lot", key);
    }
    [(1, "ann"), (3, "cat")].into_iter().for_each(|it| room.visit(it.0, Some(it.1), None, STEP));
    let told = room.0.news.iter().filter_map(|it| match it {
        News::Move { account, json, outcome, .. } => {
            Some(format!("{account} {json:?} {outcome:?}"))
        }
        _ => None,
    });
    let move_of = |who, outcome| format!(r#"{who} b"[\"committed\",\"lot\"]" {outcome}"#);
    let refused = move_of("cat", r#"Illegal("too poor")"#);
    assert_eq!(Vec::from_iter(told), [move_of("ann", "Taken"), move_of("bob", "Taken"), refused]);
    let paid = json!({"ann": "lot", "bob": "lot"});
    assert_eq!(room.close("lot"), json!({"values": {"ann": 1}, "withheld": ["bob"], "paid": paid}));
}

#[test]
fn the_records_bytes_are_pinned() {
    let mut room =
        Room(Device::new(0, None, Outbox::default(), &Device::begin(&of_abi_1(&AUCTION))));
    room.visit(1, Some("ann"), Some(90), Duration::ZERO);
    for payload in [&b"\xfe\x01\x05\0\0\0\x08[\"pass\"]"[..], b"\xfe\x01\x09\0\0\0\x017"] {
        room.0.apply(PeerId([1; 32]), 0, payload.into());
    }
    assert!(room.0.snapshot().starts_with(b"murmuration rules 1\n\x04\0\0"));
    let record = room.0.record().0.encode();
    assert_eq!((record.len(), crc32fast::hash(&record)), (808, 3_111_592_155));
}

/// A key shows a proof that an earlier release made, beside a certificate of this date. Returns whether it has that account.
fn shows_undated_proof(game: &mut Device, date: u64) -> bool {
    let (world, player) = (game.player.world.clone(), PeerId([1; 32]));
    let signature = OWNER.sign(&crate::envelope::pack(&("account", world.id(), player, "ann")));
    let proof: AccountProof =
        postcard::from_bytes(&crate::envelope::pack(&("ann", signature))).unwrap();
    let certificate = Certificate::sign(&world, &OWNER, player, Date(date), STEP);
    game.apply(player, 0, wrap(Turn::ANY, &Body::Account(proof.into(), Some(certificate.into()))));
    game.record().account(player) == "ann"
}

fn ban(game: &mut Device, date: u64) {
    let ban = Revocation::sign(&game.player.world, &OWNER, PeerId([1; 32]), Date(date));
    game.apply(PeerId([2; 32]), 0, wrap(Turn::ANY, &Body::Ban(ban.into())));
}

#[test]
fn an_undated_proof_names_an_account_and_does_not_bring_it_back_after_a_ban() {
    let mut game = Room::new().0;
    assert!(shows_undated_proof(&mut game, 1));
    ban(&mut game, 2);
    assert!(!shows_undated_proof(&mut game, 3));
}

#[test]
fn nor_does_a_key_get_it_that_first_shows_its_proof_after_the_ban() {
    let mut game = Room::new().0;
    ban(&mut game, 2);
    assert!(!shows_undated_proof(&mut game, 3), "it has its old account");
}
