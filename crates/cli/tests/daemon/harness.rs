//! Worlds of real peer processes, and a plain HTTP client that shares no code with them.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};
use ureq::http::{HeaderMap, Request, Response};

use crate::openapi;

/// Long enough for a busy machine. It only bounds how long a failure takes.
pub const PATIENCE: Duration = Duration::from_secs(90);

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A folder with a world file called `world`, in which commands run.
pub struct World(tempfile::TempDir);

impl World {
    pub fn new() -> Self {
        Self::with("--round-ms 50")
    }

    pub fn with(settings: &str) -> Self {
        let world = Self(tempfile::tempdir().unwrap());
        world.succeeds(&format!("world new --friends --out world {settings}"));
        world
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_murmuration"));
        command.env_clear().current_dir(&self.0).args(words.split_whitespace());
        command
    }

    /// Runs a command to its end, and gives its standard output, or its standard error if it fails.
    pub fn run(&self, words: &str, input: &[u8]) -> Result<String, String> {
        let mut files = [(); 3].map(|()| tempfile::NamedTempFile::new().unwrap());
        files[0].write_all(input).unwrap();
        let [stdin, stdout, stderr] = files.each_ref().map(|file| file.reopen().unwrap());
        let child = self.command(words).stdin(stdin).stdout(stdout).stderr(stderr).spawn();
        let success = Process(child.unwrap()).wait().success();
        let text = |index: usize| fs::read_to_string(&files[index]).unwrap();
        if success { Ok(text(1)) } else { Err(text(1) + &text(2)) }
    }

    #[track_caller]
    pub fn succeeds(&self, words: &str) -> String {
        self.run(words, b"").unwrap()
    }

    /// Gives the owner's order, and again if the peer was not live, as on a busy machine.
    pub fn orders(&self, words: &str) {
        eventually("the peer is live", || match self.run(words, b"") {
            Err(error) if error.contains("this peer is not live") => None,
            outcome => Some(outcome.unwrap()),
        });
    }

    #[track_caller]
    pub fn fails(&self, words: &str, advice: &str) {
        let error = self.run(words, b"").unwrap_err();
        assert!(error.contains(advice) && !error.contains("panicked"), "{words}: {error}");
    }

    /// Starts a peer in the directory `name`, and waits until its API answers.
    pub fn start(&self, name: &str, flags: &str) -> Peer {
        let listen = if flags.contains("--listen") { "" } else { "--listen 127.0.0.1:0" };
        let words = format!("run --world world --data {name} --api 127.0.0.1:0 {listen} {flags}");
        self.start_with(name, self.command(&words))
    }

    pub fn start_with(&self, name: &str, mut command: Command) -> Peer {
        let log = self.path(&format!("{name}.log"));
        let child = command.stdin(Stdio::null()).stderr(File::create(&log).unwrap()).spawn();
        let mut process = Process(child.unwrap());
        let addresses = eventually("the peer starts", || {
            let exited = process.0.try_wait().unwrap().is_some();
            assert!(!exited, "{name} exited: {}", fs::read_to_string(&log).unwrap());
            let file = fs::read(self.path(name).join("addresses.json")).ok()?;
            Some(serde_json::from_slice::<Value>(&file).unwrap())
                .filter(|a| a["pid"] == process.0.id())
        });
        let [api, contact] =
            ["api", "contact"].map(|key| addresses[key].as_str().unwrap().to_owned());
        let token = fs::read_to_string(self.path(name).join("api-token")).unwrap();
        Peer { process, log, api, contact, token }
    }

    pub fn found(&self, name: &str) -> Peer {
        self.start(name, "--found").live()
    }

    pub fn join_all<const N: usize>(&self, names: [&str; N], through: &Peer) -> [Peer; N] {
        names.map(|name| self.start(name, &format!("--join {}", through.contact))).map(Peer::seated)
    }

    pub fn join(&self, name: &str, through: &Peer) -> Peer {
        self.start(name, &format!("--join {}", through.contact)).seated()
    }
}

/// A child that is killed when the test ends.
pub struct Process(pub Child);

impl Process {
    pub fn signal(&self, name: &str) {
        let kill = format!("kill -{name} {}", self.0.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    pub fn wait(&mut self) -> ExitStatus {
        eventually("the process exits", || self.0.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

pub struct Peer {
    pub process: Process,
    pub log: PathBuf,
    pub api: String,
    pub contact: String,
    pub token: String,
}

pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    #[track_caller]
    pub fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{}", String::from_utf8_lossy(&self.body));
        self.json()
    }

    #[track_caller]
    pub fn is_error(&self, status: u16, code: &str, advice: &str) {
        let body = self.json();
        assert_eq!((self.status, &body["error"]), (status, &json!(code)), "{body}");
        assert!(body["message"].as_str().unwrap().contains(advice), "{body}");
    }
}

impl Peer {
    pub fn live(self) -> Self {
        eventually("the peer is live", || (self.status()["state"] == "live").then_some(()));
        self
    }

    /// A newcomer is live a few seconds before it has a seat.
    pub fn seated(self) -> Self {
        eventually("the peer sits", || (self.status()["council"]["seated"] == true).then_some(()));
        self.live()
    }

    /// Whether something comes true within so many final rounds.
    pub fn sees_within(&self, rounds: u64, holds: impl Fn() -> bool) -> bool {
        let round = || self.status()["round"].as_u64().unwrap();
        let end = round() + rounds;
        eventually("the rounds have passed", || (round() > end || holds()).then(&holds))
    }

    pub fn listen(&self) -> &str {
        self.contact.split_once('@').unwrap().1
    }

    /// Sends `line`, such as `GET /v1/status`, with the token. An empty header value removes it.
    pub fn send(
        &self,
        line: &str,
        extra: &[(&'static str, &str)],
        body: &[u8],
    ) -> Option<Response<ureq::Body>> {
        let (method, path) = line.split_once(' ').unwrap();
        let mut request =
            Request::builder().method(method).uri(format!("http://{}{path}", self.api));
        let headers = request.headers_mut().unwrap();
        for &(name, value) in
            [("authorization", &*format!("Bearer {}", self.token))].iter().chain(extra)
        {
            headers.remove(name);
            headers.extend(
                (!value.is_empty()).then(|| (name.parse().unwrap(), value.parse().unwrap()))
                    as Option<(ureq::http::HeaderName, _)>,
            );
        }
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(PATIENCE)).build().new_agent();
        match body {
            [] if !matches!(method, "POST" | "PUT") => agent.run(request.body(()).unwrap()).ok(),
            body => agent.run(request.body(body).unwrap()).ok(),
        }
    }

    /// `None` if the connection fails.
    pub fn try_call(
        &self,
        line: &str,
        headers: &[(&'static str, &str)],
        body: &[u8],
    ) -> Option<Answer> {
        let (head, body) = self.send(line, headers, body)?.into_parts();
        let mut answer =
            Answer { status: head.status.as_u16(), headers: head.headers, body: Vec::new() };
        body.into_reader().read_to_end(&mut answer.body).ok()?;
        openapi::check_answer(line, &answer);
        Some(answer)
    }

    #[track_caller]
    pub fn call(&self, line: &str, headers: &[(&'static str, &str)], body: &[u8]) -> Answer {
        self.try_call(line, headers, body).expect("the peer answers")
    }

    pub fn get(&self, path: &str) -> Answer {
        self.call(&format!("GET {path}"), &[], b"")
    }

    pub fn status(&self) -> Value {
        self.get("/v1/status").ok()
    }

    pub fn publish(&self, payload: &[u8]) -> Answer {
        self.call("POST /v1/events", &[], payload)
    }

    pub fn batch(&self, payloads: &[Vec<u8>]) -> Answer {
        let events: Vec<_> =
            payloads.iter().map(|p| json!({ "payload": BASE64_STANDARD.encode(p) })).collect();
        self.call("POST /v1/batch", &[], json!({ "events": events }).to_string().as_bytes())
    }

    /// Publishes all of `payloads` in order, waiting whenever the world is busy.
    pub fn publish_all(&self, mut payloads: &[Vec<u8>]) {
        eventually("all are accepted", || {
            let answer = self.batch(&payloads[..payloads.len().min(128)]).ok();
            for result in answer["results"].as_array().unwrap() {
                match result["status"].as_u64().unwrap() {
                    200 => payloads = &payloads[1..],
                    status => assert!(matches!(status, 424 | 429), "{result}"),
                }
            }
            payloads.is_empty().then_some(())
        });
    }

    /// The lines of a stream, until it ends or breaks. A line that is cut short is dropped.
    pub fn lines(
        &self,
        query: &str,
        headers: &[(&'static str, &str)],
    ) -> impl Iterator<Item = String> + use<> {
        let line = format!("GET /v1/events?{query}");
        let (head, body) = self.send(&line, headers, b"").unwrap().into_parts();
        assert_eq!(head.status, 200);
        openapi::check_head(&line, 200, &head.headers);
        BufReader::new(body.into_reader()).lines().map_while(Result::ok)
    }

    /// A stream's events and gaps.
    pub fn items(&self, query: &str) -> impl Iterator<Item = Value> + use<> {
        self.lines(query, &[])
            .map(|line| openapi::parse("Item", &line))
            .filter(|item| item["type"] != "heartbeat")
    }

    /// A stream's events. It fails on a `lost` gap.
    pub fn events(&self, after: u64) -> impl Iterator<Item = Value> + use<> {
        let items = self.items(&format!("after={after}"));
        items
            .inspect(|item| assert_ne!(item["reason"], "lost"))
            .filter(|item| item["type"] == "event")
    }
}

pub fn payload(event: &Value) -> Vec<u8> {
    BASE64_STANDARD.decode(event["payload"].as_str().unwrap()).unwrap()
}

/// `count` different payloads of `bytes` bytes.
pub fn payloads(count: usize, bytes: usize) -> Vec<Vec<u8>> {
    (0..count).map(|number| format!("{number:0bytes$}").into_bytes()).collect()
}
