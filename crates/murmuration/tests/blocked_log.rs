//! A game whose log cannot be written. This is a program of its own, since a subscriber is global.

use std::io::{self, Write};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use murmuration::{Node, Options, WorldFile};

static TERMINAL: Mutex<Vec<u8>> = Mutex::new(Vec::new());

struct Terminal;

impl Write for Terminal {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        TERMINAL.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn embedded_peers_play_on_while_their_log_is_blocked_and_its_lines_come_later() {
    tracing_subscriber::fmt()
        .with_env_filter("murmuration=info,quinn_proto=trace")
        .with_writer(|| Terminal)
        .init();
    let (paused, (done, outcome)) = (TERMINAL.lock().unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        let (world, dirs) =
            (WorldFile::generate().0, [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let start = |dir, host: Option<&Node>| {
            let mut options = Options::new(world.clone(), dir);
            (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), host.is_none());
            options.join.extend(host.map(|it| it.status().contact.into()));
            options.trust_folder = true;
            let node = Node::start(options).unwrap();
            node.live().wait().unwrap();
            node
        };
        start(dirs[0].path(), None).stop().wait();
        let host = start(dirs[0].path(), None);
        let guest = start(dirs[1].path(), Some(&host));
        done.send(guest.publish("a move").wait().is_ok()).unwrap();
    });
    assert_eq!(outcome.recv_timeout(Duration::from_secs(120)), Ok(true));
    drop(paused);
    let began = Instant::now();
    while !String::from_utf8_lossy(&TERMINAL.lock().unwrap())
        .contains("is trusted to be the latest")
    {
        assert!(began.elapsed() < Duration::from_secs(60), "the line never came");
        std::thread::sleep(Duration::from_millis(50));
    }
}
