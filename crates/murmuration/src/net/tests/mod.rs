//! The transport's promises. Times are virtual.

mod bench;
mod hostile;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use murmuration_core::{Barred, Contact, Identity, MAX_DATAGRAM_BYTES};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, ConnectionId, Event};

use self::bench::Site::{Nat, Public, RandomNat, Relay};
use self::bench::{Internet, Site, id, secret};
use super::certificate_check::CertificateCheck;
use super::credentials::{Invite, Purpose};
use super::knock::{Greeting, Pass};
use super::links::{Links, News};
use super::quic::Settings;
use crate::WorldFile;
use crate::net::path::{Far, Path};
use crate::seam::DATAGRAM_OVERHEAD_BYTES;

const PAIR: &[(usize, usize)] = &[(0, 1)];
const FULL: usize = MAX_DATAGRAM_BYTES;

fn linked_pair() -> Internet {
    let mut net = Internet::new(&[Public, Public]);
    net.chat(PAIR, 100, 50, 15_000);
    net
}

/// A host's links alone, with no router around them.
fn links_of(net: &Internet, host: usize) -> Links {
    let (invite, check) =
        (Invite(net.world.link_key()), CertificateCheck::new(&net.world.world, None));
    Links::new(net.now(), invite, check, secret(host), false)
}

/// Knocks at host 0 from `path`, and returns the pass in its answer.
fn get_pass(now: Instant, links: &mut Links, invite: Invite, path: Path) -> Pass {
    let nonce = crate::random();
    let (code, _) = invite.codes(nonce, Purpose::Reach(id(0)));
    links.receive(now, path, None, Greeting::Knock(nonce, code, None).encode().into());
    match Greeting::decode(&links.packets.pop_back().unwrap().bytes) {
        Some(Greeting::Answer { pass, .. }) => pass,
        other => panic!("{other:?}"),
    }
}

/// The first packet of a handshake with host 0.
fn first_packet(now: Instant, invite: Invite, pass: Pass) -> BytesMut {
    let settings = Settings::new(invite, Identity::from_secret(secret(1)), Default::default());
    let config = settings.dialling(Purpose::Reach(id(0)), pass);
    let to = ([203, 0, 113, 0], 7000).into();
    let (_, mut dialler) = settings.endpoint(&secret(1)).connect(now, config, to, "peer").unwrap();
    let mut packet = Vec::new();
    assert!(dialler.poll_transmit(now, 1, &mut packet).is_some());
    packet[..].into()
}

#[test]
fn simultaneous_dials_lose_nothing_and_settle_on_one_connection_that_closes_when_unused() {
    let mut net = Internet::new(&[Public, Public]);
    net.chat(PAIR, FULL, 50, 15_000);
    net.run(100);
    for host in &net.hosts {
        let stats = host.router.stats();
        assert_eq!((host.received.len(), stats.dials, stats.connections), (300, 1, 1));
    }
    net.run(11_000);
    assert!(net.hosts.iter().all(|host| host.router.stats().connections == 0));
}

#[test]
fn a_link_that_talks_both_ways_sends_nothing_but_data_whether_busy_or_idle() {
    for every_ms in [50, 500, 1000] {
        let mut net = linked_pair();
        net.hosts[0].sent.clear();
        net.chat(PAIR, 100, every_ms, 100 * every_ms);
        let sent = &net.hosts[0].sent;
        assert_eq!(sent.len(), 100, "every {every_ms} ms");
        let bytes: usize = sent.iter().map(|packet| packet.len() + 28).sum();
        assert_eq!(bytes, 100 * (100 + DATAGRAM_OVERHEAD_BYTES));
    }
}

#[test]
fn a_link_that_carries_data_one_way_only_is_not_taken_for_dead() {
    for every_ms in [5, 50, 700, 4000] {
        let mut net = Internet::new(&[Public, Public]);
        for _ in 0..20_000 / every_ms {
            net.send(0, net.contact(1), 100);
            net.run(every_ms);
        }
        assert_eq!(net.hosts[0].router.stats().dials, 1, "every {every_ms} ms");
    }
}

#[test]
fn datagrams_that_overtake_the_end_of_their_handshake_are_not_lost() {
    let net = Internet::new(&[Public, Public]);
    let ([mut dialled, mut dialler], now) = ([0, 1].map(|host| links_of(&net, host)), net.now());
    let (path, mut late) = (Path::Direct(net.hosts[0].outside), Vec::new());
    dialler.send(now, Far::Peer(id(0)), "first".into(), true);
    dialler.dial(now, Far::Peer(id(0)), path, false);
    while let Some(packet) = dialler.packets.pop_front() {
        dialled.receive(now, path, None, packet.bytes.into());
        dialled.packets.drain(..).for_each(|it| dialler.receive(now, path, None, it.bytes.into()));
        if dialler.connections().any(|it| it.opened.is_some()) {
            dialler.flush(now);
            late.extend(dialler.packets.drain(..));
        }
    }
    late.into_iter().rev().for_each(|it| dialled.receive(now, path, None, it.bytes.into()));
    let is_first = |it: &&News| matches!(it, News::Datagram { bytes, .. } if bytes == "first");
    assert_eq!(dialled.news.iter().filter(is_first).count(), 1);
}

#[test]
fn random_loss_neither_throttles_nor_queues_a_link() {
    let mut net = linked_pair();
    net.lose_one_in = 20;
    net.chat(PAIR, FULL, 2, 5000);
    net.hosts[0].sent.clear();
    (0..100).for_each(|_| net.send(0, net.contact(1), FULL));
    net.run(1);
    assert!(net.hosts[0].sent.len() >= 100, "a burst leaves at once");
    assert!(net.chat(PAIR, FULL, 2, 5000) > 2500 * 92 / 100);
    assert_eq!(net.hosts[0].router.stats().dials, 1);
}

#[test]
fn a_link_recovers_within_half_a_second_when_a_silent_partner_has_restarted() {
    for (talker, restarted) in [(0, 1), (1, 0)] {
        let mut net = linked_pair();
        net.restart(restarted);
        net.hosts[restarted].received.clear();
        for _ in 0..10 {
            net.send(talker, net.contact(restarted), 100);
            net.run(50);
        }
        assert!(!net.hosts[restarted].received.is_empty());
    }
}

#[test]
fn a_link_recovers_within_a_second_and_a_half_however_long_the_partition() {
    for cut_ms in [500, 3000, 10_200, 31_400, 60_400] {
        let mut net = linked_pair();
        net.hosts[1].is_cut_off = true;
        net.chat(PAIR, 100, 50, cut_ms);
        net.hosts[1].is_cut_off = false;
        assert!(net.chat(PAIR, 100, 50, 1500) > 0, "after {cut_ms} ms");
    }
}

/// Has a link open over a slow path, and again after a restart.
fn assert_links_over(round_trip_ms: u64) {
    let mut net = Internet::new(&[Public, Public]);
    net.delay_ms = round_trip_ms / 2;
    for _ in 0..2 {
        net.chat(PAIR, 100, 100, 6 * round_trip_ms);
        assert!(net.chat(PAIR, 100, 100, 20_000) >= 199, "no link over {round_trip_ms} ms");
        net.restart(1);
    }
}

#[test]
fn a_link_opens_over_a_round_trip_of_up_to_five_seconds() {
    [1700, 2000, 2100, 2400, 3000, 4000, 4900].into_iter().for_each(assert_links_over);
}

#[test]
#[should_panic(expected = "no link over 6000 ms")]
fn known_issue_a_link_opens_over_a_longer_round_trip() {
    assert_links_over(6000);
}

#[test]
fn a_relayed_link_opens_over_a_slow_path() {
    let mut net = behind(RandomNat, RandomNat);
    net.delay_ms = 750;
    net.chat(PAIR, 100, 100, 20_000);
    assert!(net.chat(PAIR, 100, 100, 20_000) >= 199);
}

#[test]
fn a_stranger_is_refused_and_leaves_no_state() {
    let mut net = Internet::new(&[Public, Public]);
    net.hosts[1].options.world = WorldFile::generate().0;
    net.restart(1);
    net.send(1, net.contact(0), 100);
    net.run(100);
    assert!(net.hosts[1].refused_by.contains(&id(0)));

    // Its knock again and a handshake with a made-up pass, whole and with each byte changed, and
    // junk of every length.
    let knock = net.hosts[1].sent[0].to_vec();
    let handshake = first_packet(net.now(), Invite([2; 32]), [0; 16]).to_vec();
    let mut links = Links::new(
        net.now(),
        Invite(net.world.link_key()),
        CertificateCheck::new(&net.world.world, None),
        secret(0),
        true,
    );
    for (first, at) in
        [&knock, &handshake].into_iter().flat_map(|it| (0..it.len()).map(move |at| (it, at)))
    {
        let mut changed = first.clone();
        changed[at] ^= 1 << (at % 8);
        let mut junk = vec![0; at];
        blake3::Hasher::new().update(&changed).finalize_xof().fill(&mut junk);
        for packet in [first, &changed, &junk] {
            links.receive(net.now(), Path::Direct(net.hosts[1].outside), None, packet[..].into());
            let answer: usize = links.packets.drain(..).map(|answer| answer.bytes.len()).sum();
            assert!(answer <= packet.len(), "a stranger cannot amplify traffic");
            assert!(links.connections().next().is_none() && links.news.is_empty());
        }
    }
}

#[test]
fn without_the_owners_certificate_the_invite_carries_nothing_either_way() {
    let ((mut world, owner), (_, stranger)) = (WorldFile::generate(), WorldFile::generate());
    world.world.certified = true;
    let hour = Duration::from_secs(3600);
    let [own, good] = [0, 1].map(|host| Some(owner.certify(&world.world, id(host), hour)));
    let forged = Some(stranger.certify(&world.world, id(1), hour));
    let cases = [
        (good, None),
        (None, Some(Barred::Uncertified)),
        (own, Some(Barred::OtherPlayer)),
        (forged, Some(Barred::Forged)),
    ];
    for ((shown, barred), (dialler, dialled)) in
        cases.into_iter().flat_map(|case| [(case, (0, 1)), (case, (1, 0))])
    {
        let mut net = Internet::new(&[Public, Public]);
        for (host, certificate) in [(0, own), (1, shown)] {
            let options = &mut net.hosts[host].options;
            (options.world, options.certificate) = (world.clone(), certificate);
            net.restart(host);
        }
        net.send(dialler, net.contact(dialled), 100);
        net.run(1000);
        assert_eq!(net.hosts[dialled].received.is_empty(), barred.is_some());
        assert!(dialler == 0 || net.hosts[1].barred == barred, "a dialler is told why");
    }
}

/// Whether a dialler with a good pass, and a badge made from `badge_key`, gets a connection.
fn badge_opens_a_connection(badge_key: [u8; 32]) -> bool {
    let (now, invite) = (Instant::now(), Invite([1; 32]));
    let certificate_check = CertificateCheck::new(&WorldFile::generate().0.world, None);
    let mut member = Links::new(now, invite, certificate_check, secret(0), false);
    let identity = Identity::from_secret(secret(1));
    let (mut tls, _) = Invite(badge_key).tls(identity.clone(), Default::default());
    tls.dangerous().set_certificate_verifier(Arc::new(invite));
    let settings = Settings::new(invite, identity, Default::default());
    let (mut endpoint, addr) = (settings.endpoint(&secret(1)), ([203, 0, 113, 1], 1).into());
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let pass = get_pass(now, &mut member, invite, Path::Direct(addr));
    config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&pass)));
    let (_, mut dialler) = endpoint.connect(now, config, addr, "peer").unwrap();
    let mut buffer = Vec::new();
    for _ in 0..4 {
        while dialler.poll_transmit(now, 1, &mut buffer).is_some() {
            member.receive(now, Path::Direct(addr), None, BytesMut::from(&buffer[..]));
            buffer.clear();
        }
        for packet in member.packets.drain(..) {
            let event =
                endpoint.handle(now, addr, None, None, packet.bytes.into(), &mut Vec::new());
            if let Some(quinn_proto::DatagramEvent::ConnectionEvent(_, event)) = event {
                dialler.handle_event(event);
            }
        }
    }
    let mut events = std::iter::from_fn(|| dialler.poll());
    assert!(events.any(|event| matches!(event, Event::Connected)), "the dialler did its part");
    member.connections().next().is_some()
}

#[test]
fn an_eavesdropper_with_a_copied_pass_gets_no_connection() {
    assert!(badge_opens_a_connection([1; 32]));
    assert!(!badge_opens_a_connection([2; 32]));
}

#[test]
fn only_the_key_that_was_dialled_gets_the_datagrams() {
    let mut net = Internet::new(&[Public, Public]);
    net.send(0, Contact { id: id(9), ..net.contact(1) }, 100);
    net.run(1000);
    assert!(net.hosts[1].received.is_empty());
}

/// Hosts 0 and 1 at these sites, which have found their homes among the relays 2 and 3.
fn behind(a: Site, b: Site) -> Internet {
    let mut net = Internet::new(&[a, b, Relay, Relay]);
    net.chat(&[(0, 2), (0, 3), (1, 2), (1, 3)], 100, 500, 4000);
    net
}

fn relayed_bytes(net: &Internet) -> u64 {
    net.hosts.iter().map(|host| host.router.stats().relayed_bytes).sum()
}

#[test]
fn every_kind_of_router_links_with_every_other_and_only_random_ports_need_the_relay() {
    for a in [Public, Nat, RandomNat] {
        for b in [Public, Nat, RandomNat] {
            let mut net = behind(a, b);
            assert_eq!(net.contact(0).relay.is_some(), a != Public);
            assert!(net.chat(PAIR, FULL, 50, 5000) >= 99, "{a:?} and {b:?}");
            let before = relayed_bytes(&net);
            assert!(net.chat(PAIR, FULL, 50, 20_000) >= 399, "{a:?} and {b:?}");
            let needs_relay = [a, b].contains(&RandomNat) && ![a, b].contains(&Public);
            assert_eq!(relayed_bytes(&net) - before > 10_000, needs_relay, "{a:?} and {b:?}");
        }
    }
}

#[test]
fn routers_with_random_ports_need_no_relay_if_both_homes_have_ipv6() {
    for with_ipv6 in [1, 2] {
        let mut net = behind(RandomNat, RandomNat);
        for (index, host) in net.hosts.iter_mut().enumerate().take(with_ipv6) {
            host.ipv6 = Some(format!("[2001:db8:{index}::1]:7000").parse().unwrap());
            host.router.set_ipv6(host.ipv6);
        }
        net.chat(PAIR, FULL, 50, 3000);
        let before = relayed_bytes(&net);
        assert!(net.chat(PAIR, FULL, 50, 20_000) >= 399);
        assert_eq!(relayed_bytes(&net) - before > 10_000, with_ipv6 == 1);
    }
}

#[test]
fn a_contact_says_that_its_router_has_random_ports() {
    for site in [Nat, RandomNat] {
        let mut net = Internet::new(&[site, Relay, Public, Public]);
        net.give_contact(0, 1);
        net.chat(&[(0, 1), (0, 2), (0, 3)], 100, 500, 4000);
        assert_eq!(net.contact(0).addr.port() == Contact::RANDOM_PORTS, site == RandomNat);
    }
}

#[test]
fn a_forwarded_port_replaces_the_relay_only_while_members_are_seen_to_get_in() {
    let mut net = Internet::new(&[RandomNat, Relay, Public, Public, Public]);
    let settle = |net: &mut Internet, ms| net.chat(&[(0, 1), (0, 2)], 100, 500, ms);
    settle(&mut net, 3000);
    let (relayed, mapped) = (net.contact(0), (net.hosts[0].outside.ip(), 7001).into());
    let unproved = Contact { addr: mapped, ..relayed };
    assert_eq!(relayed.relay, net.contact(1).relay);
    assert!(net.hosts[0].router.router_between().is_some());
    assert!(net.hosts[2].router.router_between().is_none());

    // A router behind a carrier's NAT grants an address that nobody outside can reach.
    net.hosts[0].router.set_mapping(Some(([100, 64, 0, 9], 7001).into()));
    assert_eq!(net.contact(0), relayed);
    net.hosts[0].router.set_mapping(Some(mapped));
    for (newcomer, is_open, expected) in
        [(3, false, unproved), (4, true, Contact { relay: None, ..unproved })]
    {
        net.hosts[0].forwarded = is_open.then_some(7001);
        net.send(newcomer, net.contact(0), 100);
        settle(&mut net, 3000);
        assert_eq!(net.contact(0), expected);
    }
    net.hosts[0].forwarded = None;
    settle(&mut net, 602_000);
    assert_eq!(net.contact(0), unproved);
}

#[test]
fn a_relayed_link_outlives_either_relay_and_the_contacts_follow() {
    for dead in [2, 3] {
        let mut net = behind(RandomNat, RandomNat);
        net.chat(PAIR, 100, 50, 15_000);
        net.hosts[dead].is_cut_off = true;
        net.chat(PAIR, 100, 50, 2000);
        assert!(net.chat(PAIR, 100, 50, 6000) >= 119);
        let alive = Some(net.hosts[5 - dead].outside);
        assert_eq!([net.contact(0).relay, net.contact(1).relay], [alive, alive]);
    }
}

#[test]
fn a_peer_whose_router_gets_a_new_address_carries_on() {
    for site in [Nat, RandomNat] {
        let mut net = behind(site, Nat);
        net.chat(PAIR, 100, 50, 15_000);
        net.hosts[0].outside.set_ip([198, 51, 100, 1].into());
        net.chat(PAIR, 100, 50, 4000);
        assert!(net.chat(PAIR, 100, 50, 5000) >= 97, "{site:?}");
        assert_eq!(net.contact(0).addr.ip(), net.hosts[0].outside.ip());
    }
}

#[test]
fn an_invitation_outlasts_an_outage_of_the_relay_that_it_names() {
    let mut net = Internet::new(&[Nat, Public, Relay, Relay, Relay]);
    let others = [(0, 2), (0, 3), (0, 4)];
    net.give_contact(0, 2);
    net.chat(&others, 100, 500, 3000);
    let invitation = net.contact(0);
    assert_eq!(invitation.relay, net.contact(2).relay);
    for is_cut_off in [true, false] {
        net.hosts[2].is_cut_off = is_cut_off;
        net.chat(&others, 100, 500, 10_000);
        assert_ne!(net.contact(0).relay, invitation.relay);
    }
    net.send(1, invitation, 100);
    net.run(1000);
    assert!(net.hosts[0].received.iter().any(|(from, _)| *from == id(1)));
}

#[test]
fn a_relay_carries_no_more_than_its_owner_offered_and_a_plain_peer_nothing() {
    let mut net = behind(RandomNat, RandomNat);
    net.chat(PAIR, FULL, 1, 4000);
    let quarter_of_the_offer = (1 << 20) / 4;
    assert!((4 * quarter_of_the_offer..9 * quarter_of_the_offer).contains(&relayed_bytes(&net)));

    let mut net = Internet::new(&[RandomNat, Public, Public]);
    net.send(0, Contact { relay: Some(net.hosts[2].outside), ..net.contact(1) }, 100);
    net.run(3000);
    assert_eq!((net.hosts[2].router.stats().connections, net.contact(0).relay), (0, None));
}

#[test]
fn a_newcomer_behind_nat_says_nothing_to_members_until_it_knows_its_contact() {
    let mut net = Internet::new(&[Nat, Relay]);
    net.give_contact(0, 1);
    while net.contact(0).relay != net.contact(1).relay {
        assert!(net.hosts[1].received.is_empty());
        net.send(0, net.contact(1), 100);
        net.run(10);
    }
    assert!(net.chat(PAIR, 100, 50, 500) > 0);
}

#[test]
fn peers_with_contacts_out_of_date_meet_at_a_shared_home() {
    let mut net = behind(Nat, Nat);
    let stale = Contact { id: id(1), addr: net.hosts[1].options.listen, relay: None };
    for _ in 0..60 {
        net.send(0, stale, 100);
        net.run(50);
    }
    assert!(net.hosts[1].received.iter().any(|(from, _)| *from == id(0)));
}

#[test]
fn contacts_stay_good_when_a_whole_world_restarts() {
    let mut net = behind(RandomNat, Nat);
    let contacts = [net.contact(0), net.contact(1)];
    (0..4).for_each(|host| net.restart(host));
    assert!(net.chat(PAIR, 100, 50, 2000) > 0);
    assert_eq!([net.contact(0), net.contact(1)], contacts);
}

#[test]
fn news_of_a_dead_relay_does_not_silence_a_peer_that_has_joined() {
    let mut net = linked_pair();
    let relay = Some(([203, 0, 113, 99], 1).into());
    net.send(0, Contact { relay, ..net.contact(1) }, 100);
    assert!(net.chat(PAIR, 100, 50, 2000) >= 39);
}

#[test]
fn unfinished_handshakes_are_bounded_and_keep_no_member_out() {
    let net = Internet::new(&[Public]);
    let (mut victim, invite) = (links_of(&net, 0), Invite(net.world.link_key()));
    for n in 0..300 {
        let now = net.now() + Duration::from_millis(n.into());
        let path = Path::Direct((std::net::Ipv4Addr::from_bits(0xc633_0000 + n), 1).into());
        let pass = get_pass(now, &mut victim, invite, path);
        victim.packets.clear();
        victim.receive(now, path, None, first_packet(now, invite, pass));
        assert!(!victim.packets.is_empty(), "every dial is answered");
    }
    assert_eq!(victim.connections().count(), 256);
}
