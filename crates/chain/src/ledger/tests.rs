use std::collections::BTreeSet;

use super::*;
use crate::change::Application;
use crate::client_event::{ClientEvent, Key, Terms};
use crate::parcel::ParcelId;
use crate::types::codec::unpack;
use crate::types::{Contact, Identity, Revocation, VoteSecret, World};
use crate::version::FOLLOWERS_GRACE_ROUNDS;

const SPEAKS: Change = Change::Speaks(LedgerVersion::V1);

fn identity(number: u32) -> Identity {
    Identity::from_secret([number as u8; 32])
}

fn contact(number: u32) -> Contact {
    Contact { id: identity(number).id(), addr: ([127, 0, 0, 1], 1).into(), relay: None }
}

fn world() -> World {
    World::new(identity(255).id())
}

fn founded(version: LedgerVersion, members: u32) -> Ledger {
    let key = Scheme::Bls.key(&VoteSecret([0; 32]));
    let founders = Vec::from_iter((0..members).map(|it| (contact(it), key.clone())));
    Ledger::founded_in(version, &world(), &founders, &[1; 32])
}

/// Seals a round in which one member publishes these items.
fn seal(ledger: &mut Ledger, member: u32, items: &[u8]) -> Block {
    ledger.apply(set_of(ledger, member, items), Scheme::Bls)
}

fn set_of(ledger: &Ledger, member: u32, items: &[u8]) -> Arc<ParcelSet> {
    let (round, name) = (ledger.head + 1, ParcelId { slot: Slot(member), index: 0 });
    let header = Header { round, name, sequence: ledger.account(name.slot).sequence, fraction: 0 };
    let parcel = Parcel::sign(&ledger.scope(round).history, &identity(member), header, items);
    Arc::new(vec![Arc::new(parcel)].into())
}

fn publish(ledger: &mut Ledger, member: u32, change: Change) {
    let mut items = Vec::new();
    Item::Change(change).write(&mut items);
    seal(ledger, member, &items);
}

fn idle(ledger: &mut Ledger, rounds: u64) {
    (0..rounds).for_each(|_| drop(ledger.apply(Arc::default(), Scheme::Bls)));
}

/// `UPDATE=1` writes the newest version's file anew, which is right only until that version is released.
#[test]
fn each_version_has_its_pinned_bytes() {
    for version in (0..=LedgerVersion::NEWEST.0).map(LedgerVersion) {
        let mut ledger = founded(version, 2);
        if version > LedgerVersion::V0 {
            ledger.versions.note(Slot(1), LedgerVersion(version.0 + 1));
        }
        idle(&mut ledger, CHECKPOINT_ROUNDS);
        let bytes = pack(&ledger);
        let text = String::from_iter(bytes.chunks(48).map(|it| hex::encode(it) + "\n"));
        let path = format!("{}/pinned/ledger-{}.hex", env!("CARGO_MANIFEST_DIR"), version.0);
        if std::env::var_os("UPDATE").is_some() && version == LedgerVersion::NEWEST {
            std::fs::write(&path, &text).unwrap();
        }
        assert_eq!(text, std::fs::read_to_string(path).unwrap(), "{version:?}");
        let read = unpack(&bytes).and_then(Ledger::validated).unwrap();
        assert_eq!((read.own_id(), read.version()), (ledger.own_id(), version));
    }
}

#[test]
fn a_ledger_that_has_every_optional_part_is_read_back() {
    for version in (1..=LedgerVersion::NEWEST.0).map(LedgerVersion) {
        let mut ledger = founded(version, 1);
        ledger.gate.close(Date(1), [identity(0).id()].into_iter());
        publish(&mut ledger, 0, Change::SignHeads);
        let ban = Revocation::sign(&world(), &identity(255), identity(9).id(), Date(1));
        publish(&mut ledger, 0, Change::Revoke(ban.into()));
        idle(&mut ledger, CHECKPOINT_ROUNDS - 2);
        assert!(ledger.topics != TopicChain::default());
        let read = unpack(&pack(&ledger)).and_then(Ledger::validated).unwrap();
        assert_eq!(read.own_id(), ledger.own_id());
        assert_eq!(read.gate.signed_bans().eq([&ban]), version >= LedgerVersion::V4);
    }
}

#[test]
fn an_old_world_whose_checkpoints_no_longer_show_a_migration_may_have_had_one() {
    let mut ledger = founded(LedgerVersion::V1, 1);
    assert_eq!(ledger.inherited_at_most(), Position(0));
    let first = ledger.checkpoints().next().unwrap();
    let later =
        (9..).map(|it| CheckpointId { round: Round(it << 12), position: Position(it), ..first });
    ledger.checkpoints = Arc::new([first].into_iter().chain(later).take(MAX_CHECKPOINTS).collect());
    assert_eq!((ledger.inherited(), ledger.inherited_at_most()), (None, Position(9)));
    let newest = Ledger { checkpoints: ledger.checkpoints, ..founded(LedgerVersion::NEWEST, 1) };
    assert_eq!(newest.inherited_at_most(), Position(0));
}

#[test]
fn a_checkpoint_whose_time_or_capacity_would_overflow_is_refused() {
    let mut ledger = founded(LedgerVersion::NEWEST, 1);
    assert!(ledger.has_limits_of(&world()) && ledger.clone().validated().is_ok());
    (ledger.time, ledger.limits.capacity_per_round) = (u64::MAX, u64::MAX);
    assert!(!ledger.has_limits_of(&world()));
    assert!(ledger.validated().is_err());
}

#[test]
fn so_is_one_that_lifts_a_publishers_limits() {
    let ledger = founded(LedgerVersion::NEWEST, 1);
    for limits in [
        Limits { bytes_per_round: u32::MAX, ..ledger.limits },
        Limits { parcels_per_round: u8::MAX, ..ledger.limits },
    ] {
        assert!(!Ledger { limits, ..ledger.clone() }.has_limits_of(&world()));
    }
}

#[test]
fn a_world_moves_on_a_whole_term_after_four_voters_in_five_know_the_next_version() {
    let mut ledger = founded(LedgerVersion::V0, 10);
    (0..8).for_each(|member| publish(&mut ledger, member, SPEAKS));
    publish(&mut ledger, 7, Change::Speaks(LedgerVersion::V0));
    idle(&mut ledger, 4 * WINDOW);
    assert_eq!(ledger.versions.needed(), LedgerVersion::V0, "one has gone back to the old program");

    // What was said outlasts a restart.
    ledger.versions = unpack::<Ledger>(&pack(&ledger)).unwrap().versions;
    publish(&mut ledger, 9, SPEAKS);
    while ledger.versions.needed() == LedgerVersion::V0 {
        idle(&mut ledger, 1);
    }
    assert_eq!(ledger.head, Round(5 * WINDOW));
    assert_eq!(ledger.versions.of(ledger.head + WINDOW), LedgerVersion::V0);
    idle(&mut ledger, WINDOW);
    assert_eq!(ledger.version(), LedgerVersion::V0);
    assert_eq!(ledger.versions.of(ledger.head + 1), LedgerVersion::V1);
    idle(&mut ledger, 1);
    assert_eq!(ledger.versions, Versions::new(LedgerVersion::V1));
}

#[test]
fn an_updated_host_waits_for_its_guests_but_not_for_ever() {
    let mut ledger = founded(LedgerVersion::V0, 1);
    let (guest, rules) = (identity(1).with_vote_secret(None), (&ledger.world, Scheme::Bls));
    let application = Application::new(rules, &guest, contact(1), Round(0), 0);
    publish(&mut ledger, 0, Change::Join(application.into()));
    publish(&mut ledger, 0, SPEAKS);
    idle(&mut ledger, 4 * WINDOW);
    assert_eq!(ledger.versions.needed(), LedgerVersion::V0);

    let (mut later, end) = (ledger.versions.clone(), Round(WINDOW + FOLLOWERS_GRACE_ROUNDS));
    later.end_term((end, end), &ledger.roster, ledger.councils());
    assert_eq!(later.needed(), LedgerVersion::V1);

    publish(&mut ledger, 1, SPEAKS);
    idle(&mut ledger, 2 * WINDOW);
    assert_eq!(ledger.version(), LedgerVersion::V1);
}

#[test]
fn a_change_of_a_later_release_does_nothing_and_the_rest_of_its_parcel_counts() {
    let (mut ledger, mut items) = (founded(LedgerVersion::V1, 2), vec![1 << 2 | 3, 127]);
    Item::Event(b"a trade", None).write(&mut items);
    Item::Change(Change::Leave).write(&mut items);
    assert_eq!(seal(&mut ledger, 0, &items).events()[0].payload, "a trade");
    assert_eq!(ledger.members(), 1);
}

/// The hubs of each of so many epochs, in a world of 200.
fn hubs_by_epoch(version: LedgerVersion, epochs: usize) -> Vec<BTreeSet<PeerId>> {
    let mut ledger = founded(version, 200);
    let epoch = |_| {
        let hubs = ledger.terms[1].council.hub_ids().collect();
        idle(&mut ledger, world().council.epoch_rounds.into());
        hubs
    };
    (0..epochs).map(epoch).collect()
}

#[test]
fn a_draw_replaces_a_few_hubs_and_eight_draws_keep_no_more_than_chance_would() {
    let hubs = hubs_by_epoch(LedgerVersion::V1, 25);
    let (all, kept) = (hubs[0].len(), |a: &BTreeSet<_>, b| a.intersection(b).count());
    assert!(hubs.windows(2).all(|it| kept(&it[0], &it[1]) >= all * 2 / 3));
    assert!(hubs.windows(9).all(|it| kept(&it[0], &it[8]) <= all / 3));
    let old = hubs_by_epoch(LedgerVersion::V0, 2);
    assert!(old[0].intersection(&old[1]).count() <= all / 3);
}

fn carried(ledger: &Ledger, key: Key, payload: &[u8]) -> Vec<u8> {
    let (history, from, until) = (ledger.history(), ledger.head, Round(u32::MAX.into()));
    let (terms, mut items) = (Terms { history, key, follows: None, from, until }, Vec::new());
    let event =
        ClientEvent::sign(&ledger.client_scope(), &identity(200), terms, payload.to_vec().into());
    Item::Carried(&event.bytes).write(&mut items);
    items
}

#[test]
fn a_gateway_can_never_replay_a_clients_event() {
    for key in [Key::Fresh(1), Key::Chosen(1)] {
        let mut ledger = founded(LedgerVersion::V1, 2);
        let twice = carried(&ledger, key, b"a bid").repeat(2);
        assert!(seal(&mut founded(LedgerVersion::V1, 3), 0, &twice).events().is_empty());
        assert_eq!(seal(&mut ledger, 0, &twice).events().len(), 1);
        for rounds in [0, 60, 1, 1, 1, 1, 5900, 100] {
            idle(&mut ledger, rounds);
            assert!(seal(&mut ledger, 1, &twice).events().is_empty());
        }
        assert_eq!(ledger.clients.receipt(identity(200).id(), key), None);
    }
}

#[test]
fn a_gateway_that_alters_a_clients_event_has_its_own_voided_for_a_while() {
    let mut ledger = founded(LedgerVersion::V1, 2);
    let real = carried(&ledger, Key::Fresh(1), b"a bid");
    let mut altered = real.clone();
    altered[real.len() - 65] ^= 1;
    assert!(seal(&mut ledger, 0, &altered).events().is_empty());
    assert!(seal(&mut ledger, 0, &real).events().is_empty());
    assert_eq!(seal(&mut ledger, 1, &real).events()[0].payload, "a bid");
}

#[test]
fn no_event_that_was_checked_ahead_changes_what_a_round_does() {
    let [ledger, foreign] = [2, 3].map(|members| founded(LedgerVersion::V1, members));
    let [real, of_another_world] =
        [&ledger, &foreign].map(|it| carried(it, Key::Fresh(1), b"a bid"));
    let mut altered = real.clone();
    altered[real.len() - 65] ^= 1;
    let mixed = [carried(&ledger, Key::Fresh(2), b"another"), altered.clone()].concat();
    let sets = [real, of_another_world, altered, mixed].map(|it| set_of(&ledger, 0, &it));
    let checks = Vec::from_iter(sets.iter().flat_map(|set| [(&ledger, set), (&foreign, set)]));
    for both in checks.iter().flat_map(|first| checks.iter().map(move |second| [first, second])) {
        let mut known = Authentic::default();
        both.iter().for_each(|(by, set)| known.check(by, clients_events_in(set).collect()));
        for (set, events) in sets.iter().zip([1, 0, 0, 0]) {
            let [mut plain, mut knowing] = [ledger.clone(), ledger.clone()];
            plain.apply(set.clone(), Scheme::Bls);
            let block = knowing.apply_knowing(set.clone(), Scheme::Bls, &known);
            assert_eq!((block.events().len(), pack(&knowing)), (events, pack(&plain)));
        }
    }
}

#[test]
fn a_client_is_held_to_one_publishers_limit_however_many_gateways_it_uses() {
    let mut ledger = founded(LedgerVersion::V1, 50);
    (ledger.limits.bytes_per_round, ledger.limits.parcels_per_round) = (100, 2);
    for number in 0..200 {
        let items = carried(&ledger, Key::Fresh(number.into()), &[0; 880]);
        seal(&mut ledger, number % 50, &items);
    }
    assert_eq!(ledger.position.0, (200 * 100 + ledger.limits.usage()) / 1000);
}

#[test]
fn from_version_3_no_gateway_can_pass_off_a_clients_event_as_a_members() {
    for (version, events) in [(LedgerVersion::V2, 2), (LedgerVersion::V3, 1)] {
        let mut ledger = founded(version, 2);
        let reserved = carried(&ledger, Key::Fresh(1), b"\xffmembers only");
        let items = [reserved, carried(&ledger, Key::Fresh(2), b"\xffmember")].concat();
        assert_eq!(seal(&mut ledger, 0, &items).events().len(), events);
    }
}

#[test]
fn version_0_delivers_no_event_of_a_clients() {
    let mut ledger = founded(LedgerVersion::V0, 2);
    let items = carried(&ledger, Key::Fresh(1), b"a bid");
    assert!(seal(&mut ledger, 0, &items).events().is_empty());
}

/// A round of the reference workload: 200 events of 100 bytes, in a thousand topics of Zipf's distribution.
#[test]
#[ignore = "it measures, and checks nothing"]
#[expect(clippy::disallowed_methods, reason = "it reads the clock")]
fn print_what_clients_and_topics_take() {
    use crate::topics::{Index, Topics};
    use crate::types::{Post, Topic};

    let topic = |rank: u32| format!("island {rank}").parse::<Topic>().unwrap();
    for (has_topics, are_clients) in [(false, false), (true, false), (true, true)] {
        let (mut ledger, mut rng) = (founded(LedgerVersion::V1, 200), fastrand::Rng::with_seed(1));
        let (mut times, mut sizes) = (Vec::new(), [0; 4]);
        for _ in 0..400 {
            let (round, scope) = (ledger.head + 1, ledger.client_scope());
            let parcel = |member| {
                let name = topic(2000f64.powf(rng.f64()) as u32 / 2 + 1);
                let (post, mut items) = (Post::new(&name, vec![0; 100]), Vec::new());
                if are_clients {
                    let client = Identity::from_secret(std::array::from_fn(|_| rng.u8(..)));
                    let (history, key) = (ledger.history(), Key::Chosen(0));
                    let terms = Terms { history, key, follows: None, from: round, until: round };
                    Item::Carried(&ClientEvent::sign(&scope, &client, terms, post).bytes)
                        .write(&mut items);
                } else {
                    has_topics.then(|| Item::Topic(name.as_bytes()).write(&mut items));
                    Item::Event(&post.payload, None).write(&mut items);
                }
                let (name, sequence) = (
                    ParcelId { slot: Slot(member), index: 0 },
                    ledger.account(Slot(member)).sequence,
                );
                Arc::new(Parcel::sign(
                    &scope,
                    &identity(member),
                    Header { round, name, sequence, fraction: 0 },
                    &items,
                ))
            };
            let set = Arc::new(Vec::from_iter((0..200).map(parcel)).into());
            let start = std::time::Instant::now();
            let block = ledger.apply(set, Scheme::Bls);
            times.push(start.elapsed());
            for (size, count) in sizes.iter_mut().zip([1, 2, 5, 10]) {
                let topics = Topics::new((13 * count..14 * count).map(topic)).unwrap();
                *size += Index::of(&block).map_or(0, |it| pack(&it.slice(&topics)).len());
            }
        }
        times.sort_unstable();
        let (bytes, kept, sizes) =
            (ledger.bytes / 80_000, pack(&ledger.clients).len(), sizes.map(|it| it / 400));
        println!(
            "topics {has_topics}, clients {are_clients}: {:?} a round, {bytes} bytes a parcel",
            times[200]
        );
        println!(
            "  {kept} bytes kept; slices of a hundredth in 1, 2, 5 and 10 topics take {sizes:?}"
        );
    }
}

#[test]
fn a_fast_proof_counts_from_the_first_term_of_version_3_and_needs_its_backers_and_holders() {
    use crate::council::Notary;
    use crate::sum::{Signer, Span, Statement};
    use crate::vote::{Memory, Step};

    let mut ledger = founded(LedgerVersion::V2, 66);
    (0..66).for_each(|member| ledger.versions.note(Slot(member), LedgerVersion::V3));
    idle(&mut ledger, WINDOW + 1);
    let proves = |ledger: &Ledger, round, attempt, [holders, backers]: [u16; 2]| {
        let (term, mut notary) = (ledger.term(round), Notary::new(ledger.world, Scheme::Bls));
        let (span, step, digest, anchor) =
            (Span::ONE, Step::Prevote, ParcelSet::EMPTY, term.anchor);
        let statement = Statement { round, span, attempt, step, digest, anchor };
        let vote = |seat| {
            let memory = [Memory::Holding, Memory::Backing, Memory::Sure];
            let signer = Signer {
                memory: memory[usize::from(seat >= holders) + usize::from(seat >= backers)],
                times: 1,
                seat,
            };
            (notary.sign(&VoteSecret([0; 32]), statement, signer), [signer])
        };
        let votes = Vec::from_iter((0..66).map(vote));
        let mut sum = notary.add(votes.iter().map(|(vote, signer)| (vote, &signer[..]))).unwrap();
        sum.statement.step = Step::Fast;
        notary.prove(term, round, &Arc::new(sum)).is_ok()
    };
    let first = Round(2 * WINDOW + 1);
    assert!(!proves(&ledger, first - 1, 0, [66, 66]) && proves(&ledger, first, 0, [37, 55]));
    assert!(!proves(&ledger, first, 0, [36, 66]) && !proves(&ledger, first, 0, [54, 54]));
    assert!(!proves(&ledger, first, 1, [66, 66]));
    while !ledger.is_checkpoint() {
        idle(&mut ledger, 1);
    }
    let stored = unpack::<Ledger>(&pack(&ledger)).unwrap().validated().unwrap();
    assert!(proves(&stored, stored.head + 1, 0, [37, 55]));
}

#[cfg(feature = "lab")]
#[test]
fn only_a_large_world_has_two_shifts_of_hubs_and_a_stored_ledger_has_the_same() {
    let ledger =
        |members| Ledger::of(members).with_lines((0..members).map(|_| crate::change::Line::Strong));
    assert_eq!(ledger(2100).shifts_in(Round(1)).count(), 1);
    let ledger = ledger(2300);
    let stored = unpack::<Ledger>(&pack(&ledger)).unwrap().validated().unwrap();
    let hubs = |it: &Ledger, round| BTreeSet::from_iter(it.term(Round(round)).council.hub_ids());
    for round in 1..=WINDOW - 2 {
        let (own, other) = (hubs(&ledger, round), hubs(&ledger, round + 2));
        assert!(own.len() == 90 && other.len() == 90 && own.is_disjoint(&other));
        assert_eq!(own, hubs(&stored, round));
        let council = &stored.term(Round(round)).council;
        let standbys = council.crews().skip(1).flatten().map(|&seat| council.id(seat));
        assert!(council.has_ingress() && other.iter().all(|&id| council.is_off_duty(id)));
        assert!(
            standbys.chain(council.feeders()).all(|id| !own.contains(&id) && !other.contains(&id))
        );
    }
    let shifts = |version, strong| crate::params::shifts(version, 2048, strong, 10_000);
    assert_eq!([shifts(LedgerVersion::V2, 2048), shifts(LedgerVersion::V3, 269)], [1, 1]);
}
