//! An item of the stream as a line of JSON.

use std::io::Write;

use base64::prelude::*;
use murmuration_game::Line;

use crate::Item;

/// Appends an item, and the end of the line.
///
/// But for its topic, an event's strings are all digits, hex or base64. Looking in them for characters to escape took a
/// third of a stream's time, so events are written here and not by `serde_json`.
pub(super) fn write_line(item: &Item, out: &mut Vec<u8>) {
    let Item::Event {
        position,
        place,
        history,
        checksum,
        id,
        timestamp,
        time_ms,
        broadcaster,
        topic,
        payload,
    } = item
    else {
        return Line::of(item).write(out);
    };
    let mut digits = itoa::Buffer::new();
    put(out, r#"{"type":"event","position":"#, digits.format(*position));
    write!(out, r#","place":"{}"#, place.0).expect("memory takes every write");
    put(out, r#"","history":"#, digits.format(*history));
    put(out, r#","checksum":"#, digits.format(*checksum));
    put(out, r#","id":""#, id);
    put(out, r#"","timestamp":"#, digits.format(*timestamp));
    put(out, r#","time_ms":"#, digits.format(*time_ms));
    put(out, r#","broadcaster":""#, broadcaster);
    out.push(b'"');
    if let Some(topic) = topic {
        write!(out, r#","topic":{}"#, Line::of(topic)).expect("memory takes every write");
    }
    out.extend_from_slice(br#","payload":""#);
    let start = out.len();
    out.resize(start + payload.0.len().div_ceil(3) * 4, 0);
    BASE64_STANDARD.encode_slice(&payload.0, &mut out[start..]).expect("there is room");
    out.extend_from_slice(b"\"}\n");
}

fn put(out: &mut Vec<u8>, before: &str, value: &str) {
    out.extend_from_slice(before.as_bytes());
    out.extend_from_slice(value.as_bytes());
}

#[cfg(test)]
#[test]
fn an_event_is_written_as_serde_would() {
    for payload in [&b""[..], b"\"", b"\\\n", "\u{2028}".as_bytes(), &[0xff; 100]] {
        let item = Item::Event {
            position: u64::MAX,
            place: crate::Place("15@7:9".parse().unwrap()),
            history: 7,
            checksum: 9,
            id: "3-0a1b-0".into(),
            timestamp: 3,
            time_ms: 0,
            broadcaster: "0a1b".into(),
            topic: payload.try_into().ok(),
            payload: crate::Payload(payload.into()),
        };
        let mut line = Vec::new();
        write_line(&item, &mut line);
        assert_eq!(String::from_utf8(line).unwrap(), format!("{}\n", Line::of(&item)));
    }
}
