//! Keeps output that can block, as a paused terminal's does, off the threads that a world waits for.
//!
//! Those threads have a subscriber of their own, which queues each event. One thread of the process hands the events
//! to the program's subscriber. If that falls too far behind, lines are dropped and counted.
//!
//! A program with no subscriber may have a `log` logger. So this crate writes its lines with the macros here, which
//! then queue them as text.

use std::fmt::Debug;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use tracing::dispatcher::{self, DefaultGuard, Dispatch};
use tracing::field::{Field, Value, Visit};
use tracing::instrument::WithSubscriber;
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Metadata, Subscriber};

use crate::lock;

/// About a megabyte of lines.
const MAX_WAITING: usize = 4096;
/// No event of a peer's or of its dependencies has more.
const MAX_FIELDS: usize = 16;
/// How long a process that is about to end waits for its last lines.
const LAST_WORDS: Duration = Duration::from_secs(2);

type Job = Box<dyn FnOnce() + Send>;

/// The queue, and the process whose thread empties it. A forked process has no such thread.
static QUEUE: Mutex<Option<(u32, SyncSender<Job>)>> = Mutex::new(None);
static WAITING: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);
static RELAY: LazyLock<Dispatch> = LazyLock::new(|| Dispatch::new(Relay));

/// Writes a line as `tracing`'s macro of that name does. A field is `name`, `%name`, `?name` or `name = ` and one of those forms.
macro_rules! line_at {
    ($level:ident, $($words:tt)*) => {
        if tracing::dispatcher::has_been_set() {
            tracing::$level!($($words)*)
        } else {
            let line = $crate::logging::text!(""; $($words)*);
            $crate::logging::later(move || tracing::$level!("{line}"))
        }
    };
}

macro_rules! text {
    ($fields:expr; $format:literal $($arguments:tt)*) => {
        format!("{}{}", format_args!($format $($arguments)*), $fields)
    };
    ($fields:expr; $name:ident = ?$value:expr, $($rest:tt)*) => {
        $crate::logging::text!(format!("{} {}={:?}", $fields, stringify!($name), $value); $($rest)*)
    };
    ($fields:expr; $name:ident = %$value:expr, $($rest:tt)*) => {
        $crate::logging::text!(format!("{} {}={}", $fields, stringify!($name), $value); $($rest)*)
    };
    ($fields:expr; $name:ident = $value:expr, $($rest:tt)*) => {
        $crate::logging::text!($fields; $name = ?$value, $($rest)*)
    };
    ($fields:expr; %$name:ident, $($rest:tt)*) => {
        $crate::logging::text!($fields; $name = %$name, $($rest)*)
    };
    ($fields:expr; $(?)?$name:ident, $($rest:tt)*) => {
        $crate::logging::text!($fields; $name = ?$name, $($rest)*)
    };
}

macro_rules! info {
    ($($words:tt)*) => { $crate::logging::line_at!(info, $($words)*) };
}

macro_rules! warning {
    ($($words:tt)*) => { $crate::logging::line_at!(warn, $($words)*) };
}

macro_rules! error {
    ($($words:tt)*) => { $crate::logging::line_at!(error, $($words)*) };
}

pub(crate) use {error, info, line_at, text, warning as warn};

/// Has the log's thread do something that may block, after all that it was given before. This never waits.
pub fn later(job: impl FnOnce() + Send + 'static) {
    let mut queue = lock(&QUEUE);
    queue.take_if(|it| it.0 != std::process::id());
    let (_, jobs) = queue.get_or_insert_with(|| (std::process::id(), start_thread()));
    WAITING.fetch_add(1, SeqCst);
    if jobs.try_send(Box::new(job)).is_err() {
        WAITING.fetch_sub(1, SeqCst);
        DROPPED.fetch_add(1, SeqCst);
    }
}

fn start_thread() -> SyncSender<Job> {
    let (jobs, queue) = sync_channel::<Job>(MAX_WAITING);
    // Without the thread the queue is closed, and every line counts as dropped.
    _ = std::thread::Builder::new().name("murmuration-log".into()).spawn(move || {
        crate::block_sigpipe();
        for job in queue {
            job();
            if WAITING.load(SeqCst) == 1
                && let lines @ 1.. = DROPPED.swap(0, SeqCst)
            {
                tracing::warn!(
                    lines,
                    "the log could not be written for a while, and has lost lines"
                );
            }
            WAITING.fetch_sub(1, SeqCst);
        }
    });
    jobs
}

/// Waits a short while for all that was left for [`later`].
pub fn flush() {
    let began = Instant::now();
    while WAITING.load(SeqCst) > 0 && began.elapsed() < LAST_WORDS {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Queues this thread's events for as long as the result is kept. A program that has no subscriber gets none, since
/// any would end the records that `tracing` gives the `log` crate.
pub(crate) fn relay_thread() -> Option<DefaultGuard> {
    dispatcher::has_been_set().then(|| dispatcher::set_default(&RELAY))
}

/// The same for a task, on whichever thread it runs.
pub(crate) async fn relayed<T>(task: impl Future<Output = T>) -> T {
    match dispatcher::has_been_set() {
        true => task.with_subscriber(RELAY.clone()).await,
        false => task.await,
    }
}

/// It asks for no event itself, so it gets only those that another subscriber may want.
struct Relay;

impl Subscriber for Relay {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::never()
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::OFF)
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event()
    }

    fn event(&self, event: &Event<'_>) {
        let (metadata, mut fields) = (event.metadata(), Fields(Vec::new()));
        event.record(&mut fields);
        later(move || fields.dispatch(metadata));
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}

/// An event's values, which borrow nothing.
struct Fields(Vec<(Field, Box<dyn Value + Send>)>);

impl Fields {
    fn dispatch(&self, metadata: &'static Metadata<'static>) {
        let Some((first, _)) = self.0.first() else { return };
        let values: [_; MAX_FIELDS] = std::array::from_fn(|index| match self.0.get(index) {
            Some((field, value)) => (field, Some(&**value as &dyn Value)),
            None => (first, None),
        });
        if dispatcher::get_default(|it| it.enabled(metadata)) {
            Event::dispatch(metadata, &metadata.fields().value_set(&values));
        }
    }
}

impl Visit for Fields {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.0.push((field.clone(), Box::new(tracing::field::display(format!("{value:?}")))));
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.0.push((field.clone(), Box::new(value.to_owned())));
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.0.push((field.clone(), Box::new(value)));
    }
}
