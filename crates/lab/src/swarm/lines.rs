//! Reading the lines of the peers' streams.
//!
//! Every peer should send the same lines. One that equals, byte for byte, a line which another peer has
//! sent is not parsed again, since that took the cores from the peers.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, bail};
use base64::prelude::*;
use murmuration_core::{Event, Gap, Position};
use serde::Deserialize;

use super::games;
use crate::history::What;

/// Eight seconds of the reference workload.
const REMEMBERED_LINES: u64 = 1 << 14;

/// A line of the stream.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Item<'a> {
    r#type: &'a str,
    reason: &'a str,
    id: &'a str,
    payload: &'a str,
    topic: Option<&'a str>,
    position: Position,
    after: Position,
    through: Position,
    count: u64,
}

/// An event, and its text with the end of the line.
type Known = Option<(Event, Box<[u8]>)>;

/// The latest events that any stream has had, by their positions.
pub struct Lines(Vec<Mutex<Known>>);

impl Default for Lines {
    fn default() -> Self {
        Self((0..REMEMBERED_LINES).map(|_| Mutex::default()).collect())
    }
}

impl Lines {
    /// Reads whole lines of a stream that has got to `position`, and keeps that up to date.
    pub fn read(
        &self,
        mut text: &[u8],
        position: &AtomicU64,
        observe: &impl Fn(What),
    ) -> anyhow::Result<()> {
        let mut events = Vec::<Event>::new();
        let flush = |events: &mut Vec<Event>| {
            if let Some(last) = events.last() {
                position.store(last.position.0, Ordering::Relaxed);
                observe(What::Delivered(std::mem::take(events)));
            }
        };
        while !text.is_empty() {
            let last = events.last().map_or(position.load(Ordering::Relaxed), |it| it.position.0);
            let known = &self.0[(last % REMEMBERED_LINES) as usize];
            // A reader never waits for another, which may have lost its core.
            let mut known = known.try_lock().ok();
            if let Some(Some((event, line))) = known.as_deref()
                && let Some(rest) = text.strip_prefix(&**line)
            {
                events.push(event.clone());
                text = rest;
                continue;
            }
            let line;
            (line, text) = text.split_at(memchr::memchr(b'\n', text).context("half a line")? + 1);
            let line = std::str::from_utf8(line)?;
            let item: Item = serde_json::from_str(line).with_context(|| line.to_owned())?;
            let Item { after, through, count, .. } = item;
            match (item.r#type, item.reason) {
                ("event", _) => {
                    let payload = games::payload_of(BASE64_STANDARD.decode(item.payload)?).into();
                    let event = Event {
                        position: item.position,
                        id: item.id.parse()?,
                        topic: item.topic.map(str::parse).transpose()?,
                        payload,
                    };
                    if let Some(known) = &mut known {
                        **known = Some((event.clone(), line.as_bytes().into()));
                    }
                    events.push(event);
                }
                ("gap", "late") => {
                    flush(&mut events);
                    observe(What::Gap(Gap::Late { after, count }));
                }
                ("gap", "lost") => {
                    flush(&mut events);
                    position.store(through.0, Ordering::Relaxed);
                    observe(What::Gap(Gap::Lost { after, through }));
                }
                ("gap", reason) => bail!("a gap for the reason {reason:?}"),
                _ => {}
            }
        }
        flush(&mut events);
        Ok(())
    }
}

#[cfg(test)]
#[test]
fn a_stream_that_differs_from_the_others_is_read_as_it_is() {
    let lines = Lines::default();
    let read = |stream: &[(u64, &str)]| {
        let line = |(position, payload): &(u64, &str)| {
            let (id, payload) = (format!("1-{:064}-0", 0), BASE64_STANDARD.encode(payload));
            let item = serde_json::json!({"type": "event", "position": position, "id": id, "payload": payload});
            format!("{item}\n")
        };
        let (text, seen) = (String::from_iter(stream.iter().map(line)), Mutex::new(Vec::new()));
        let observe = |what| {
            let What::Delivered(events) = what else { panic!("there is no gap") };
            seen.lock()
                .unwrap()
                .extend(events.iter().map(|it| (it.position.0, it.payload.to_vec())));
        };
        lines.read(text.as_bytes(), &AtomicU64::new(0), &observe).unwrap();
        let sent = stream.iter().map(|&(position, payload)| (position, Vec::from(payload)));
        assert_eq!(seen.into_inner().unwrap(), Vec::from_iter(sent));
    };
    let usual = [(1, "a"), (2, "b"), (3, "c")];
    for odd in [&usual[..], &[(1, "a"), (2, "x"), (3, "c")], &[(1, "a"), (3, "c")], &[(1, "a"); 2]]
    {
        read(&usual);
        read(odd);
    }
}
