//! Packets that are too large for a relay's envelope, and so go in two.
//!
//! QUIC needs packets of 1,200 bytes, and one of those inside another does not fit the least MTU of IPv6. Only
//! handshakes and the fullest packets are split. The relay takes no part in this.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::channel::OVERHEAD_BYTES;
use super::quic::RELAY_PACKET_BYTES;
use crate::net::path::Path;

/// An envelope takes 11 bytes.
const MOST_WHOLE_BYTES: usize = RELAY_PACKET_BYTES as usize - OVERHEAD_BYTES - 11;
/// The first bytes of the two halves. A greeting or a channel's packet begins with a smaller one, and a QUIC packet with a larger.
const MARKS: [u8; 2] = [0x3e, 0x3f];
/// The mark, and the end of the packet's authentication tag, which tells whose half it is.
const HEAD_BYTES: usize = 5;
/// Halves are sent back to back, so few wait at once.
const MOST_WAITING: usize = 64;

/// A packet as it is, or its halves.
pub fn split(packet: Bytes) -> impl Iterator<Item = Bytes> {
    let pieces = if packet.len() <= MOST_WHOLE_BYTES {
        [Some(packet), None]
    } else {
        let name = &packet[packet.len() - (HEAD_BYTES - 1)..];
        let (first, second) = packet.split_at(packet.len() / 2);
        [(MARKS[0], first), (MARKS[1], second)]
            .map(|(mark, half)| Some([&[mark], name, half].concat().into()))
    };
    pieces.into_iter().flatten()
}

/// The halves whose others have not come. One that is forged spoils a packet, which QUIC then drops.
#[derive(Default)]
pub struct Halves(VecDeque<(Path, Vec<u8>)>);

impl Halves {
    /// Takes what came in an envelope, and gives a whole packet if there now is one.
    pub fn join(&mut self, path: Path, piece: &[u8]) -> Option<BytesMut> {
        if piece.len() < HEAD_BYTES || !MARKS.contains(&piece[0]) {
            return Some(piece.into());
        }
        let is_other = |(its, half): &(Path, Vec<u8>)| {
            *its == path && half[0] != piece[0] && half[1..HEAD_BYTES] == piece[1..HEAD_BYTES]
        };
        let Some((_, other)) = self.0.iter().position(is_other).and_then(|at| self.0.remove(at))
        else {
            self.0.truncate(MOST_WAITING - 1);
            self.0.push_front((path, piece.into()));
            return None;
        };
        let halves = if piece[0] == MARKS[0] { [piece, &other] } else { [&other, piece] };
        Some(halves.iter().flat_map(|half| &half[HEAD_BYTES..]).collect())
    }
}

#[cfg(test)]
#[test]
fn halves_meet_in_either_order_and_only_on_one_path() {
    let [path, other] = [1, 2].map(|port| Path::Direct(([127, 0, 0, 1], port).into()));
    let packet = |bytes: usize| Bytes::from_iter((0..bytes).map(|at| 0x40 | (at % 61) as u8));
    let mut halves = Halves::default();
    assert_eq!(Vec::from_iter(split(packet(MOST_WHOLE_BYTES))), [packet(MOST_WHOLE_BYTES)]);
    assert_eq!(halves.join(path, &packet(9)).unwrap(), packet(9));
    let [a, b] = [1199, 1200].map(|bytes| Vec::from_iter(split(packet(bytes))));
    assert_eq!(
        [halves.join(path, &a[0]), halves.join(path, &b[1]), halves.join(other, &a[1])],
        [None, None, None]
    );
    assert_eq!(halves.join(path, &a[1]).unwrap(), packet(1199));
    assert_eq!(halves.join(path, &b[0]).unwrap(), packet(1200));
}
