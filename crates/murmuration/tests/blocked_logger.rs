//! A game that logs through the `log` crate. This is a program of its own, since a logger is global.

use std::sync::{Mutex, mpsc};

use murmuration::{Node, Options, WorldFile};

/// Hears the name of the thread that writes each of the peer's warnings.
struct Logger(Mutex<mpsc::Sender<Option<String>>>);

impl log::Log for Logger {
    fn enabled(&self, _: &log::Metadata<'_>) -> bool {
        true
    }

    fn log(&self, _: &log::Record<'_>) {
        _ = self.0.lock().unwrap().send(std::thread::current().name().map(Into::into));
    }

    fn flush(&self) {}
}

#[test]
fn with_no_subscriber_a_peer_leaves_its_lines_to_another_thread() {
    let (heard, threads) = mpsc::channel();
    log::set_logger(Box::leak(Box::new(Logger(heard.into())))).unwrap();
    log::set_max_level(log::LevelFilter::Warn);
    let dir = tempfile::tempdir().unwrap();
    let mut options = Options::new(WorldFile::generate().0, dir.path());
    (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), true);
    (options.search_lan, options.no_port_mapping, options.trust_folder) = (false, true, true);
    for _ in 0..2 {
        Node::start(options.clone()).unwrap().stop().wait();
    }
    let thread = threads.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
    assert_eq!(thread.as_deref(), Some("murmuration-log"), "the peer waits for its logger");
}
