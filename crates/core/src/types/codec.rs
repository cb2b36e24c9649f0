//! Reading and writing the numbers of the hand-packed formats.

use serde::{Deserialize, Serialize};

/// Bytes that do not parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed input")]
pub struct Malformed;

/// A BLAKE3 hash.
pub type Hash = [u8; 32];

/// The first half of a hash chain's value. Nobody can find another history that matches a given one in it,
/// but finding *two* histories that match each other takes only 2⁶⁴ tries.
pub type ChainHash = [u8; 16];

/// The error for text that cannot be parsed as a key, a contact, or a value in the form
/// `murmuration-KIND-1:HEX`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {0}")]
pub struct ParseError(pub(crate) &'static str);

/// The unread part of some input.
#[derive(Clone, Debug)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(Malformed)
    }

    /// Reads a value in postcard's format. In that, an array is just its bytes, and a slice has a length first.
    pub fn value<T: Deserialize<'a>>(&mut self) -> Result<T, Malformed> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).map_err(|_| Malformed)?;
        Ok(value)
    }

    pub fn short(&mut self) -> Result<u16, Malformed> {
        self.value().map(u16::from_le_bytes)
    }

    /// Reads a LEB128 number of at most 56 bits. The limit keeps sums and small products of such numbers from
    /// overflowing.
    pub fn number<T: TryFrom<u64>>(&mut self) -> Result<T, Malformed> {
        let number: u64 = self.value()?;
        T::try_from(number).ok().filter(|_| number < 1 << 56).ok_or(Malformed)
    }
}

/// Appends one of this crate's values in postcard's format, in which a number is LEB128.
pub(crate) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("our own types always encode");
}

pub(crate) fn put_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, &bytes.len());
    out.extend_from_slice(bytes);
}

/// Encodes one of this crate's values with postcard.
pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always encode")
}

/// Decodes a value with postcard. Fails if any bytes are left over.
pub(crate) fn unpack<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    let mut input = Reader(bytes);
    input.value().ok().filter(|_| input.0.is_empty()).ok_or(Malformed)
}

/// The first `N` bytes of a hash.
pub(crate) fn prefix<const N: usize>(hash: &[u8; 32]) -> [u8; N] {
    *hash.first_chunk().expect("a prefix is no longer than its hash")
}

/// Lets people copy and paste a value, as `murmuration-KIND-1:` and its postcard form in hex.
macro_rules! text_form {
    ($name:ident, $kind:literal) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let digits = hex::encode(crate::types::codec::pack(self));
                write!(f, "murmuration-{}-1:{digits}", $kind)
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::types::codec::ParseError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let digits = text.trim().strip_prefix(concat!("murmuration-", $kind, "-1:"));
                let bytes = digits.and_then(|digits| hex::decode(digits).ok());
                let expected = concat!("a whole line that starts with murmuration-", $kind, "-1:");
                let value = bytes.and_then(|bytes| crate::types::codec::unpack(&bytes).ok());
                value.ok_or(crate::types::codec::ParseError(expected))
            }
        }
    };
}
pub(crate) use text_form;
