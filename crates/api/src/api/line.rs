//! An item of the stream as a line of JSON, or as a Server-Sent Event around that line.

use std::io::Write;

use base64::prelude::*;
use murmuration::Bookmark;
use murmuration_game::Line;

use super::fanout::Format;
use crate::{Delivered, Item};

/// Appends an item.
pub(super) fn write_item(item: &Item, format: Format, out: &mut Vec<u8>) {
    let kind = match item {
        Item::Event { .. } => "event",
        Item::Gap(_) => "gap",
        Item::Presence { .. } => "presence",
        Item::Time { .. } => "time",
        Item::Desync { .. } => "desync",
        Item::Refusal(_) => "refusal",
        Item::Heartbeat { .. } | Item::Unknown => "heartbeat",
    };
    frame((kind, item.resume_after()), format, out, |out| Line::of(item).write(out));
}

/// Appends what [`write_item`] would for an event's item.
///
/// Making that item's strings, and looking in them for characters to escape, would take most of a stream's time.
pub(super) fn write_event(delivered: Delivered, format: Format, out: &mut Vec<u8>) {
    frame(("event", Some(delivered.place)), format, out, |out| write_event_line(delivered, out));
}

fn frame(
    (kind, place): (&str, Option<Bookmark>),
    format: Format,
    out: &mut Vec<u8>,
    write_line: impl FnOnce(&mut Vec<u8>),
) {
    if format == Format::Line {
        return write_line(out);
    }
    let id = place.map(|it| format!("id: {it}\n")).unwrap_or_default();
    write!(out, "event: {kind}\n{id}data: ").expect("memory takes every write");
    write_line(out);
    out.push(b'\n');
}

fn write_event_line(Delivered { event, place, time }: Delivered, out: &mut Vec<u8>) {
    let (history, checksum) = (place.history.map(|it| it.0), place.checksum.map(u64::from));
    let mut broadcaster = [0; 64];
    hex::encode_to_slice(event.id.broadcaster.0, &mut broadcaster).expect("there is room");
    put(out, r#"{"type":"event","position":"#, event.position.0);
    put(out, r#","place":""#, place.position.0);
    let told_ms = Some(place.time_ms).filter(|&it| it > 0);
    for (mark, part) in [("@", history), (":", checksum), ("~", told_ms)] {
        part.into_iter().for_each(|part| put(out, mark, part));
    }
    put(out, r#"","history":"#, history.unwrap_or_default());
    put(out, r#","checksum":"#, checksum.unwrap_or_default());
    put(out, r#","id":""#, event.id.timestamp.0);
    out.push(b'-');
    out.extend_from_slice(&broadcaster);
    put(out, "-", event.id.sequence);
    put(out, r#"","timestamp":"#, event.id.timestamp.0);
    put(out, r#","time_ms":"#, time.as_millis() as u64);
    out.extend_from_slice(br#","broadcaster":""#);
    out.extend_from_slice(&broadcaster);
    out.push(b'"');
    if let Some(topic) = &event.topic {
        write!(out, r#","topic":{}"#, Line::of(topic)).expect("memory takes every write");
    }
    out.extend_from_slice(br#","payload":""#);
    let start = out.len();
    out.resize(start + event.payload.len().div_ceil(3) * 4, 0);
    BASE64_STANDARD.encode_slice(&event.payload, &mut out[start..]).expect("there is room");
    out.extend_from_slice(b"\"}\n");
}

#[inline]
fn put(out: &mut Vec<u8>, before: &str, number: u64) {
    out.extend_from_slice(before.as_bytes());
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

#[cfg(test)]
#[test]
fn an_event_is_written_as_serde_would() {
    let payloads = [&b""[..], b"\"", b"\\\n", "\u{2028}".as_bytes(), &[0xff; 100]];
    let places = ["15@7:9", "15", "15@0", "15:4294967295", "15@7:9~30"];
    for (payload, place) in payloads.into_iter().zip(places) {
        let event = &murmuration::Event {
            position: murmuration::Position(u64::MAX),
            id: format!("3-{}-12", "0a1b".repeat(16)).parse().unwrap(),
            topic: payload.try_into().ok(),
            payload: payload.to_vec().into(),
        };
        let (place, time) = (place.parse().unwrap(), std::time::Duration::from_millis(40));
        let delivered = Delivered { event, place, time };
        for format in [Format::Line, Format::ServerSentEvent] {
            let [mut direct, mut by_serde] = [Vec::new(), Vec::new()];
            write_event(delivered, format, &mut direct);
            write_item(&delivered.into(), format, &mut by_serde);
            assert_eq!(String::from_utf8(direct), String::from_utf8(by_serde));
        }
    }
}
