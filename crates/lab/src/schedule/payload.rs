//! Payloads that identify their call, so that the checker needs no copy of them.
//!
//! A payload is the call's number, then noise drawn from the run's seed, that number and the
//! length. Any change to it, of its length too, makes it the payload of no call.

use bytes::Bytes;

use super::mix;
use crate::units::MIN_PAYLOAD_BYTES;

pub(super) fn payload(seed: u64, number: u32, bytes: usize) -> Bytes {
    number
        .to_le_bytes()
        .into_iter()
        .chain(noise(seed, number, bytes).flatten())
        .take(bytes)
        .collect()
}

/// The number of the call that has this payload in the run with this seed, if any has.
pub fn call_of(seed: u64, payload: &[u8]) -> Option<u32> {
    let (number, rest) = payload.split_first_chunk()?;
    let number = u32::from_le_bytes(*number);
    let ((words, tail), mut noise) = (rest.as_chunks(), noise(seed, number, payload.len()));
    let intact =
        words.iter().all(|&word| noise.next() == Some(word)) && noise.next()?.starts_with(tail);
    (intact && payload.len() >= MIN_PAYLOAD_BYTES as usize).then_some(number)
}

fn noise(seed: u64, number: u32, bytes: usize) -> impl Iterator<Item = [u8; 8]> {
    let start = mix(mix(seed) ^ (u64::from(number) << 32 | bytes as u64));
    (0u64..).map(move |word| mix(start.wrapping_add(word)).to_le_bytes())
}
