//! Games that release 01a52e50 stored go on under a module. `native/make.mjs` played them, and tells their story.
//! The folders never change.

use std::fs;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use murmuration::{LedgerVersion, Node, Options, OwnerKey, WorldFile};
use murmuration_game::{Activation, JsonSession, News, Opening, Outcome, Wait};
use serde_json::{Value, json};
use tempfile::TempDir;

fn here() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for it in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let to = to.join(it.file_name());
        if it.path().is_dir() {
            copy(&it.path(), &to)
        } else {
            _ = fs::copy(it.path(), to).unwrap()
        }
    }
}

fn stored(case: &str) -> Rc<TempDir> {
    let dir = TempDir::new().unwrap();
    copy(&here().join("tests/stored").join(case), dir.path());
    dir.into()
}

/// `market.js`, with some text replaced.
fn market(edits: &[(&str, &str)]) -> Vec<u8> {
    let (dir, source) = (TempDir::new().unwrap(), include_str!("market.js").to_owned());
    let path = dir.path().join("market.js");
    fs::write(&path, edits.iter().fold(source, |source, (old, new)| source.replace(old, new)))
        .unwrap();
    murmuration_script::build(path).unwrap()
}

/// A member of a stored world.
struct Host {
    game: JsonSession,
    news: Vec<News>,
    dir: Rc<TempDir>,
}

fn options(dir: &Path, name: &str) -> Options {
    let mut options = Options::new(WorldFile::load(&dir.join("world")).unwrap(), dir.join(name));
    (options.listen, options.no_port_mapping) = (([127, 0, 0, 1], 0).into(), true);
    options.trust_folder = name == "peer";
    options
}

impl Host {
    fn of(case: &str) -> Self {
        Self::start(stored(case), Opening::default())
    }

    fn start(dir: Rc<TempDir>, opening: Opening) -> Self {
        let node = Node::start(options(dir.path(), "peer")).unwrap();
        Self { game: JsonSession::open(node, opening).unwrap(), news: Vec::new(), dir }
    }

    /// Another member, with the stored folder of that name if there is one.
    fn guest(&self, name: &str) -> Self {
        let mut options = options(self.dir.path(), name);
        (options.join, options.follow_only) =
            (vec![self.game.node().status().contact.into()], true);
        let game = JsonSession::open(Node::start(options).unwrap(), Opening::default()).unwrap();
        Self { game, news: Vec::new(), dir: self.dir.clone() }
    }

    fn restart(self, topic: Option<&str>) -> Self {
        let Self { game, dir, .. } = self;
        let node = game.node();
        drop(game);
        node.stop().wait();
        let mut host = Self::start(
            dir,
            Opening { topic: topic.map(|it| it.parse().unwrap()), ..Opening::default() },
        );
        host.until(|it| it.game.is_ready() && it.game.unsettled() == 0);
        host
    }

    fn until(&mut self, condition: impl Fn(&Self) -> bool) {
        let start = Instant::now();
        while !condition(self) {
            assert!(start.elapsed().as_secs() < 240, "{} after {:?}", self.state(), self.news);
            self.news.extend(self.game.next_timeout(Duration::from_millis(20)).unwrap());
        }
    }

    fn activate(&mut self, module: Vec<u8>, rescue: bool) -> Outcome {
        let owner = OwnerKey::load(&self.dir.path().join("world.owner-key")).unwrap();
        let own = self.game.activate(&owner, Activation { module: module.into(), rescue }).unwrap();
        let outcome = |host: &Self| {
            host.news.iter().find_map(|it| match it {
                News::Settled { id, outcome, .. } if *id == own => Some(outcome.clone()),
                _ => None,
            })
        };
        self.until(|it| outcome(it).is_some());
        outcome(self).unwrap()
    }

    fn refusal(&mut self, module: Vec<u8>) -> String {
        let Outcome::Illegal(words) = self.activate(module, false) else { panic!("it was taken") };
        assert_eq!((self.game.view().module(), self.game.unsettled()), (None, 1));
        words
    }

    /// All of it but the field `odd`, which need not be JSON that Rust can read.
    fn state(&self) -> Value {
        let state = self.game.view().state();
        let field = |name: &str| (name.into(), state.value_at(&[name]).unwrap().parse().unwrap());
        Value::Object(state.fields().filter(|it| it.0 != "odd").map(|it| field(it.0)).collect())
    }

    /// The stored timers fire once, the showdown has its bid, and the outbox's move has one turn.
    fn goes_on(mut self, module: Vec<u8>, bids: Value, land: Value) -> Self {
        assert_eq!(self.game.unsettled(), 1);
        assert_eq!(self.activate(module, false), Outcome::Taken);
        let wanted = json!({"bids": bids, "counted": 2, "expired": [2], "land": land});
        self.until(|it| it.game.unsettled() == 0 && it.game.view().time().as_secs() >= 72);
        assert_eq!(self.state(), wanted, "{:?}", self.news);
        assert!(!self.news.iter().any(|it| matches!(it, News::Failed(_))), "{:?}", self.news);
        // That showdown has an hour to go.
        assert_eq!(self.game.commit("2", b"9").is_ok(), bids != json!({}));
        let mut host = self.restart(None);
        host.until(|it| it.game.view().time().as_secs() >= 73);
        assert_eq!(host.state(), wanted);
        host
    }

    fn goes_on_as_ann(self, module: Vec<u8>) -> String {
        let host = self.goes_on(module, json!({"Ann": 42}), json!({"1": "Ann", "10": "Ann"}));
        host.game.view().state().value_at(&["odd"]).unwrap_or_default()
    }
}

#[test]
fn a_game_in_rust_goes_on() {
    let mut host = Host::of("rust");
    assert!(host.refusal(market(&[])).contains("must be in Rust"));
    host.goes_on_as_ann(test_games::module("stored"));
}

#[test]
fn a_game_in_node_goes_on() {
    let odd = Host::of("node").goes_on_as_ann(market(&[]));
    assert_eq!(odd, r#"{"large":1e+21,"pairs":[1,2],"text":"é\ud800"}"#);
}

#[test]
fn a_game_in_python_goes_on_once_the_rules_say_that_its_tags_are_no_players_values() {
    let mut host = Host::of("python");
    assert!(host.refusal(market(&[])).contains("storedBy"));
    let module = market(&[("/* more */", "static storedBy = 'python';")]);
    let odd: Value = host.goes_on_as_ann(module).parse().unwrap();
    let wanted = json!({
        "bytes": "01ff",
        "set": [1, 3],
        "units": {"[0,1]": {"at": [1, 2]}},
        "mixed": [[1, "number"], ["1", "text"]],
        "dollar": {"$": 5},
        "large": "18446744073709551617",
    });
    assert_eq!(odd, wanted);
}

#[test]
fn a_game_in_csharp_goes_on_once_the_rules_say_that_its_arrays_are_tables() {
    let mut host = Host::of("csharp");
    assert!(host.refusal(market(&[])).contains("may be a list"));
    assert!(host.refusal(market(&[(r#"["land", "bids"]"#, "[]")])).contains("was an array"));
    let odd = host.goes_on_as_ann(market(&[("/* more */", "static storedBy = 'csharp';")]));
    assert_eq!(odd, r#"{"{\"X\":1,\"Y\":2}":"9223372036854775807"}"#);
}

#[test]
fn a_game_of_the_first_edition_goes_on_unless_its_snapshot_lacks_bids() {
    assert!(Host::of("first-edition-auction").refusal(market(&[])).contains("lacks the bids"));
    let host = Host::of("first-edition");
    let me = host.game.account().to_owned();
    host.goes_on(market(&[]), json!({}), json!({"1": me, "10": me}));
}

#[test]
fn a_newcomer_gets_the_state_of_a_game_that_has_come_across() {
    let host = Host::of("page");
    let me = host.game.account().to_owned();
    let mut host = host.goes_on(
        market(&[]),
        json!({&me: 42}),
        json!({"1": me, "10": me, "77": page_of("page")}),
    );
    let mut guest = host.guest("new");
    guest.game.play(r#"["count"]"#.into()).unwrap();
    guest.until(|it| it.state()["counted"] == 3);
    host.until(|it| it.state()["counted"] == 3);
    assert_eq!(guest.game.view().hash(), host.game.view().hash());
}

#[test]
fn guests_come_across_whether_or_not_they_hold_the_snapshot() {
    let mut host = Host::of("guests");
    let mut late = host.guest("late");
    late.until(|it| it.news.iter().any(|it| matches!(it, News::Waiting(Wait::Rules, _))));
    assert_eq!(host.activate(market(&[]), false), Outcome::Taken);
    let mut early = host.guest("early");
    let plots = [early.game.account(), late.game.account()].map(|it| json!(it));
    for member in [&mut early, &mut late, &mut host] {
        member.until(|it| {
            it.game.unsettled() == 0
                && it.state()["counted"] == 4
                && it.game.view().time().as_secs() >= 72
        });
        let state = member.state();
        assert_eq!(
            [&state["land"]["71"], &state["land"]["72"], &state["expired"]],
            [&plots[0], &plots[1], &json!([2])]
        );
    }
    assert_eq!([early.game.view().hash(), late.game.view().hash()], [host.game.view().hash(); 2]);
}

/// The key of the page that played in that world.
fn page_of(case: &str) -> String {
    let storage =
        fs::read_to_string(here().join("tests/stored").join(case).join("localStorage.json"))
            .unwrap();
    let name = storage.split('"').find(|it| it.starts_with("murmuration:outbox:")).unwrap();
    name.split(':').nth(3).unwrap()[..64].into()
}

#[test]
fn each_topic_goes_on_with_its_own_timers_and_outbox() {
    let mut host = Host::of("topics");
    let me = host.game.account().to_owned();
    let module = market(&[("/* topics */", r#""north", "south""#)]);
    let Outcome::Illegal(words) = host.activate(market(&[]), false) else { panic!("it was taken") };
    assert!(words.contains("same topics"));
    assert_eq!(host.activate(module, false), Outcome::Taken);
    host.until(|it| {
        it.game.is_ready() && it.game.unsettled() == 0 && it.game.view().time().as_secs() >= 72
    });
    assert_eq!(
        host.state(),
        json!({"bids": {&me: 42}, "counted": 2, "expired": [2], "land": {"1": me, "10": me}})
    );
    let mut host = host.restart(Some("south"));
    host.until(|it| it.state()["expired"] != json!([]));
    assert_eq!(
        host.state(),
        json!({"bids": {}, "counted": 1, "expired": [5], "land": {"77": page_of("topics")}})
    );
}

#[test]
fn moves_after_the_snapshot_are_played_on_a_module_only_if_the_owner_asks() {
    let mut host = Host::of("behind");
    let position = host.game.node().place().position;
    assert!(host.refusal(market(&[])).contains("earlier program"));
    assert_eq!(host.game.node().place().position, position);
    assert_eq!(host.activate(market(&[]), true), Outcome::Taken);
    host.until(|it| it.game.unsettled() == 0);
    assert_eq!((&host.state()["land"]["3"], &host.state()["counted"]), (&json!("Ann"), &json!(2)));
}

#[test]
fn a_daemon_goes_on_from_the_snapshot_that_the_refusals_advice_brings() {
    let mut host =
        Host::start(stored("advised"), Opening { is_daemon: true, ..Opening::default() });
    assert_eq!(host.activate(market(&[]), false), Outcome::Taken);
    host.until(|it| it.game.is_ready());
    let land = json!({"1": "Ann", "3": "Ann", "10": "Ann"});
    assert_eq!(
        host.state(),
        json!({"bids": {"Ann": 42}, "counted": 2, "expired": [2], "land": land})
    );
}

/// The refusal's advice is to run the earlier release again, which knows no later ledger than the second.
#[test]
fn a_world_stays_open_to_the_earlier_release_until_its_game_has_come_across() {
    let (mut held, mut across) = (Host::of("behind"), Host::of("node"));
    assert_eq!(across.activate(market(&[]), false), Outcome::Taken);
    across.until(|it| it.game.is_ready());
    across.until(|it| it.game.node().status().ledger_version == LedgerVersion::NEWEST);
    let later = across.game.node().time() + Duration::from_secs(5);
    held.until(|it| it.game.node().time() > later);
    assert_eq!(held.game.node().status().ledger_version, LedgerVersion::V2);
}
