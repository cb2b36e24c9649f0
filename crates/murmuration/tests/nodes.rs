//! Real peers on loopback, through the public API.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use murmuration::*;
use tempfile::TempDir;

/// Only a broken peer takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

struct Player {
    node: Node,
    options: Options,
    _dir: TempDir,
}

fn options(world: &WorldFile, dir: &TempDir, join: Option<&Player>) -> Options {
    let mut options = Options::new(world.clone(), dir.path());
    options.listen = "127.0.0.1:0".parse().unwrap();
    options.found = join.is_none();
    options.join.extend(join.map(|player| player.node.status().contact.into()));
    options.publish_timeout = PATIENCE;
    options
}

fn player(world: &WorldFile, join: Option<&Player>) -> Player {
    let dir = TempDir::new().unwrap();
    let options = options(world, &dir, join);
    let node = Node::start(options.clone()).unwrap();
    until(|| node.status().phase == Phase::Live);
    Player { node, options, _dir: dir }
}

fn new_world() -> WorldFile {
    WorldFile::generate().0
}

fn until(mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn publish(node: &Node, count: usize) -> Vec<Receipt> {
    let calls: Vec<_> = (0..count).map(|n| node.publish(format!("event {n}"))).collect();
    calls.into_iter().map(|call| call.wait().unwrap()).collect()
}

fn events(stream: &mut Subscription, count: usize) -> Vec<Event> {
    let all = std::iter::repeat_with(|| stream.next_timeout(PATIENCE).unwrap().unwrap());
    let events = all.filter_map(|delivery| match delivery {
        Delivery::Event(event) => Some(event),
        Delivery::Gap(Gap::Late { .. }) => None,
        other => panic!("{other:?}"),
    });
    events.take(count).collect()
}

#[test]
fn peers_deliver_the_same_events_in_the_same_order() {
    let world = new_world();
    let founder = player(&world, None);
    let others = [player(&world, Some(&founder)), player(&world, Some(&founder))];
    until(|| others.iter().chain([&founder]).all(|player| player.node.status().members == 3));
    others.iter().for_each(|other| drop(publish(&other.node, 20)));

    let expected = events(&mut founder.node.subscribe(Position(0)), 40);
    assert!(expected.is_sorted_by(|a, b| a.id < b.id));
    for other in &others {
        assert_eq!(events(&mut other.node.subscribe(Position(0)), 40), expected);
        assert!(other.node.stats().wire.bytes_sent > 0);
    }
}

#[test]
fn a_reader_resumes_across_a_restart_with_nothing_twice_and_nothing_skipped() {
    let Player { node, options, _dir } = player(&new_world(), None);
    let mut receipts = publish(&node, 10);
    let mut stream = node.subscribe(Position(0));
    let mut seen = events(&mut stream, 10)[..4].to_vec();
    node.stop().wait();
    assert!(matches!(stream.next_timeout(PATIENCE), Err(Stopped::Shutdown)));
    assert!(matches!(node.publish("late").wait(), Err(PublishError::Stopped(_))));
    assert_eq!(verify_log(&options.data_dir).unwrap().events, 10);

    let restarted = Node::start(options).unwrap();
    assert_eq!(restarted.id(), node.id());
    until(|| restarted.status().phase == Phase::Live);
    receipts.extend(publish(&restarted, 5));
    seen.extend(events(&mut restarted.subscribe(Position(4)), 11));
    let seen = seen.iter().map(|event| (event.id, event.position));
    assert_eq!(
        Vec::from_iter(seen),
        Vec::from_iter(receipts.iter().map(|it| (it.id, it.position)))
    );
}

#[test]
fn a_reader_beyond_the_head_waits_for_its_position() {
    let founder = player(&new_world(), None);
    let mut stream = founder.node.subscribe(Position(3));
    assert_eq!(stream.try_next().unwrap(), None);
    publish(&founder.node, 4);
    until(|| stream.try_next().unwrap().is_some());
    assert_eq!(stream.position(), Position(4));
}

#[test]
fn a_vote_key_lasts_through_a_restart_and_is_erased_on_leaving() {
    let founder = player(&new_world(), None);
    let Player { node, options, _dir } = player(&founder.options.world, Some(&founder));
    let key = || std::fs::read(options.data_dir.join("vote-key")).ok();
    let first = key().unwrap();
    node.stop().wait();
    let node = Node::start(options.clone()).unwrap();
    until(|| node.status().phase == Phase::Live && node.status().council.seated);
    assert_eq!(key().as_ref(), Some(&first));

    node.leave().wait().unwrap();
    assert_eq!(key(), None);
    publish(&founder.node, 1);
    let node = Node::start(options.clone()).unwrap();
    until(|| node.status().phase == Phase::Live && node.status().council.seated);
    assert_ne!(key().unwrap(), first);
    publish(&node, 1);

    // The last member stays on the roster, so that the world can start again from its disk.
    node.leave().wait().unwrap();
    founder.node.leave().wait().unwrap();
    let founder = Node::start(founder.options.clone()).unwrap();
    until(|| founder.status().phase == Phase::Live);
    publish(&founder, 1);
}

#[test]
fn a_leaver_counts_its_patience_from_the_last_round_that_was_sealed() {
    let founder = player(&new_world(), None);
    let leaver = player(&founder.options.world, Some(&founder));
    let left = leaver.node.leave();
    std::thread::sleep(Duration::from_millis(500));
    let (before_the_last, round) = (Instant::now(), leaver.node.status().round);
    until(|| leaver.node.status().round > round);
    founder.node.stop().wait();
    left.wait().unwrap();
    assert!(before_the_last.elapsed() >= Duration::from_secs(10));
}

#[test]
fn a_peer_that_only_follows_publishes_and_is_not_missed() {
    let founder = player(&new_world(), None);
    let dir = TempDir::new().unwrap();
    let mut options = options(&founder.options.world, &dir, Some(&founder));
    options.follow_only = true;
    let follower = Node::start(options).unwrap();
    until(|| follower.status().phase == Phase::Live);
    publish(&follower, 1);
    let joined = follower.status().round;
    until(|| follower.status().round > joined + 64);
    let status = follower.status();
    assert_eq!((status.members, status.council.seats, status.council.seated), (2, 1, false));
    follower.stop().wait();
    publish(&founder.node, 1);
}

/// The nonce of a packet that is a knock.
fn knock_nonce(packet: &[u8]) -> Option<&[u8]> {
    (packet.len() == 56 && packet[0] == 0).then(|| &packet[1..9])
}

fn greeting(parts: &[&[u8]]) -> Vec<u8> {
    parts.concat().into_iter().chain(std::iter::repeat(0)).take(56).collect()
}

/// Hands each packet that comes to `socket` to `serve`, until `done`.
fn serve_until(
    socket: &UdpSocket,
    mut serve: impl FnMut(&[u8], std::net::SocketAddr),
    mut done: impl FnMut() -> bool,
) {
    socket.set_nonblocking(true).unwrap();
    until(|| {
        let mut packet = [0; 1500];
        while let Ok((length, from)) = socket.recv_from(&mut packet) {
            serve(&packet[..length], from);
        }
        done()
    });
}

/// Someone on the way to a newcomer's contact refuses each knock, and drops so many before it passes any on.
fn join_past_forged_refusals(dropped: usize) {
    let (founder, dir) = (player(&new_world(), None), TempDir::new().unwrap());
    let (wiretap, contact) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), founder.node.status().contact);
    let mut options = options(&founder.options.world, &dir, Some(&founder));
    options.join =
        vec![Contact { addr: wiretap.local_addr().unwrap(), relay: None, ..contact }.into()];
    let (newcomer, mut behind, mut knocks) = (Node::start(options).unwrap(), None, 0);
    let forward = |packet: &[u8], from| {
        if from == contact.addr {
            return drop(wiretap.send_to(packet, behind.unwrap()));
        }
        behind = Some(from);
        if let Some(nonce) = knock_nonce(packet) {
            wiretap.send_to(&greeting(&[&[2], nonce]), from).unwrap();
            knocks += 1;
        }
        if knocks > dropped {
            wiretap.send_to(packet, contact.addr).unwrap();
        }
    };
    let is_over = || matches!(newcomer.status().phase, Phase::Live | Phase::Stopped);
    serve_until(&wiretap, forward, is_over);
    assert_eq!(newcomer.status().phase, Phase::Live, "{}", newcomer.status().reason);
}

#[test]
fn a_newcomer_joins_although_each_of_its_knocks_gets_a_forged_refusal() {
    join_past_forged_refusals(1);
}

/// A contact that has a new key sends just the same.
#[test]
#[should_panic(expected = "is in another world")]
fn known_issue_forged_refusals_stop_a_newcomer_whose_contact_never_answers() {
    join_past_forged_refusals(usize::MAX);
}

/// The name of the link protocol that is so many versions after this build's.
fn protocol(later: i32) -> String {
    let own =
        version().split("murmuration/").nth(1).unwrap().split(',').next().unwrap().parse::<i32>();
    format!("murmuration/{}", own.unwrap() + later)
}

fn speaks(later: i32) -> String {
    format!("speaks {}", protocol(later))
}

/// Answers a knock for `id` as a peer of the world would that has these link versions, counted from this build's.
fn answer_as(versions: &[i32], world: &WorldFile, id: PeerId, packet: &[u8]) -> Option<Vec<u8>> {
    let nonce = knock_nonce(packet)?;
    let file: toml::Table = world.to_text().parse().unwrap();
    let invite = hex::FromHex::from_hex(file["invite"].as_str().unwrap()).unwrap();
    let key = blake3::derive_key("murmuration link", &[invite, world.world.id()].concat());
    let answer = versions.iter().find_map(|version| {
        let purpose = protocol(*version) + "reach";
        let codes = blake3::keyed_hash(&key, &[purpose.as_bytes(), nonce, &id.0].concat());
        let (code, rest) = codes.as_bytes().split_at(8);
        (*code == packet[9..17]).then(|| greeting(&[&[1], nonce, &rest[..8]]))
    });
    answer.or_else(|| Some(greeting(&[&[2], nonce])))
}

#[test]
fn a_member_that_was_upgraded_alone_names_the_version_of_the_others() {
    let founder = player(&new_world(), None);
    let friend = player(&founder.options.world, Some(&founder));
    until(|| friend.node.status().council.seats == 2);
    let (contact, world) = (founder.node.status().contact, &founder.options.world);
    founder.node.stop().wait();

    let old = UdpSocket::bind(contact.addr).unwrap();
    let answer = |packet: &[u8], from| {
        if let Some(reply) = answer_as(&[-2], world, contact.id, packet) {
            old.send_to(&reply, from).unwrap();
        }
    };
    serve_until(&old, answer, || friend.node.status().reason.contains(&speaks(-2)));
}

/// Counts the warnings that name the version after this one.
struct VersionWarnings;
static VERSION_WARNINGS: AtomicUsize = AtomicUsize::new(0);

impl tracing::Subscriber for VersionWarnings {
    fn enabled(&self, metadata: &tracing::Metadata) -> bool {
        *metadata.level() == tracing::Level::WARN
    }
    fn event(&self, event: &tracing::Event) {
        event.record(&mut |_: &tracing::field::Field, value: &dyn std::fmt::Debug| {
            let names_it = format!("{value:?}").contains(&speaks(1));
            VERSION_WARNINGS.fetch_add(names_it.into(), Ordering::Relaxed);
        });
    }
    fn new_span(&self, _: &tracing::span::Attributes) -> tracing::Id {
        tracing::Id::from_u64(1)
    }
    fn record(&self, _: &tracing::Id, _: &tracing::span::Record) {}
    fn record_follows_from(&self, _: &tracing::Id, _: &tracing::Id) {}
    fn enter(&self, _: &tracing::Id) {}
    fn exit(&self, _: &tracing::Id) {}
}

#[test]
fn a_holder_of_the_invite_that_claims_two_versions_by_turns_does_not_flood_the_log() {
    tracing::subscriber::set_global_default(VersionWarnings).unwrap();
    let (world, dir, id) = (new_world(), TempDir::new().unwrap(), PeerId([1; 32]));
    let (liar, mut options) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), options(&world, &dir, None));
    options.found = false;
    options.join = vec![Contact { id, addr: liar.local_addr().unwrap(), relay: None }.into()];
    let (newcomer, mut said) = (Node::start(options).unwrap(), Vec::new());
    let answer = |packet: &[u8], from| {
        said.extend(answer_as(&[-1, 1], &world, id, packet));
        said.iter().for_each(|it| _ = liar.send_to(it, from));
    };
    serve_until(&liar, answer, || newcomer.status().phase == Phase::Stopped);
    assert_eq!(VERSION_WARNINGS.load(Ordering::Relaxed), 1);
}

/// Its other contact is off, so it is never live.
#[test]
fn a_peer_stops_naming_the_version_of_one_that_has_since_been_upgraded() {
    let (world, dirs) = (new_world(), [(); 2].map(|()| TempDir::new().unwrap()));
    let [old, off] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let at = |id, it: &UdpSocket| Contact { id, addr: it.local_addr().unwrap(), relay: None };
    let contact = at(peer_id(dirs[0].path()).unwrap(), &old);
    let [mut upgraded, mut waiting] = [0, 1].map(|index| options(&world, &dirs[index], None));
    waiting.found = false;
    waiting.join = vec![contact.into(), at(PeerId([1; 32]), &off).into()];
    let newcomer = Node::start(waiting).unwrap();
    let names_it = || newcomer.status().reason.contains(&speaks(-2));
    let answer = |packet: &[u8], from| {
        if let Some(reply) = answer_as(&[-2], &world, contact.id, packet) {
            old.send_to(&reply, from).unwrap();
        }
    };
    serve_until(&old, answer, names_it);
    drop(old);
    upgraded.listen = contact.addr;
    let _upgraded = Node::start(upgraded).unwrap();
    until(|| !names_it());
    assert_ne!(newcomer.status().phase, Phase::Live);
}

/// As when its contact's name has two addresses, and each look-up gives the other.
#[test]
fn a_newcomer_with_another_worlds_file_is_told_so_although_its_contacts_keep_changing() {
    let (founders, dir) = ([(); 2].map(|()| player(&new_world(), None)), TempDir::new().unwrap());
    let stranger = Node::start(options(&new_world(), &dir, Some(&founders[0]))).unwrap();
    let (mut stopped, began) = (stranger.stopped(), Instant::now());
    until(|| {
        let addr = founders[began.elapsed().as_secs() as usize % 2].node.status().contact.addr;
        let join = Some(vec![Contact { addr, ..founders[0].node.status().contact }.into()]);
        stranger.set_roots(NewRoots { join, ..NewRoots::default() });
        matches!(stopped.try_take(), Some(Stopped::WrongWorld(_)))
    });
}

/// As when its contact's name has two addresses, and another peer has the second.
#[test]
fn a_newcomer_waits_for_its_contacts_silent_address_although_another_refuses() {
    let (mut host, dir) = (player(&new_world(), None), TempDir::new().unwrap());
    let (other, contact) = (player(&new_world(), None), host.node.status().contact);
    let options = options(&host.options.world, &dir, Some(&host));
    host.node.stop().wait();
    let newcomer = Node::start(options).unwrap();
    let dial = |addr| {
        let join = Some(vec![Contact { addr, ..contact }.into()]);
        newcomer.set_roots(NewRoots { join, ..NewRoots::default() });
    };
    for addr in [other.node.status().contact.addr, contact.addr].repeat(3) {
        dial(addr);
        std::thread::sleep(Duration::from_secs(3));
    }
    assert!(newcomer.stopped().try_take().is_none());

    host.options.listen = contact.addr;
    host.node = Node::start(host.options.clone()).unwrap();
    until(|| newcomer.status().phase == Phase::Live);
}

#[test]
fn a_revocation_from_next_year_is_refused() {
    let ((mut world, owner), dir) = (WorldFile::generate(), TempDir::new().unwrap());
    world.world.certified = true;
    let (mut options, day) = (options(&world, &dir, None), Duration::from_secs(24 * 3600));
    let certificate = owner.certify(&world.world, peer_id(dir.path()).unwrap(), day);
    options.certificate = Some(certificate);
    let node = Node::start(options).unwrap();
    node.live().wait().unwrap();
    let issued = certificate.validity.issued + 365 * day;
    let revocation = murmuration_core::Revocation::sign(
        &world.world,
        &owner.identity(),
        PeerId([1; 32]),
        issued,
    );
    let answer = node.enact(OwnerCommand::Revoke(revocation)).wait();
    assert!(matches!(answer, Err(CommandError::Rejected(Rejected::DatedAhead))), "{answer:?}");
}

#[test]
fn a_newcomer_with_another_worlds_file_is_told_so() {
    let founder = player(&new_world(), None);
    let dir = TempDir::new().unwrap();
    let stranger = Node::start(options(&new_world(), &dir, Some(&founder))).unwrap();
    let mut stopped = stranger.stopped();
    until(|| matches!(stopped.try_take(), Some(Stopped::WrongWorld(_))));
    assert_eq!(founder.node.stats().wire.connections, 0);

    // The mistake leaves nothing behind.
    let member = Node::start(options(&founder.options.world, &dir, Some(&founder))).unwrap();
    until(|| member.status().phase == Phase::Live);
}

#[test]
fn each_mistake_at_the_start_has_its_own_error() {
    let Player { node, options: used, _dir } = player(&new_world(), None);
    assert!(matches!(Node::start(used.clone()), Err(StartError::DirectoryInUse(_))));
    assert!(matches!(verify_log(&used.data_dir), Err(StartError::DirectoryInUse(_))));
    let oversized = node.publish(vec![0; MAX_PAYLOAD_BYTES + 1]).wait();
    assert!(matches!(oversized, Err(PublishError::Refused(Refused::TooLarge))));
    publish(&node, 1);
    node.leave().wait().unwrap();

    let mut other_world = used.clone();
    other_world.world = new_world();
    assert!(matches!(Node::start(other_world), Err(StartError::OtherWorld(_))));

    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut taken = used.clone();
    taken.listen = socket.local_addr().unwrap();
    assert!(matches!(Node::start(taken), Err(StartError::AddressInUse(_))));

    let dir = TempDir::new().unwrap();
    let lost = Options::new(used.world, dir.path());
    assert!(matches!(Node::start(lost), Err(StartError::NowhereToStart)));
}

#[test]
fn a_world_file_survives_a_round_trip_and_is_private() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("sky.world");
    let world = WorldFile::create(&path, |world| world.round_ms = 20).unwrap();
    assert_eq!(WorldFile::load(&path).unwrap(), world);
    let key_path = WorldFile::owner_key_path(&path);
    assert_eq!(OwnerKey::load(&key_path).unwrap().identity().id(), world.world.owner);
    assert!(matches!(WorldFile::create(&path, |_| {}), Err(FileError::Exists(_))));
    let future = world.to_text().replace("format = 2", "format = 3");
    assert!(WorldFile::from_text(&future).unwrap_err().contains("format 3"));
    #[cfg(unix)]
    for secret in [path, key_path] {
        use std::os::unix::fs::MetadataExt;
        assert_eq!(secret.metadata().unwrap().mode() & 0o777, 0o600);
    }
}

/// A file stands in for the hypervisor's device, and this gives it a count.
#[cfg(target_os = "linux")]
fn set_generation(device: &std::path::Path, count: u8) {
    let mut page = [0; 112];
    page[..4].copy_from_slice(b"VCLK");
    (page[25], page[104]) = (1, count);
    let mut file = std::fs::File::options().create(true).truncate(false).write(true).open(device);
    std::io::Write::write_all(file.as_mut().unwrap(), &page).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_machine_that_its_hypervisor_has_restored_denies_no_call_until_the_world_has_answered() {
    let (mut host, dir) = (player(&new_world(), None), TempDir::new().unwrap());
    let (runtime, device) =
        (tokio::runtime::Runtime::new().unwrap(), dir.path().with_extension("vm"));
    set_generation(&device, 3);
    let seams = seam::Seams { vm_clock: Some(device.clone()), ..Default::default() };
    let mut options = options(&host.options.world, &dir, Some(&host));
    options.follow_only = true;
    let guest = runtime.block_on(Node::spawn_with(options, seams)).unwrap();
    let denies = || guest.look_up(b"key", Position(0)).wait().unwrap() == KeyFate::Never;
    until(|| guest.status().phase == Phase::Live && denies());
    host.options.listen = host.node.status().contact.addr;
    host.node.stop().wait();
    assert!(denies());

    set_generation(&device, 4);
    until(|| !denies());
    host.node = Node::start(host.options.clone()).unwrap();
    until(denies);
    std::fs::remove_file(device).unwrap();
}

/// A starved peer has only a turn or two in a second. This thread runs the peer, and gives it one.
#[tokio::test]
async fn one_turn_takes_more_calls_than_the_runtime_would_ration_a_task() {
    let dir = TempDir::new().unwrap();
    let node = Node::spawn(options(&new_world(), &dir, None)).await.unwrap();
    node.live().await.unwrap();
    let mut calls = Vec::from_iter((0..250u8).map(|key| node.look_up(&[key], Position(0))));
    while calls[0].try_take().is_none() {
        tokio::task::yield_now().await;
    }
    assert_eq!(calls.iter_mut().filter_map(Pending::try_take).count(), 249);
}
