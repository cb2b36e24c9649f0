//! The API of a peer that is inside a program, which here is the test.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use murmuration::seam::{Seams, Timer};
use murmuration::{Coded, ErrorCode, Node, Options, OwnerKey, Phase, WorldFile};
use murmuration_api::{Access, Serving, serve};
use murmuration_core::Time;
use murmuration_game::{Cursor, JsonSession, News, Opening};
use serde_json::{Value, json};

use crate::harness::{Peer, Process, World, eventually};
use crate::keys::{connect, request, response};
use crate::rules::MARKET;

fn start(world: &World, name: &str, through: Option<&Peer>) -> Node {
    let file = WorldFile::load(&world.path("world")).unwrap();
    let mut options = Options::new(file, world.path(name));
    (options.found, options.listen) = (true, "127.0.0.1:0".parse().unwrap());
    options.game = through.is_none().then(|| world.path("market.wasm").into());
    options.follow_only = name == "follower";
    options.join.extend(through.map(|it| it.contact.parse().unwrap()));
    Node::start(options).unwrap()
}

/// The harness's client for it, which wants a process to end.
fn client(node: &Node, serving: &Serving) -> Peer {
    let process = Process(Command::new("true").stdin(Stdio::null()).spawn().unwrap());
    let token = fs::read_to_string(node.options().data_dir.join("api-token")).unwrap();
    let (api, contact) = (serving.address().to_string(), node.status().contact.to_string());
    Peer { process, log: Default::default(), api, contact, token }
}

/// A program that takes its news on a thread, until this is dropped.
struct Program(Option<mpsc::Sender<Value>>, Option<std::thread::JoinHandle<()>>);

impl Program {
    fn open(node: &Node, after: Option<Cursor>) -> Self {
        let mut game =
            JsonSession::open(node.clone(), Opening { after, ..Opening::default() }).unwrap();
        let (sender, moves) = mpsc::channel::<Value>();
        let play = move || {
            while game.update().is_ok() {
                match moves.recv_timeout(Duration::from_millis(10)) {
                    Ok(it) => drop(game.play(it.to_string().into()).unwrap()),
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    Err(_) => break,
                }
            }
        };
        Self(Some(sender), Some(std::thread::spawn(play)))
    }

    fn play(&self, action: Value) {
        self.0.as_ref().unwrap().send(action).unwrap();
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        self.0 = None;
        _ = self.1.take().unwrap().join();
    }
}

#[test]
fn it_is_guarded_like_the_daemons_and_every_command_works_on_it() {
    let world = World::with_market("--friends");
    let node = start(&world, "server", None);
    let serving = serve(&node, Access::default()).unwrap();
    let api = client(&node, &serving).live();
    assert!(serving.address().ip().is_loopback() && !format!("{serving:?}").contains(&api.token));
    assert_eq!(api.call("GET /v1/members", &[("authorization", "")], b"").status, 401);
    assert_eq!(api.call("GET /metrics", &[("host", "rebound.example")], b"").status, 403);
    assert_eq!(api.get("/metrics").status, 200);
    assert_eq!(world.succeeds("status --data server --page").trim(), serving.page_url());
    assert_eq!(serve(&node, Access::default()).unwrap_err().code(), ErrorCode::BadRequest);
    api.get("/v1/state").is_error(409, "no_game", "no session");

    let program = Program::open(&node, None);
    program.play(json!(["claim", 1]));
    eventually("the API shows it", || (api.state("path=land/1").status == 200).then_some(()));
    assert_eq!(api.play(json!(["claim", 1]))["reason"], "taken");
    let commitment = br#"{"name": "lot", "value": 1}"#;
    api.call("POST /v1/commitments", &[], commitment).is_error(400, "bad_request", "itself");
    assert!(world.succeeds("game replay --data server --state land/1").contains("owner"));
    world.build("patch", &MARKET.replace("\"taken\"", "\"sold\""));
    world.succeeds("game activate patch.wasm --data server");
    assert_eq!(api.play(json!(["claim", 1]))["reason"], "sold");

    let other = start(&world, "other", Some(&api));
    let taken = serve(&other, Access::at(serving.address())).unwrap_err();
    assert_eq!(taken.code(), ErrorCode::AddressInUse);
    drop(serve(&other, Access::default()).unwrap());
    drop(program);
    api.get("/v1/state").is_error(409, "no_game", "no session");
    node.stop().wait();
    drop(serving);
    world.fails("status --data server", "no peer is running");
    assert!(serve(&node, Access::default()).is_err());
}

#[test]
fn its_state_does_not_go_back_when_the_program_opens_another_session() {
    let world = World::with_market("--friends");
    let node = start(&world, "server", None);
    let serving = serve(&node, Access::default()).unwrap();
    let (api, program) = (client(&node, &serving).live(), Program::open(&node, None));
    (0..400).for_each(|_| program.play(json!(["count"])));
    eventually("it has them all", || {
        (api.state("path=turns").json()["value"] == 400).then_some(())
    });
    drop(program);
    let _program = Program::open(&node, None);
    assert_eq!(api.state("path=turns").ok()["value"], 400);
}

#[test]
fn the_status_is_not_ready_while_the_game_waits_for_its_program_to_take_news() {
    let world = World::with_market("--friends");
    let node = start(&world, "server", None);
    let serving = serve(&node, Access::default()).unwrap();
    let api = client(&node, &serving).live();
    let mut game = JsonSession::open(node.clone(), Opening::default()).unwrap();
    eventually("its game is ready", || {
        game.update().unwrap();
        (api.status()["game"]["state"] == "ready").then_some(())
    });
    std::thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| api.publish_all(&vec![br#"["count"]"#.to_vec(); 1000]));
        }
    });
    eventually("it says why the game stands still", || {
        api.status()["game"]["reason"].to_string().contains("has yet to take").then_some(())
    });
    assert!(!api.sees_within(60, || api.status()["game"]["position"] == 12_000), "it has room");
    assert_eq!(api.status()["game"]["state"], "joining");
    eventually("it is ready again", || {
        game.update().unwrap();
        let status = api.status();
        (status["game"]["state"] == "ready" && status["game"]["position"] == 12_000).then_some(())
    });
}

/// The API comes and goes, and so do the program's session and its peer. The daemon beside it is the witness.
#[test]
fn whatever_restarts_it_shows_the_worlds_state_and_skips_no_news_unsaid() {
    let world = World::with_market("--friends");
    let witness = world.start("witness", "--found").playing();
    let restart = || start(&world, "follower", Some(&witness));
    let (mut rng, mut node) = (fastrand::Rng::with_seed(1), restart());
    let (mut program, mut serving) = (Some(Program::open(&node, None)), None);
    let mut cursors = vec![witness.state("").ok()["cursor"].as_str().unwrap().to_owned()];
    let with_cursor = |it: &Value| it["cursor"].is_string() || it["type"] == "gap";
    let mut read = 0;
    for plot in 0..10 {
        match rng.u8(..4) {
            0 => drop(serving.take()),
            1 => {
                drop(program.take());
                program = Some(Program::open(&node, rng.choice(&cursors).unwrap().parse().ok()));
            }
            2 => {
                node.stop().wait();
                drop((serving.take(), program.take()));
                node = restart();
                program = Some(Program::open(&node, None));
            }
            _ => {}
        }
        let api =
            client(&node, serving.get_or_insert_with(|| serve(&node, Access::default()).unwrap()));
        assert_eq!(witness.play(json!(["claim", plot]))["ok"], true);
        api.reaches(&witness);
        let last = witness.state("").ok()["cursor"].clone();
        let after = format!("after={}", rng.choice(&cursors).unwrap());
        for (own, true_one) in
            api.news(&after).filter(with_cursor).zip(witness.news(&after).filter(with_cursor))
        {
            assert!(own == true_one || own["reason"] == "lost", "{own} for {true_one}");
            read += usize::from(own == true_one);
            if own != true_one || own["cursor"] == last {
                break;
            }
        }
        cursors.push(last.as_str().unwrap().into());
    }
    assert!(read > 0);
}

#[test]
fn it_goes_on_at_its_address_once_the_session_has_repaired_the_peer() {
    let world = World::with_market("--friends");
    let key = OwnerKey::load(&world.path("world.owner-key")).unwrap();
    let daemon = world.start("daemon", "--found").playing();
    let node = start(&world, "game", Some(&daemon));
    let (program, serving) = (Program::open(&node, None), serve(&node, Access::default()).unwrap());
    let api = client(&node, &serving).seated();
    drop(daemon);
    eventually("it recovers", || node.recover(&key, &node.call_roll().wait().ok()?).wait().ok());
    assert_eq!(api.play(json!(["claim", 1]))["ok"], true);
    node.stop().wait();
    drop((serving, program));

    let daemon = world.start("daemon", "");
    eventually("it recovers", || {
        world.run("world recover --world world --data daemon --yes", b"").ok()
    });
    assert_eq!(daemon.play(json!(["claim", 2]))["ok"], true);
    let node = start(&world, "game", Some(&daemon));
    let serving = serve(&node, Access::default()).unwrap();
    let (api, _program) = (client(&node, &serving), Program::open(&node, None));
    eventually("the first run ends", || (node.status().phase == Phase::Stopped).then_some(()));
    eventually("it shows the history that stands", || {
        api.try_call("GET /v1/state?path=land/2", &[], b"").filter(|it| it.status == 200)
    });
    assert_eq!(api.state("path=land/1").status, 404);
}

#[test]
fn it_moves_in_the_topic_that_it_shows() {
    let world = World::new();
    ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
    world.build("market", &MARKET.replace("land = {};", "land = {}; static topics = ['a', 'b'];"));
    world.succeeds("world new --friends --out world --round-ms 50 --game market.wasm");
    let node = start(&world, "server", None);
    let serving = serve(&node, Access::default()).unwrap();
    let opening = Opening { topic: "b".parse().ok(), ..Opening::default() };
    let _game = JsonSession::open(node.clone(), opening).unwrap();
    let api = client(&node, &serving).playing();
    assert_eq!(api.play(json!(["count"]))["ok"], true);
    assert_eq!(api.state("path=turns").ok()["value"], 1);
}

#[test]
fn a_program_that_has_failed_at_an_outcome_can_keep_it_for_its_next_session() {
    let world = World::with_market("--friends");
    let node = start(&world, "game", None);
    let open = || JsonSession::open(node.clone(), Opening::default()).unwrap();
    let hears_one_before = |game: &mut JsonSession, end: Option<News>| {
        let news = std::iter::from_fn(|| game.next_timeout(Duration::from_secs(120)).unwrap());
        news.take_while(|it| Some(it) != end.as_ref()).any(|it| matches!(it, News::Settled { .. }))
    };
    let mut game = open();
    game.play(r#"["count"]"#.into()).unwrap();
    assert!(hears_one_before(&mut game, None));
    game.keep_outcomes();
    drop(game);
    assert!(hears_one_before(&mut open(), Some(News::Ready)));
    assert!(!hears_one_before(&mut open(), Some(News::Ready)));
}

#[test]
fn a_daemon_in_a_programs_folder_leaves_its_outcomes_to_it() {
    let world = World::with_market("--friends");
    let node = start(&world, "game", None);
    let mut game = JsonSession::open(node.clone(), Opening::default()).unwrap();
    game.play(r#"["count"]"#.into()).unwrap();
    drop(game);
    node.stop().wait();
    let daemon = world.start("game", "--found").playing();
    eventually("it has its turn", || (daemon.state("path=turns").ok()["value"] == 1).then_some(()));
    daemon.play(json!(["claim", 1]));
    drop(daemon);

    let mut game = JsonSession::open(start(&world, "game", None), Opening::default()).unwrap();
    let news = std::iter::from_fn(|| game.next_timeout(Duration::from_secs(120)).unwrap());
    assert!(news.take_while(|it| *it != News::Ready).any(|it| matches!(it, News::Settled { .. })));
}

/// A timer that can keep the driver in its turn, and so in the core's lock, as a lack of processor time does.
#[derive(Clone)]
struct Brake {
    start: Instant,
    is_on: Arc<AtomicBool>,
    has_caught: Arc<AtomicBool>,
}

impl Timer for Brake {
    fn time_at(&self, instant: Instant) -> Time {
        Time(0) + instant.duration_since(self.start)
    }

    fn instant_of(&self, time: Time) -> Instant {
        let began = Instant::now();
        while self.is_on.load(SeqCst) && began.elapsed() < Duration::from_secs(30) {
            self.has_caught.store(true, SeqCst);
            std::thread::sleep(Duration::from_millis(10));
        }
        self.is_on.fetch_and(!self.has_caught.load(SeqCst), SeqCst);
        self.start + Duration::from_micros(time.0)
    }
}

#[test]
fn calls_are_read_and_refusals_explained_while_other_requests_wait_for_a_starved_core() {
    let world = World::new();
    let gone = world.found("gone").contact.parse().unwrap();
    let mut options = Options::new(WorldFile::load(&world.path("world")).unwrap(), world.path("a"));
    (options.listen, options.join) = ("127.0.0.1:0".parse().unwrap(), vec![gone]);
    (options.search_lan, options.no_port_mapping) = (false, true);
    let brake = Brake { start: Instant::now(), is_on: Arc::default(), has_caught: Arc::default() };
    let seams = Seams { timer: Some(Box::new(brake.clone())), ..Seams::default() };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let node = runtime.block_on(Node::spawn_with(options, seams)).unwrap();
    let serving = serve(&node, Access::default()).unwrap();
    let api = client(&node, &serving);
    let refusal = node.publish("move").wait().unwrap_err();
    let explained = node.explain(&refusal, None);
    assert!(explained.len() > refusal.to_string().len() + 10, "{explained}");

    brake.is_on.store(true, SeqCst);
    eventually("the driver is held", || brake.has_caught.load(SeqCst).then_some(()));
    let waiting = ["GET /v1/status", "GET /v1/stages", "GET /v1/voters"].map(|line| {
        let mut stream = connect(&api);
        stream.write_all(&request(&api, line, b"", "")).unwrap();
        stream
    });
    for _ in 0..3 {
        assert_eq!(api.publish(&vec![0; 20_000]).status, 413);
    }
    assert_eq!(node.explain(&refusal, None), explained);
    assert!(brake.is_on.swap(false, SeqCst), "a call waited for the core");
    assert!(response(&waiting[0]).contains("joining"));
}

/// A timer on which ten minutes pass in a few seconds.
struct Hurried(Instant);

impl Timer for Hurried {
    fn time_at(&self, instant: Instant) -> Time {
        Time(0) + instant.duration_since(self.0) * 100
    }

    fn instant_of(&self, time: Time) -> Instant {
        self.0 + time.since(Time(0)) / 100
    }
}

#[test]
fn a_key_that_was_dropped_before_a_restart_makes_no_second_event() {
    let (world, runtime) =
        (World::with("--round-ms 1000"), tokio::runtime::Runtime::new().unwrap());
    let start = || {
        let file = WorldFile::load(&world.path("world")).unwrap();
        let mut options = Options::new(file, world.path("a"));
        (options.found, options.listen) = (true, "127.0.0.1:0".parse().unwrap());
        let seams = Seams { timer: Some(Box::new(Hurried(Instant::now()))), ..Seams::default() };
        runtime.block_on(Node::spawn_with(options, seams)).unwrap()
    };
    let publish = |node: &Node, key: &str| {
        eventually("it is accepted", || node.publish_with_key("pay", key.as_bytes()).wait().ok())
    };
    let node = start();
    publish(&node, "first");
    let others = (0..1100).map(|it| node.publish_with_key("pay", it.to_string().as_bytes()));
    for (key, call) in Vec::from_iter(others).into_iter().enumerate() {
        call.wait().unwrap_or_else(|_| publish(&node, &key.to_string()));
    }
    eventually("a checkpoint lacks the first key", || {
        _ = node.publish(vec![0; 16_000]).wait();
        world.path("a/spent-keys").exists().then_some(())
    });
    publish(&node, "last");
    node.stop().wait();

    let node = start();
    publish(&node, "new");
    let retry = node.publish_with_key("pay", b"first").wait();
    assert!(matches!(retry, Err(murmuration::PublishError::Unknown)), "{retry:?}");
}
