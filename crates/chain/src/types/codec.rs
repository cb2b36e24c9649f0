//! Reading and writing the numbers of the hand-packed formats.

/// Bytes that do not parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed input")]
pub struct Malformed;

/// A BLAKE3 hash.
pub type Hash = [u8; 32];

/// Enough of a chain hash that no one can match a given history with another. To make *two* that match
/// takes 2⁶⁴ tries.
pub type ChainHash = [u8; 16];

/// Text that is not a key, a contact or an event ID.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {0}")]
pub struct ParseError(pub(crate) &'static str);

/// The unread part of some input.
#[derive(Clone, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(Malformed)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.take(N)?.try_into().map_err(|_| Malformed)
    }

    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(Malformed)
    }

    pub fn short(&mut self) -> Result<u16, Malformed> {
        self.array().map(u16::from_le_bytes)
    }

    /// A LEB128 number of at most 56 bits, so that sums and small products of them cannot overflow.
    pub fn number<T: TryFrom<u64>>(&mut self) -> Result<T, Malformed> {
        let mut value = 0;
        for shift in (0..56).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return T::try_from(value).map_err(|_| Malformed);
            }
        }
        Err(Malformed)
    }

    /// A length, then that many bytes.
    pub fn sized(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.number()?;
        self.take(length)
    }
}

pub fn put_number(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

pub fn put_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    put_number(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// The postcard form of one of our own values.
pub fn pack(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always encode")
}

/// The same for a value that is usually small, after its length.
pub fn put_packed(out: &mut Vec<u8>, value: &impl serde::Serialize) {
    let packed = postcard::to_io(value, Vec::with_capacity(256));
    put_sized(out, &packed.expect("our own types always encode"));
}

/// The value whose postcard form is exactly `bytes`.
pub fn unpack<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed),
    }
}

/// The first `N` bytes of a hash.
pub fn prefix<const N: usize>(hash: &[u8; 32]) -> [u8; N] {
    *hash.first_chunk().expect("a prefix is no longer than its hash")
}

/// A prefix, and then a value's postcard form in hex.
pub(crate) fn to_text(prefix: &str, value: &impl serde::Serialize) -> String {
    format!("{prefix}{}", hex::encode(pack(value)))
}

pub(crate) fn from_text<T: serde::de::DeserializeOwned>(prefix: &str, text: &str) -> Option<T> {
    let line = text.trim_start_matches('\u{feff}').trim();
    unpack(&hex::decode(line.strip_prefix(prefix)?).ok()?).ok()
}

/// Lets people copy and paste a value, as `murmuration-KIND-1:` and its postcard form in hex.
macro_rules! text_form {
    ($name:ident, $kind:literal) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let prefix = concat!("murmuration-", $kind, "-1:");
                f.write_str(&crate::types::codec::to_text(prefix, self))
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::types::codec::ParseError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let expected = concat!("a whole line that starts with murmuration-", $kind, "-1:");
                let prefix = concat!("murmuration-", $kind, "-1:");
                let value = crate::types::codec::from_text(prefix, text);
                value.ok_or(crate::types::codec::ParseError(expected))
            }
        }
    };
}
pub(crate) use text_form;

#[cfg(test)]
#[test]
fn a_line_that_windows_has_saved_is_read() {
    assert_eq!(from_text("a:", &format!("\u{feff}{}\r\n", to_text("a:", &7_u8))), Some(7_u8));
}
