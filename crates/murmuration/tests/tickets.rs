//! Hosting and joining with a ticket, and codes for errors and states, on real peers.

use std::time::{Duration, Instant};

use murmuration::*;
use tempfile::TempDir;

/// Only a broken peer takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[track_caller]
fn until<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[track_caller]
fn answer<T>(mut pending: Pending<T>) -> T {
    until(|| pending.try_take())
}

fn start(options: Result<Options, StartError>) -> Result<Node, StartError> {
    let mut options = options?;
    (options.listen, options.publish_timeout) = ("127.0.0.1:0".parse().unwrap(), PATIENCE);
    Node::start(options)
}

#[track_caller]
fn seated(options: Result<Options, StartError>) -> Node {
    let node = start(options).unwrap();
    until(|| (node.status().cause == Cause::Publishing).then_some(()));
    node
}

fn host(dir: &TempDir) -> Result<Options, StartError> {
    Options::host(dir.path(), |world, _| world.round_ms = 20)
}

fn join(ticket: &Ticket, dir: &TempDir) -> Result<Options, StartError> {
    Options::join(&ticket.to_string().parse().unwrap(), dir.path())
}

fn dirs<const N: usize>() -> [TempDir; N] {
    [(); N].map(|()| TempDir::new().unwrap())
}

/// Publishes until the peer has a checkpoint that is past its first event.
fn pass_a_checkpoint(node: &Node) {
    for _ in 0..(1 << 20) / MAX_PAYLOAD_BYTES + 1 {
        until(|| answer(node.publish(vec![0; MAX_PAYLOAD_BYTES])).ok());
    }
    until(|| node.status().checkpoint.filter(|it| it.position > Position(0)));
}

#[track_caller]
fn first_payload(node: &Node) -> Bytes {
    let mut stream = node.subscribe(Position(0));
    loop {
        match stream.next_timeout(PATIENCE).unwrap().unwrap() {
            Delivery::Event(event) => return event.payload,
            other => assert!(matches!(other, Delivery::Gap(Gap::Late { .. })), "{other:?}"),
        }
    }
}

#[test]
fn a_guests_ticket_lets_a_friend_read_from_the_beginning_after_both_issuer_and_host_have_gone() {
    let dirs = dirs::<4>();
    let ann = seated(host(&dirs[0]));
    answer(ann.publish("first")).unwrap();
    let [bob, _cat] = [1, 2].map(|index| seated(join(&ann.ticket(), &dirs[index])));
    pass_a_checkpoint(&bob);
    let ticket = bob.ticket();
    answer(ann.leave()).unwrap();
    answer(bob.leave()).unwrap();
    assert_eq!(first_payload(&seated(join(&ticket, &dirs[3]))), "first");
}

/// The world holds, so the friend cannot join before it is stopped.
#[test]
fn a_friend_that_was_stopped_before_it_had_joined_needs_no_ticket_again() {
    let dirs = dirs::<3>();
    let ann = seated(host(&dirs[0]));
    let bob = seated(join(&ann.ticket(), &dirs[1]));
    answer(bob.publish("first")).unwrap();
    answer(bob.stop());
    let mut ticket = ann.ticket();
    ticket.world.lasting_contacts.clear();
    let friend = start(join(&ticket, &dirs[2])).unwrap();
    assert_eq!(first_payload(&friend), "first");
    answer(friend.stop());
    let _bob = seated(Options::resume(dirs[1].path()));
    seated(Options::resume(dirs[2].path()));
}

/// The first run has had no answer, so it has written no log. The first ticket names only the host.
#[test]
fn nor_does_one_that_was_stopped_before_anybody_had_answered_or_that_had_a_second_ticket() {
    let dirs = dirs::<4>();
    let ann = seated(host(&dirs[0]));
    let bob = seated(join(&ann.ticket(), &dirs[1]));
    answer(bob.publish("first")).unwrap();
    let (mut stale, mut ticket) = (ann.ticket(), bob.ticket());
    answer(bob.stop());
    stale.contacts.truncate(1);
    let friend = start(join(&stale, &dirs[2])).unwrap();
    assert_eq!(first_payload(&friend), "first");
    [friend.stop(), ann.stop()].into_iter().for_each(answer);
    ticket.world.lasting_contacts.clear();
    (2..4).for_each(|index| answer(start(join(&ticket, &dirs[index])).unwrap().stop()));

    let [ann, bob] = [0, 1].map(|index| start(Options::resume(dirs[index].path())).unwrap());
    answer(bob.live()).unwrap();
    answer(ann.leave()).unwrap();
    let friends = [2, 3].map(|index| start(Options::resume(dirs[index].path())).unwrap());
    friends.iter().for_each(|it| until(|| (it.status().phase == Phase::Live).then_some(())));
}

#[test]
fn a_guest_that_left_comes_back_with_no_new_ticket_after_the_host_has_gone() {
    let dirs = dirs::<3>();
    let ann = seated(host(&dirs[0]));
    let [bob, cat] = [1, 2].map(|index| seated(join(&ann.ticket(), &dirs[index])));
    answer(bob.leave()).unwrap();
    answer(ann.leave()).unwrap();
    answer(cat.publish("first")).unwrap();
    assert_eq!(first_payload(&seated(Options::resume(dirs[1].path()))), "first");
}

#[test]
fn the_hosts_ticket_outlives_its_checkpoint() {
    let dirs = dirs::<2>();
    let ann = seated(host(&dirs[0]));
    answer(ann.publish("first")).unwrap();
    let mut ticket = ann.ticket();
    // No peer has a checkpoint at this round, as if it had been dropped.
    ticket.checkpoint.as_mut().unwrap().round = Round(1);
    pass_a_checkpoint(&ann);
    answer(seated(join(&ticket, &dirs[1])).publish("second")).unwrap();
}

#[test]
fn both_come_back_with_nothing_but_their_directories_and_a_guest_never_founds() {
    let dirs = dirs::<2>();
    let ann = seated(host(&dirs[0]));
    let bob = seated(join(&ann.ticket(), &dirs[1]));
    answer(bob.publish("first")).unwrap();
    [ann.stop(), bob.stop()].into_iter().for_each(answer);
    let [ann, bob] = [host(&dirs[0]), Options::resume(dirs[1].path())].map(|it| start(it).unwrap());
    answer(bob.live()).unwrap();
    assert_eq!(answer(bob.publish("second")).unwrap().position, Position(2));
    assert_eq!(ann.ticket().world.lasting_contacts[0].id(), ann.id());

    answer(bob.stop());
    std::fs::remove_dir_all(dirs[1].path().join("log")).unwrap();
    let mut options = host(&dirs[1]).unwrap();
    assert!(!options.found);
    options.found = true;
    assert_eq!(start(Ok(options)).unwrap_err().code(), ErrorCode::AlreadyFounded);
}

#[test]
fn a_public_name_goes_into_the_ticket() {
    let dirs = dirs::<2>();
    let mut options = host(&dirs[0]).unwrap();
    options.public_name = Some("localhost".into());
    let ann = seated(Ok(options));
    let named = format!("{}@localhost:{}", ann.id(), ann.local_addr().port());
    assert_eq!(ann.ticket().contacts[0].to_string(), named);
    seated(join(&ann.ticket(), &dirs[1]));
}

#[test]
fn each_way_not_to_start_has_its_own_code() {
    let dirs = dirs::<4>();
    let code = |options| start(options).unwrap_err().code();
    assert_eq!(code(Options::resume(dirs[0].path())), ErrorCode::NotFound);
    let [ann, bob] = [0, 1].map(|index| start(host(&dirs[index])).unwrap());
    assert_eq!(code(host(&dirs[0])), ErrorCode::DirectoryInUse);
    assert_eq!(code(join(&bob.ticket(), &dirs[0])), ErrorCode::OtherWorld);
    let mut busy = host(&dirs[2]).unwrap();
    busy.listen = ann.local_addr();
    assert_eq!(Node::start(busy).unwrap_err().code().to_string(), "address_in_use");
    std::fs::write(dirs[3].path().join("world.toml"), "junk").unwrap();
    assert_eq!(code(host(&dirs[3])), ErrorCode::InvalidFile);
}

#[test]
fn a_game_is_told_of_each_change_of_state_and_a_refusal_says_when_to_retry() {
    let dirs = dirs::<2>();
    let ann = seated(host(&dirs[0]));
    let bob = seated(join(&ann.ticket(), &dirs[1]));
    let mut states = ann.states();
    assert_eq!(states.try_next(), Some((Phase::Live, Cause::Publishing)));
    answer(bob.stop());
    // The stall may show before the silence does.
    let next = until(|| states.try_next().filter(|it| *it != (Phase::Live, Cause::Delayed)));
    assert_eq!(next, (Phase::Holding, Cause::Outnumbered));
    let refusal = answer(ann.publish("move")).unwrap_err();
    assert_eq!(refusal.code(), ErrorCode::Holding);
    assert_eq!(refusal.retry_after(), Some(Duration::from_secs(1)));
    answer(ann.stop());
    assert_eq!(
        [states.try_next(), states.try_next()],
        [Some((Phase::Stopped, Cause::Stopped)), None]
    );
}

#[test]
fn a_host_that_alone_votes_plays_on_when_its_only_guest_crashes() {
    let dirs = dirs::<2>();
    let ann = seated(Options::host(dirs[0].path(), |world, me| world.voters = vec![me]));
    let bob = seated(join(&ann.ticket(), &dirs[1]));
    answer(bob.publish("first")).unwrap();
    assert_eq!((bob.world().voters.clone(), bob.status().council.seats), (vec![ann.id()], 1));
    answer(bob.stop());
    assert_eq!(answer(ann.publish("second")).unwrap().position, Position(2));
}

#[test]
fn a_host_that_leaves_itself_out_of_the_voters_is_refused_and_can_try_again() {
    let [dir, other] = dirs();
    let friend = peer_id(other.path()).unwrap();
    let refused = Options::host(dir.path(), |world, _| world.voters = vec![friend]);
    assert_eq!(refused.err().map(|it| it.code()), Some(ErrorCode::FollowsOnly));
    seated(host(&dir));
}

#[test]
fn a_host_comes_back_only_if_its_world_has_each_setting_that_it_asks_for() {
    let [dir] = dirs();
    let ask = |settings: &str| {
        let settings: WorldSettings = toml::from_str(settings).unwrap();
        Options::host(dir.path(), |world, _| settings.apply(world))
    };
    ask("round_ms = 20\nliars_percent = 0\nseats = 500").unwrap();
    for same in ["", "round_ms = 20", "liars_percent = 0", "certified = false"] {
        assert_eq!(ask(same).unwrap().world.world.council.seats, 500, "{same}");
    }
    for other in [
        "round_ms = 100",
        "publisher_bytes_per_s = 99999",
        "capacity_bytes_per_s = 9999999",
        "certified = true",
        "presence = true",
        "liars_percent = 10",
        "seats = 501",
        "rollbacks = 0",
        "epoch_rounds = 99",
    ] {
        let (error, name) = (ask(other).unwrap_err(), other.split(' ').next().unwrap());
        assert_eq!(error.code(), ErrorCode::OtherWorld);
        assert!(error.to_string().contains(&format!("`{name}` is ")), "{error}");
    }
    assert_eq!(ask("rules = 'chess'").unwrap_err().code(), ErrorCode::OtherRules);
    let error = Options::host(dir.path(), |world, me| world.voters = vec![me]).unwrap_err();
    assert!(error.to_string().contains("`voters` is [], not"), "{error}");
}

#[test]
fn a_certified_host_lets_itself_in_and_only_those_that_it_certifies() {
    let dirs = dirs::<2>();
    let certified =
        || Options::host(dirs[0].path(), |it, _| (it.round_ms, it.certified) = (20, true));
    answer(seated(certified()).stop());
    let key = WorldFile::owner_key_path(&dirs[0].path().join(WORLD_FILE));
    let owner = OwnerKey::load(&key).unwrap();
    std::fs::remove_file(key).unwrap();
    let ann = seated(certified());
    assert_eq!(start(join(&ann.ticket(), &dirs[1])).unwrap_err().code(), ErrorCode::Barred);
    let mut bob = join(&ann.ticket(), &dirs[1]).unwrap();
    bob.certificate =
        Some(owner.certify(ann.world(), peer_id(dirs[1].path()).unwrap(), PATIENCE * 60));
    seated(Ok(bob));
}

#[test]
fn another_players_certificate_for_an_open_world_and_a_misspelt_setting_in_its_file_are_refused() {
    let [dir] = dirs();
    let (mut options, path) = (host(&dir).unwrap(), dir.path().join(WORLD_FILE));
    let owner = OwnerKey::load(&WorldFile::owner_key_path(&path)).unwrap();
    let text = options.world.to_text().replace("certified = false", "certifed = true");
    assert!(WorldFile::from_text(&text).unwrap_err().contains("certifed"));
    options.certificate =
        Some(owner.certify(&options.world.world, owner.identity().id(), PATIENCE));
    assert_eq!(start(Ok(options)).unwrap_err().code(), ErrorCode::Barred);
}

#[test]
fn the_ticket_of_a_guest_that_has_not_joined_yet_leads_to_the_world_without_it() {
    let [ann_dir, bob_dir, cat_dir, dan_dir] = dirs();
    let ann = seated(host(&ann_dir));
    let bob = seated(join(&ann.ticket(), &bob_dir));
    let mut first = ann.ticket();
    first.world.lasting_contacts.clear();
    let cat = start(join(&first, &cat_dir)).unwrap();
    let second = cat.ticket();
    answer(cat.stop());
    let named = Vec::from_iter(second.contacts.iter().map(NamedContact::id));
    assert!(named.contains(&ann.id()) && named.contains(&bob.id()));
    seated(join(&second, &dan_dir));
}

#[test]
fn tickets_hand_on_whether_a_lone_lasting_contact_is_the_owners_or_only_the_host() {
    for is_listed in [false, true] {
        let [hosts, guests, next] = dirs();
        let mut options = host(&hosts).unwrap();
        let server = format!("{}@127.0.0.1:1", PeerId([7; 32])).parse().unwrap();
        options.world.lasting_contacts.extend(is_listed.then_some::<NamedContact>(server));
        let host = seated(Ok(options));
        let guest = start(join(&host.ticket(), &guests)).unwrap();
        let file = join(&guest.ticket(), &next).unwrap().world;
        assert_eq!(file.lasting_contacts.len(), 1);
        assert_eq!(file.to_text().contains("has_owners_list = true"), is_listed);
    }
}

#[test]
fn a_host_renews_a_certificate_that_ends_soon_or_is_dated_ahead_although_its_world_began_open() {
    let [dir] = dirs();
    let world = host(&dir).unwrap().world.world;
    let owner = OwnerKey::load(&WorldFile::owner_key_path(&dir.path().join(WORLD_FILE))).unwrap();
    let (me, path) = (peer_id(dir.path()).unwrap(), dir.path().join("certificate"));
    let ending = owner.certify_account(&world, me, PATIENCE, Some("Ann")).unwrap();
    let next_year = ending.validity.issued + MAX_CERTIFICATE_LIFE;
    let ahead = Certificate::sign(&world, &owner.identity(), me, next_year, PATIENCE);
    // An earlier release has renewed this one, and copied the proof.
    let mut mismatched = Certificate::sign(
        &world,
        &owner.identity(),
        me,
        ending.validity.issued + Duration::from_secs(1),
        MAX_CERTIFICATE_LIFE,
    );
    mismatched.account = ending.account;
    for old in [ending, ahead, mismatched] {
        std::fs::write(&path, old.to_string()).unwrap();
        host(&dir).unwrap();
        let new: Certificate = std::fs::read_to_string(&path).unwrap().trim().parse().unwrap();
        assert!(new.validity.issued < next_year && next_year <= new.validity.expires);
        let name = |it: Certificate| it.account?.account_of(&world, me).map(str::to_owned);
        assert_eq!(name(new), name(old));
        assert!(new.account.is_none_or(|it| it.issued() == Some(new.validity.issued)));
    }

    // Here it is this machine's clock that is behind.
    let good = Certificate::sign(&world, &owner.identity(), me, next_year, PATIENCE).to_string();
    std::fs::write(&path, &good).unwrap();
    let key = WorldFile::owner_key_path(&dir.path().join(WORLD_FILE));
    let key = std::fs::File::options().append(true).open(key).unwrap();
    key.set_modified(std::time::SystemTime::now() + MAX_CERTIFICATE_LIFE).unwrap();
    host(&dir).unwrap();
    assert_eq!(std::fs::read_to_string(&path).unwrap(), good);
}

#[test]
fn the_first_ticket_does_not_undo_the_lasting_contacts_that_were_sealed_since() {
    let dirs = dirs::<2>();
    let ann = seated(host(&dirs[0]));
    let first = ann.ticket();
    let bob = seated(join(&first, &dirs[1]));
    let owner =
        OwnerKey::load(&WorldFile::owner_key_path(&dirs[0].path().join(WORLD_FILE))).unwrap();
    let seal = |list: Vec<NamedContact>| {
        let change = SettingsChange { lasting_contacts: Some(list.clone()), ..Default::default() };
        until(|| answer(ann.change_settings(&owner, change.clone())).ok());
        until(|| (ann.ticket().world.lasting_contacts == list).then_some(list.clone()))
    };
    let sealed = seal(vec![bob.status().contact.into()]);
    until(|| {
        (Options::resume(dirs[1].path()).ok()?.world.lasting_contacts == sealed).then_some(())
    });
    assert_eq!(bob.options_after_repair().world.lasting_contacts, sealed);
    answer(bob.leave()).unwrap();
    assert_eq!(join(&first, &dirs[1]).unwrap().world.lasting_contacts, sealed);
    let later = seal(vec![ann.status().contact.into()]);
    assert_eq!(join(&ann.ticket(), &dirs[1]).unwrap().world.lasting_contacts, later);
}

#[test]
fn a_guest_that_has_lost_its_log_comes_back_with_its_first_ticket_after_the_host_has_gone() {
    let dirs = dirs::<4>();
    let ann = seated(host(&dirs[0]));
    let first = ann.ticket();
    let [bob, cat, dan] = [1, 2, 3].map(|index| seated(join(&first, &dirs[index])));
    answer(ann.leave()).unwrap();
    let has_noted =
        |note: String| [&cat, &dan].iter().all(|it| note.contains(&it.id().to_string()));
    until(|| {
        std::fs::read_to_string(dirs[1].path().join("way-back")).is_ok_and(has_noted).then_some(())
    });
    answer(bob.leave()).unwrap();
    std::fs::remove_dir_all(dirs[1].path().join("log")).unwrap();
    // Nobody can call it at its old address.
    let _taken = std::net::UdpSocket::bind(bob.local_addr());
    seated(join(&first, &dirs[1]));
}

#[test]
fn a_public_name_that_would_spoil_the_tickets_is_refused() {
    for name in ["localhost:7700", "::1", "https://localhost", ""] {
        let [dir] = dirs();
        let mut options = host(&dir).unwrap();
        options.public_name = Some(name.into());
        assert_eq!(start(Ok(options)).unwrap_err().code(), ErrorCode::BadRequest);
    }
}
