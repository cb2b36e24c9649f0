//! One modified guest against real peers, over loopback. It is the shipped core and the shipped `Router`,
//! driven by hand, with no disk and no vote.

use std::net::UdpSocket;
use std::thread::sleep;
use std::time::{Duration, Instant};

use murmuration::lab::Router;
use murmuration::seam::Incoming;
use murmuration::{Node, Options, Phase, WorldFile, peer_id};
use murmuration_core::wire::{Change, Flags, Frame, Header, Heartbeat, Item, Parcel, ParcelId};
use murmuration_core::{Config, Identity, LogIndex, Output, Peer, Roots, Round, Time};
use tempfile::TempDir;

const SECRET: [u8; 32] = [7; 32];

/// Real peers in this process. The first are the world's named voters.
struct Friends {
    world: WorldFile,
    nodes: Vec<Node>,
    options: Vec<Options>,
    _dirs: Vec<TempDir>,
}

impl Friends {
    fn new(voters: usize, guests: usize) -> Self {
        let dirs = Vec::from_iter((0..voters + guests).map(|_| TempDir::new().unwrap()));
        let mut world = WorldFile::generate().0;
        world.world.voters = dirs[..voters].iter().map(|it| peer_id(it.path()).unwrap()).collect();
        let (mut nodes, mut all_options) = (Vec::<Node>::new(), Vec::new());
        for dir in &dirs {
            let mut options = Options::new(world.clone(), dir.path());
            (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), nodes.is_empty());
            options.join.extend(nodes.first().map(|it| it.status().contact.into()));
            nodes.push(Node::start(options.clone()).unwrap());
            all_options.push(options);
        }
        nodes.iter().for_each(|it| it.live().wait().unwrap());
        while nodes[..voters].iter().any(|it| it.status().council.seats < voters) {
            sleep(Duration::from_millis(100));
        }
        Self { world, nodes, options: all_options, _dirs: dirs }
    }
}

struct Guest {
    peer: Peer,
    router: Router,
    socket: UdpSocket,
    start: Instant,
    appended: u64,
    lie: fn(&mut Frame),
}

impl Guest {
    fn new(friends: &Friends) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let (addr, start) = (socket.local_addr().unwrap(), Instant::now());
        let router =
            Router::new(start, &Options::new(friends.world.clone(), ""), SECRET, addr, None);
        let config = Config {
            world: friends.world.world.clone(),
            identity: Identity::from_secret(SECRET).with_vote_secret(None),
            addr,
            relay: None,
            roots: Roots { contacts: vec![friends.nodes[0].status().contact], ..Roots::default() },
            found: false,
            never_ran: true,
        };
        let peer = Peer::new(config, Vec::new(), [1; 32], Time(0)).unwrap();
        Self { peer, router, socket, start, appended: 0, lie: |_| {} }
    }

    fn joined(friends: &Friends) -> Self {
        let mut guest = Self::new(friends);
        while !guest.is_live() {
            guest.run(0.1);
        }
        guest.run(2.0);
        guest
    }

    fn now(&self) -> Time {
        Time(0) + self.start.elapsed()
    }

    fn is_live(&self) -> bool {
        self.peer.state(self.now()).0 == Phase::Live
    }

    fn send(&mut self, to: &Node, frame: &Frame) {
        let (contact, mut datagram) = (to.status().contact, Vec::new());
        frame.write(&mut datagram);
        self.router.send(Instant::now(), contact.id, Some(contact), datagram.into());
    }

    fn turn_transport(&mut self) {
        let (now, mut packet) = (Instant::now(), [0; 2000]);
        while let Ok((bytes, from)) = self.socket.recv_from(&mut packet) {
            self.router.receive(now, now, from, None, &packet[..bytes]);
        }
        if self.router.poll_timeout() <= now {
            self.router.handle_timeout(now);
        }
        while let Some((to, _, bytes)) = self.router.poll_packet(now) {
            _ = self.socket.send_to(&bytes, to);
        }
    }

    fn run(&mut self, seconds: f64) {
        let end = Instant::now() + Duration::from_secs_f64(seconds);
        while Instant::now() < end {
            self.turn_transport();
            while let Some(incoming) = self.router.poll_incoming() {
                if let Incoming::Datagram { from, bytes, .. } = incoming {
                    self.peer.handle_datagram(self.now(), from, &bytes);
                }
            }
            self.peer.handle_synced(self.now(), LogIndex(self.appended));
            self.peer.handle_timeout(self.now());
            while let Some(output) = self.peer.poll_output() {
                match output {
                    Output::Append(_) => self.appended += 1,
                    Output::Send { to, route, datagram } => {
                        let mut bytes = Vec::new();
                        for mut frame in Frame::parse(&datagram).flatten() {
                            (self.lie)(&mut frame);
                            frame.write(&mut bytes);
                        }
                        self.router.send(Instant::now(), to, route, bytes.into());
                    }
                    _ => {}
                }
            }
            sleep(Duration::from_millis(1));
        }
    }
}

#[test]
fn one_heartbeat_cannot_keep_a_restarted_host_holding() {
    let mut friends = Friends::new(1, 3);
    friends.nodes[0].stop().wait();
    friends.nodes[0] = Node::start(friends.options[0].clone()).unwrap();
    // It never joins. It sends one heartbeat, and goes.
    let (mut guest, flags) = (Guest::new(&friends), Flags { needs_you: true, ..Flags::default() });
    let heartbeat = Heartbeat { flags, head: Round(1 << 40), ..Heartbeat::default() };
    guest.send(&friends.nodes[0], &Frame::Heartbeat(heartbeat));
    for _ in 0..500 {
        guest.turn_transport();
        sleep(Duration::from_millis(1));
    }
    drop(guest);
    let deadline = Instant::now() + Duration::from_secs(45);
    while friends.nodes[0].status().phase != Phase::Live && Instant::now() < deadline {
        sleep(Duration::from_millis(100));
    }
    let status = friends.nodes[0].status();
    assert_eq!(status.phase, Phase::Live, "{}", status.reason);
}

#[test]
fn one_of_two_guests_cannot_stop_the_game_by_saying_that_it_is_ahead() {
    let (friends, undisturbed) = (Friends::new(1, 1), Friends::new(1, 0));
    let mut guest = Guest::joined(&friends);
    guest.lie = |frame| {
        if let Frame::Heartbeat(heartbeat) = frame {
            heartbeat.head = heartbeat.head + 1000;
        }
    };
    guest.run(5.0);
    // If a world with no liar refuses calls too, then the machine or its disk has stalled.
    let answers = (0..5).find_map(|_| {
        let (mut calls, mut controls) = (Vec::new(), Vec::new());
        for _ in 0..10 {
            calls.extend(friends.nodes.iter().map(|it| it.publish("move")));
            controls.push(undisturbed.nodes[0].publish("move"));
            guest.run(2.0);
        }
        let answers = Vec::from_iter(calls.into_iter().map(|it| it.wait()));
        let has_stalled = controls.into_iter().any(|it| it.wait().is_err());
        (!has_stalled || answers.iter().all(Result::is_ok)).then_some(answers)
    });
    let answers = answers.expect("the machine is too slow for this story");
    assert_eq!(answers.iter().flatten().count(), 20, "{:?}", answers.last());
}

#[test]
#[ignore = "takes two minutes, and the core has the same story"]
fn a_guest_cannot_have_a_running_voter_evicted() {
    let friends = Friends::new(3, 0);
    let (mut guest, mut fewest, mut not_live) = (Guest::joined(&friends), 3, 0);
    for _ in 0..240 {
        let slots = friends.nodes.iter().filter_map(|it| guest.peer.slot_of(it.id()));
        let changes = slots.map(Change::Accuse).chain([Change::Ready, Change::LeaveSoon]);
        for change in Vec::from_iter(changes.filter(|_| guest.is_live())) {
            guest.peer.publish_change(guest.now(), change);
        }
        guest.run(0.5);
        fewest = fewest.min(friends.nodes[0].status().council.seats);
        not_live += friends.nodes.iter().filter(|it| it.status().phase != Phase::Live).count();
    }
    assert_eq!(fewest, 3, "the fewest seats; a voter was not live in {not_live} looks of 720");
}

fn resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|it| it.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1024
}

/// It measures the whole process, so run it alone. `SECONDS` makes it last longer.
#[test]
#[ignore = "takes two minutes, and must run alone"]
fn pieces_that_no_event_ends_do_not_stay_in_memory() {
    let seconds = std::env::var("SECONDS").map_or(120, |it| it.parse().unwrap());
    let friends = Friends::new(1, 0);
    let (mut guest, identity) = (Guest::joined(&friends), Identity::from_secret(SECRET));
    let (slot, at) = (guest.peer.slot_of(identity.id()).unwrap(), guest.peer.bearings(guest.now()));
    let (mut round, mut sequence) = at.map(|it| (it.round + 2, it.sequence)).unwrap();
    let (start, mut before) = (Instant::now(), None);
    // In each round: one empty event, and 45 KB that end no event. That is within a publisher's limit.
    while start.elapsed().as_secs() < seconds {
        for index in 0..42 {
            let (name, mut items) = (ParcelId { slot, index }, Vec::new());
            if index == 0 { Item::Event(&[], None) } else { Item::Piece(&[0; 1040]) }
                .write(&mut items);
            let header = Header { round, name, sequence, fraction: 0 };
            let parcel = Parcel::sign(&friends.world.world.id(), &identity, header, &items);
            guest.send(&friends.nodes[0], &Frame::Ball(0, &parcel.bytes));
            sequence = sequence.wrapping_add(1);
        }
        while guest.peer.bearings(guest.now()).unwrap().round + 2 <= round {
            guest.run(0.005);
        }
        round = round + 1;
        if start.elapsed().as_secs() >= 20 {
            before.get_or_insert_with(resident_mb);
        }
    }
    let (before, after, status) = (before.unwrap(), resident_mb(), friends.nodes[0].status());
    println!(
        "{before} MB after 20 s and {after} MB after {seconds} s, for {} empty events",
        status.position
    );
    assert!(after < before + 16, "it grew by {} MB", after - before);
}
