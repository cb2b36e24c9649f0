//! JSON as one line, whatever players have put in it.

use std::fmt::{self, Write};

use bytes::Bytes;
use serde::Serialize;

/// A JSON value with nothing in it that a reader could take for the end of a line, or a terminal for a command.
///
/// Every outlet that writes JSON line by line writes these, since moves and states are passed on as their authors wrote them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line(String);

impl Line {
    /// The line of a value that always has JSON.
    pub fn of(value: &impl Serialize) -> Self {
        Self::from_json(serde_json::to_string(value).expect("a line is plain data"))
    }

    /// The same value as this JSON.
    pub fn from_json(json: String) -> Self {
        let is_plain = json.bytes().fold(true, |all, it| all & matches!(it, b' '..=b'~'));
        if is_plain {
            return Self(json);
        }
        let mut text = String::with_capacity(json.len() + 1);
        for it in json.chars() {
            match it {
                // JSON has these only between its tokens, and all the others only within its strings.
                '\t' | '\n' | '\r' => text.push(' '),
                _ if Self::forbids(it) => {
                    write!(text, "\\u{:04x}", u32::from(it)).expect("memory takes every write")
                }
                _ => text.push(it),
            }
        }
        Self(text)
    }

    /// Whether a character is a control code, separates lines, or changes the direction of the text around it.
    pub fn forbids(character: char) -> bool {
        character.is_control()
            || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    }

    /// Appends it, with its end.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.0.as_bytes());
        out.push(b'\n');
    }
}

/// It is shown without its end.
impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The bytes have its end.
impl From<Line> for Bytes {
    fn from(Line(text): Line) -> Self {
        (text + "\n").into_bytes().into_boxed_slice().into()
    }
}

#[cfg(test)]
#[test]
fn a_line_has_the_value_of_its_json_and_nothing_that_breaks_it() {
    use serde_json::{Value, json};

    let every: String = ('\0'..='\u{3000}').chain(['\u{1f600}']).collect();
    let value = json!({ &every: [every, 1.5, {"\\\u{2028}": null}] });
    let line = Line::from_json(format!("\t{value:#}\r\n")).to_string();
    assert_eq!(serde_json::from_str::<Value>(&line).unwrap(), value);
    assert!(!line.contains(char::is_control), "{line:?}");
    assert!(!line.contains(['\u{2028}', '\u{2029}', '\u{202e}', '\u{2066}']));
    assert!(line.contains('é') && line.contains('\u{1f600}'));
}
