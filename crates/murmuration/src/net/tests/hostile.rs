//! What one member, or anyone with the invite, can do to the transport. Work is counted, not timed.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use murmuration_core::Contact;

use super::bench::Site::{self, Nat, Public, RandomNat, Relay};
use super::bench::{Internet, id};
use super::{FULL, PAIR, behind, first_packet, get_pass, linked_pair, links_of};
use crate::net::certificate_check::CertificateCheck;
use crate::net::channel;
use crate::net::credentials::Invite;
use crate::net::homes::NO_RELAY;
use crate::net::knock::{Greeting, KNOCK_BYTES};
use crate::net::links::Links;
use crate::net::path::{Far, Path, Tag};
use crate::net::relay::Message;

fn bystander(port: usize) -> SocketAddr {
    ([198, 51, 100, 9], port as u16).into()
}

/// Has host 0 send ten times a second to the contact that `aim` makes from a count. Returns the
/// packets that went astray in each of three minutes.
fn strays_by_minute(net: &mut Internet, aim: impl Fn(usize) -> Contact) -> [usize; 3] {
    [0, 1, 2].map(|minute| {
        for count in 600 * minute..600 * (minute + 1) {
            net.send(0, aim(count), FULL);
            net.run(100);
        }
        assert!(net.strays.iter().all(|&(.., bytes)| bytes == KNOCK_BYTES), "only knocks");
        std::mem::take(&mut net.strays).len()
    })
}

#[test]
fn an_address_that_never_answers_gets_a_few_knocks_ever_more_seldom_however_it_is_named() {
    let keys = Vec::from_iter((10..250).map(id));
    let subnet = |n: usize| Ipv6Addr::new(0x2001, 0xdb8, 0, n as u16 % 256, 0, 0, 0, n as u16);
    let one_key = |addr, relay| Contact { id: keys[0], addr, relay };
    let cases: [(&dyn Fn(usize) -> Contact, usize); 5] = [
        (&|_| one_key(bystander(1), None), 12),
        (&|n| one_key(bystander(1 + n), None), 12),
        (&|n| one_key((subnet(n), 1).into(), None), 12),
        (&|n| one_key(bystander(1 + n), Some(bystander(5000 + n))), 24),
        (&|n| Contact { id: keys[n % 240], ..one_key(bystander(1 + n), Some(bystander(n))) }, 45),
    ];
    for (case, (aim, most)) in cases.into_iter().enumerate() {
        // The sender is behind NAT and short of a home, so it also tries each relay for itself.
        let mut net = Internet::new(&[Nat, Relay, Public]);
        net.chat(&[(0, 1), (0, 2)], 100, 500, 2000);
        let [first, second, third] = strays_by_minute(&mut net, aim);
        let is_rare = (1..=most).contains(&first) && second <= most / 5 && third <= most / 10;
        assert!(is_rare, "case {case}: {first}, {second}, {third}");
    }
}

#[test]
fn a_member_that_names_an_honest_host_does_not_keep_others_from_dialling_it() {
    let mut net = Internet::new(&[Public, Public]);
    let (honest, liar) = (net.contact(1), id(9));
    for port in 1..1200 {
        let addr = SocketAddr::new(honest.addr.ip(), port);
        net.send(0, Contact { id: liar, addr, relay: Some(SocketAddr::new(addr.ip(), 1)) }, 100);
        net.run(100);
    }
    for _ in 0..30 {
        net.send(0, honest, 100);
        net.run(100);
    }
    assert!(!net.hosts[1].received.is_empty());
}

#[test]
fn local_addresses_are_dialled_only_where_they_can_be_meant() {
    let private = ["10.0.0.1:1", "172.31.0.1:1", "192.168.0.1:1", "100.64.0.1:1", "[fd00::1]:1"];
    let others = "127.0.0.1:1 [::1]:1 [::ffff:127.0.0.1]:1 169.254.169.254:80 [fe80::1]:1 224.0.0.251:5353 \
        [ff02::1]:1 255.255.255.255:1 0.0.0.0:1 [::]:1 198.51.100.9:0";
    let dialled = |site, given: &str| {
        let mut net = Internet::new(&[site]);
        net.hosts[0].options.join =
            vec![Contact { id: id(1), addr: given.parse().unwrap(), relay: None }.into()];
        net.restart(0);
        for (key, addr) in private.into_iter().chain(others.split_whitespace()).enumerate() {
            let addr = addr.parse().unwrap();
            net.send(0, Contact { id: id(10 + key), addr, relay: None }, 100);
            net.send(0, Contact { id: id(40 + key), addr, relay: Some(addr) }, 100);
        }
        net.run(100);
        let mut dialled = Vec::from_iter(net.strays.iter().map(|(_, to, _)| to.to_string()));
        dialled.dedup();
        dialled
    };
    assert_eq!(dialled(Public, "203.0.113.1:1"), [""; 0]);
    assert_eq!(dialled(Nat, "203.0.113.1:1"), [""; 0]);
    assert_eq!(dialled(Nat, "192.168.0.7:1"), private);
}

#[test]
fn a_lasting_contact_on_a_private_network_is_dialled_by_a_peer_with_a_public_contact() {
    let contact =
        |key, addr: &str| Contact { id: id(key), addr: addr.parse().unwrap(), relay: None };
    let (mut net, lasting) = (Internet::new(&[Nat]), contact(2, "192.168.0.7:1"));
    net.hosts[0].options.join = vec![contact(1, "203.0.113.1:1").into()];
    net.hosts[0].options.world.lasting_contacts = vec![lasting.into()];
    net.restart(0);
    net.send(0, lasting, 100);
    net.run(100);
    assert!(net.strays.iter().any(|(_, to, _)| *to == lasting.addr));
}

#[test]
fn one_members_word_changes_no_address_and_gives_no_relay_to_a_peer_that_can_be_dialled() {
    for (site, honest) in [(Public, 0), (Public, 2), (Nat, 2), (RandomNat, 2)] {
        let mut net = Internet::new(&[site, Relay, Relay, Relay]);
        net.hosts[1].lie = Some(bystander(1));
        let talk = |net: &mut Internet, hosts: std::ops::Range<usize>| {
            for _ in 0..20 {
                hosts.clone().for_each(|to| net.send(0, net.contact(to), 100));
                net.run(500);
            }
        };
        // The liar speaks first and alone, then among the others, and then alone again.
        talk(&mut net, 1..2);
        assert_eq!(net.hosts[0].moves, 0);
        talk(&mut net, 2..2 + honest);
        let settled = (net.contact(0), net.hosts[0].moves);
        assert_eq!(settled.0.addr.ip(), net.hosts[0].outside.ip());
        assert_eq!(settled.0.relay.is_none(), site == Public);
        talk(&mut net, 1..2 + honest);
        talk(&mut net, 1..2);
        assert_eq!((net.contact(0), net.hosts[0].moves), settled, "{site:?}");
    }
}

#[test]
fn most_witnesses_overrule_a_contact_that_the_player_gave() {
    let mut net = Internet::new(&[Public, Relay, Public, Public, Public]);
    net.hosts[1].lie = Some(bystander(1));
    net.give_contact(0, 1);
    for (last, expected) in [(1, bystander(1)), (4, net.hosts[0].outside)] {
        for _ in 0..8 {
            (1..=last).for_each(|to| net.send(0, net.contact(to), 100));
            net.run(500);
        }
        assert_eq!(net.contact(0).addr, expected);
    }
    assert_eq!(net.contact(0).relay, None);
}

#[test]
fn offers_displace_no_home_and_a_relay_that_has_gone_is_forgotten() {
    let mut net = Internet::new(&[Nat, Public, Public, Relay]);
    net.chat(&[(0, 1), (0, 2)], 100, 500, 3000);
    assert_eq!(net.contact(0).relay, Some(NO_RELAY), "it knows that it cannot be dialled");
    net.chat(&[(0, 3)], 100, 500, 2000);
    let home = Some(net.hosts[3].outside);
    for port in 1..200 {
        net.send(0, Contact { relay: Some(bystander(port)), ..net.contact(1) }, 100);
        net.run(100);
        assert_eq!(net.contact(0).relay, home);
    }
    net.hosts[3].is_cut_off = true;
    net.run(45_000);
    net.hosts[0].sent.clear();
    net.run(20_000);
    assert_eq!((net.contact(0).relay, net.hosts[0].sent.len()), (Some(NO_RELAY), 0));
}

/// Each change of contact is a line in the log, and a change to be sealed.
#[test]
fn a_false_relay_cannot_keep_changing_a_contact() {
    for (is_given, most) in [(false, 0), (true, 20)] {
        let mut net = Internet::new(&[Nat, Relay]);
        if is_given {
            net.give_contact(0, 1);
        }
        for count in 0..1500 {
            net.hosts[1].lie = Some(bystander(1 + count));
            if count % 30 == 0 {
                let now = net.now();
                net.hosts[1].router.close(now);
            }
            net.send(0, net.contact(1), 100);
            net.run(10);
        }
        assert!(net.hosts[0].moves <= most, "{} in 15 s", net.hosts[0].moves);
    }
}

#[test]
fn passes_start_few_handshakes_whether_replayed_or_fresh_and_keep_no_member_out() {
    let net = Internet::new(&[Public]);
    let (mut victim, invite, start) = (links_of(&net, 0), Invite(net.world.link_key()), net.now());
    let from = |host: u32| Path::Direct((Ipv4Addr::from_bits(0xc633_0000 + host), 1).into());
    let dial = |now, victim: &mut _, host| {
        first_packet(now, invite, get_pass(now, victim, invite, from(host)))
    };
    let packets = Vec::from_iter((0..600).map(|_| dial(start, &mut victim, 0)));
    let starts_handshake = |now, victim: &mut Links, host, packet| {
        let before = victim.connections().count();
        victim.receive(now, from(host), None, packet);
        let started = victim.connections().count() > before;
        victim.close_all(now);
        started
    };
    let mut replay = |second, source: fn(u32) -> u32| {
        let now = start + Duration::from_secs(second);
        let packets = (0..2000).zip(packets.iter().cycle());
        packets.filter(|&(n, it)| starts_handshake(now, &mut victim, source(n), it.clone())).count()
    };
    assert_eq!(replay(0, |n| 1 + n), 0, "a pass is no good from another source");
    assert_eq!(replay(1, |_| 0), 128);
    assert_eq!(replay(6, |_| 0), 0, "or for long");

    let now = start + Duration::from_secs(7);
    let mut fresh = |host| {
        let packet = dial(now, &mut victim, host);
        starts_handshake(now, &mut victim, host, packet)
    };
    assert_eq!((0..600).filter(|n| fresh(n % 20)).count(), 256, "twenty hosts");
    assert!(fresh(99));
}

#[test]
fn one_host_with_many_keys_cannot_take_all_of_a_peers_connections() {
    let net = Internet::new(&[Public]);
    let (mut victim, invite) = (links_of(&net, 0), Invite(net.world.link_key()));
    let at = |host, port| Path::Direct(([198, 51, 100, host], port).into());
    let mut connects = |now, key: u16, from: Path| {
        let secret = blake3::hash(&key.to_le_bytes()).into();
        let check = CertificateCheck::new(&net.world.world, None);
        let mut dialler = Links::new(now, invite, check, secret, false);
        dialler.dial(now, Far::Peer(id(0)), at(0, 1), false);
        while let Some(packet) = dialler.packets.pop_front() {
            victim.receive(now, from, None, packet.bytes[..].into());
            for answer in victim.packets.drain(..).filter(|it| it.path == from) {
                dialler.receive(now, at(0, 1), None, answer.bytes[..].into());
            }
        }
        let is_open = victim.connections().any(|it| it.path == from && it.opened.is_some());
        (is_open, victim.connections().count())
    };
    let mut now = net.now();
    for key in 0..2100 {
        now += Duration::from_millis(10);
        assert_eq!(connects(now, key, at(1, 1 + key)).0, key < 2048);
    }
    assert_eq!(connects(now, 5000, at(2, 1)), (true, 2048));
}

/// Host 0 is a client of the relay, host 1, and then sends it `each` copies of a message in a packet every
/// millisecond. Returns the bytes that the relay sent in each second.
fn pester_a_relay(
    net: &mut Internet,
    each: usize,
    message: &Message,
    seconds: usize,
) -> Vec<usize> {
    let second = |_| {
        net.hosts[1].sent.clear();
        for _ in 0..1000 {
            let (now, relay) = (net.hosts[0].frozen.unwrap_or(net.now()), net.hosts[1].outside);
            (0..each).for_each(|_| net.hosts[0].router.send_to_relay(now, relay, message.encode()));
            net.run(1);
        }
        net.hosts[1].sent.iter().map(|packet| packet.len() + 28).sum()
    };
    (0..seconds).map(second).collect()
}

#[test]
fn keep_alives_cannot_take_a_relay_past_its_cap() {
    let mut net = Internet::new(&[Public, Relay]);
    net.hosts[1].options.relay_bytes_per_s = Some(125_000);
    net.restart(1);
    let sent = pester_a_relay(&mut net, 380, &Message::KeepAlive, 4);
    assert!(sent.iter().all(|bytes| (1..125_000).contains(bytes)), "{sent:?}");
}

#[test]
fn a_relay_keeps_within_its_line_and_within_its_cap_when_the_line_is_wider() {
    let (now, hosts) = (std::time::Instant::now(), |it| std::net::IpAddr::from([10, 0, 0, it]));
    let mut budget = crate::net::relay::Budget::new(now, 400_000);
    for (second, line, packets) in [(1, 40_000, 10), (2, u64::MAX, 100)] {
        budget.fit(line);
        let now = now + std::time::Duration::from_secs(second);
        let carried = (0..200).filter(|&it| budget.spend(now, (hosts(it), hosts(it)), 1000));
        assert_eq!(carried.count(), packets);
    }
}

#[test]
fn a_full_relay_still_answers_keep_alives() {
    let mut net = behind(RandomNat, RandomNat);
    let contacts = [net.contact(0), net.contact(1)];
    net.chat(PAIR, FULL, 1, 6000);
    assert_eq!([net.contact(0), net.contact(1)], contacts);
}

/// QUIC keeps a record of each unacknowledged packet for as long as the connection lasts.
#[test]
fn a_client_that_never_acknowledges_draws_only_a_few_packets_that_are_recorded() {
    let to_itself = Message::Envelope(Tag::from(id(0)).0, &[0x40]);
    let mut net = Internet::new(&[Public, Relay]);
    pester_a_relay(&mut net, 1, &to_itself, 3);
    net.hosts[0].frozen = Some(net.now());
    let (_, name) = channel::peek(net.hosts[0].sent.last().unwrap()).unwrap();
    let mut recorded_in_a_second = |doubts| {
        if doubts {
            net.arrive(net.hosts[0].outside, net.hosts[1].outside, &channel::unknown(name));
        }
        assert!(pester_a_relay(&mut net, 1, &to_itself, 1)[0] > 50_000);
        net.hosts[1].sent.iter().filter(|it| channel::peek(it).is_none()).count()
    };
    assert_eq!(recorded_in_a_second(false), 0);
    assert_eq!((0..80).map(|_| recorded_in_a_second(true)).sum::<usize>(), 64);
}

#[test]
fn an_eavesdropper_can_neither_repeat_a_datagram_nor_end_a_link_nor_keep_a_dead_one_open() {
    let mut net = linked_pair();
    net.run(100);
    let ([from, to], seen) = ([0, 1].map(|it| net.hosts[it].outside), net.hosts[0].sent.clone());
    let (_, name) = channel::peek(seen.last().unwrap()).unwrap();
    let replay = |net: &mut Internet| {
        let data = seen.iter().filter(|it| channel::peek(it).is_some());
        data.chain([&channel::unknown(name)]).for_each(|it| net.arrive(from, to, it));
        net.run(100);
    };
    net.hosts[1].received.clear();
    (0..10).for_each(|_| replay(&mut net));
    assert!(net.hosts[1].received.is_empty());
    assert!(net.chat(PAIR, 100, 50, 1000) >= 19);
    assert_eq!(net.hosts[1].router.stats().dials, 1);
    net.hosts[0].is_cut_off = true;
    for _ in 0..110 {
        net.send(1, net.contact(0), 100);
        replay(&mut net);
    }
    assert_eq!(net.hosts[1].router.stats().connections, 0);
}

/// Moves a host that can be dialled to another address, and starts it again.
fn place(net: &mut Internet, host: usize, addr: SocketAddr) {
    (net.hosts[host].outside, net.hosts[host].options.listen) = (addr, addr);
    net.restart(host);
}

#[test]
fn one_machine_on_a_private_network_is_one_witness_whatever_its_keys() {
    let mut net = Internet::new(&[Public; 6]);
    for (host, machine) in [1, 2, 3, 9, 9, 9].into_iter().enumerate() {
        place(&mut net, host, ([10, 0, 0, machine], 7000 + host as u16).into());
        net.hosts[host].lie = (machine == 9).then_some(bystander(1));
    }
    for _ in 0..10 {
        (1..6).for_each(|to| net.send(0, net.contact(to), 100));
        net.run(500);
    }
    assert_eq!(net.contact(0).addr, net.hosts[0].outside);
}

/// Hosts 0 and 1 can talk only through the relay, host 2. For 5 s, so many keys on one machine each send
/// the relay what `pester` makes for them, every millisecond. Returns how many of 100 datagrams got through.
fn talk_through_a_pestered_relay(keys: usize, pester: impl Fn(usize) -> Bytes) -> usize {
    let mut net = Internet::new(&[vec![RandomNat, RandomNat, Relay], vec![Public; keys]].concat());
    net.hosts[2].options.relay_bytes_per_s = Some(250_000);
    net.restart(2);
    [0, 1].into_iter().for_each(|host| net.give_contact(host, 2));
    (3..3 + keys).for_each(|key| place(&mut net, key, ([198, 51, 100, 1], key as u16).into()));
    net.chat(&[(0, 2), (1, 2)], 100, 500, 3000);
    assert!(net.chat(PAIR, 100, 50, 3000) > 40);
    net.run(200);
    net.hosts[1].received.clear();
    for ms in 0..5000 {
        let (now, relay) = (net.now(), net.hosts[2].outside);
        (3..3 + keys).for_each(|key| net.hosts[key].router.send_to_relay(now, relay, pester(key)));
        if ms % 50 == 0 {
            net.send(0, net.contact(1), 300);
        }
        net.run(1);
    }
    net.run(200);
    net.hosts[1].received.len()
}

#[test]
fn one_machine_with_many_keys_cannot_take_all_that_a_relay_carries() {
    let to_itself = |key| Message::Envelope(Tag::from(id(key)).0, &[0; 1000]).encode();
    let arrived = talk_through_a_pestered_relay(6, to_itself);
    assert_eq!(arrived, 100);
}

/// Every knock is answered, and the answer goes through the relay at its sender's expense.
#[test]
fn knocks_through_a_relay_cannot_use_up_their_targets_share_of_it() {
    let knock = Greeting::Knock([0; 8], [0; 8], None).encode();
    let to_victim = |_| Message::Envelope(Tag::from(id(0)).0, &knock).encode();
    let arrived = talk_through_a_pestered_relay(4, to_victim);
    assert_eq!(arrived, 100);
}

#[test]
fn a_forged_refusal_does_not_end_a_dial() {
    let mut net = Internet::new(&[Public, Public]);
    net.send(0, net.contact(1), 100);
    net.run(1);
    let Some(Greeting::Knock(nonce, ..)) = Greeting::decode(&net.hosts[0].sent[0]) else {
        panic!("it knocks")
    };
    net.arrive(net.hosts[1].outside, net.hosts[0].outside, &Greeting::Refusal(nonce).encode());
    net.run(100);
    assert!(net.hosts[0].refused_by.is_empty(), "the forged refusal is believed");
    net.run(200);
    assert_eq!(net.hosts[1].received.len(), 1);
}

#[test]
fn members_on_two_hosts_cannot_take_the_address_of_a_public_peer_that_has_one_honest_witness() {
    let mut net = Internet::new(&[Public; 4]);
    (1..3).for_each(|liar| net.hosts[liar].lie = Some(bystander(1)));
    for _ in 0..8 {
        (1..4).for_each(|to| net.send(0, net.contact(to), 100));
        net.run(500);
    }
    assert_eq!(net.contact(0).addr, net.hosts[0].outside, "it takes a false address");
}

/// Members on two hosts lie to host 0, which also has so many `honest` witnesses.
fn outvote(site: Site, honest: usize) {
    let mut net = Internet::new(&[site, Relay, Relay, Public, Public]);
    (1..3).for_each(|liar| net.hosts[liar].lie = Some(bystander(1)));
    for _ in 0..8 {
        (1..3 + honest).for_each(|to| net.send(0, net.contact(to), 100));
        net.run(500);
    }
    net.send(4, net.contact(0), 100);
    net.run(1000);
    assert!(net.hosts[0].received.iter().any(|(from, _)| *from == id(4)), "it is not reached");
    assert!(net.contact(0).addr != bystander(1), "it gives out a false address");
}

#[test]
#[should_panic(expected = "it gives out a false address")]
fn known_issue_a_peer_behind_nat_takes_the_address_that_most_witnesses_make_up() {
    outvote(Nat, 1);
}

#[test]
#[should_panic(expected = "it gives out a false address")]
fn known_issue_a_public_peer_that_has_met_only_liars_takes_the_address_that_they_make_up() {
    outvote(Public, 0);
}

/// Some providers use public addresses behind NAT.
#[test]
fn a_liar_that_confirms_the_inside_address_of_a_peer_behind_nat_leaves_it_its_relay() {
    let mut net = Internet::new(&[Nat, Relay, Public, Public, Public]);
    net.hosts[0].options.listen = bystander(7000);
    net.restart(0);
    net.hosts[2].lie = Some(bystander(7000));
    for _ in 0..8 {
        (1..4).for_each(|to| net.send(0, net.contact(to), 100));
        net.run(500);
    }
    net.send(4, net.contact(0), 100);
    net.run(1000);
    assert!(net.hosts[0].received.iter().any(|(from, _)| *from == id(4)));
}

/// For a minute, the keys that `liars` gives for each turn name an honest host. Then it is dialled for 3 s.
fn dial_a_host_that_liars_name(liars: fn(usize) -> std::ops::Range<usize>) {
    let mut net = Internet::new(&[Public, Public]);
    let honest = net.contact(1);
    for turn in 1..630 {
        let addr = SocketAddr::new(honest.addr.ip(), 1);
        liars(turn).for_each(|liar| net.send(0, Contact { id: id(liar), addr, relay: None }, 100));
        if turn >= 600 {
            net.send(0, honest, 100);
        }
        net.run(100);
    }
    assert!(!net.hosts[1].received.is_empty(), "the honest host is not dialled");
}

#[test]
fn several_keys_that_name_an_honest_host_do_not_keep_others_from_dialling_it() {
    dial_a_host_that_liars_name(|_| 9..15);
}

/// Which dial gets the host's next turn depends on the order of a hash map, and about one run in 14 gets through.
#[test]
#[should_panic(expected = "the honest host is not dialled")]
fn known_issue_ever_new_keys_that_name_an_honest_host_keep_others_from_dialling_it() {
    for _ in 0..12 {
        dial_a_host_that_liars_name(|turn| 9 + turn / 3..10 + turn / 3);
    }
}
