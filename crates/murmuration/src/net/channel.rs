//! The packets that carry datagrams, under keys that a connection's handshake exports (RFC 8446, 7.5).
//!
//! QUIC would record, acknowledge and time each packet, which nothing here needs and which cost a tenth of
//! a peer's processor time (journal 1220). So data travels beside it, much as WireGuard's does: with
//! ChaCha20-Poly1305, a key for each direction, a counter for the nonce, and a window against replays.

use bytes::{Buf, Bytes, BytesMut};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

/// The kind, the channel's name and the packet's number. The tag covers them too.
const HEADER_BYTES: usize = 9;
const TAG_BYTES: usize = 16;
const LENGTH_BYTES: usize = 2;
/// What a packet adds to its only datagram.
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + LENGTH_BYTES + TAG_BYTES;
/// A datagram looks for room in this many of the latest packets that wait.
const OPEN_PACKETS: usize = 8;

/// What both ends call a channel.
pub type Name = [u8; 4];

/// A packet's first byte. A greeting begins with a smaller one, and a half or a QUIC packet with a larger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Data = 0x30,
    /// Asks for a sign of life.
    Probe,
    /// Is one, and asks for none.
    Answer,
    /// Says that the sender knows no channel of this name. It has nothing more, so anyone can forge it.
    Unknown,
}

/// The kind and the channel of a packet, if it is one of these.
pub fn peek(packet: &[u8]) -> Option<(Kind, Name)> {
    let (&first, rest) = packet.split_first()?;
    let kinds = [Kind::Data, Kind::Probe, Kind::Answer, Kind::Unknown];
    Some((kinds.into_iter().find(|&kind| kind as u8 == first)?, *rest.first_chunk()?))
}

/// The reply to a packet of a channel that is not known here.
pub fn unknown(name: Name) -> Bytes {
    Bytes::from_iter([Kind::Unknown as u8].into_iter().chain(name))
}

/// One end of a channel.
pub struct Channel {
    pub name: Name,
    packet_bytes: usize,
    /// Packets that are not encrypted yet, each with room for its header.
    waiting: Vec<Vec<u8>>,
    /// The number of the last packet sent.
    sent: u32,
    /// The highest number received, and a bit for it and each one below that has come.
    highest: u32,
    seen: u128,
    sending: LessSafeKey,
    receiving: LessSafeKey,
}

impl Channel {
    /// The channel of a connection whose handshake has ended.
    pub fn of(quic: &quinn_proto::Connection) -> Option<Self> {
        let mut secrets = [[0; 32]; 3];
        let (session, label) = (quic.crypto_session(), b"EXPORTER-murmuration-channel");
        session.export_keying_material(secrets.as_flattened_mut(), label, &[]).ok()?;
        Some(Self::new(secrets, quic.side().is_client(), quic.current_mtu().into()))
    }

    fn new([name, out, back]: [[u8; 32]; 3], is_dialler: bool, packet_bytes: usize) -> Self {
        let key = |it: [u8; 32]| UnboundKey::new(&CHACHA20_POLY1305, &it).expect("it has 32 bytes");
        let [sending, receiving] =
            if is_dialler { [out, back] } else { [back, out] }.map(key).map(LessSafeKey::new);
        let (name, waiting) = (std::array::from_fn(|at| name[at]), Vec::new());
        Self { name, packet_bytes, waiting, sent: 0, highest: 0, seen: 1, sending, receiving }
    }

    /// Whether it has used every number, and so sends nothing more.
    pub fn is_spent(&self) -> bool {
        self.sent == u32::MAX
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Puts a datagram in the first waiting packet that has room. False if no packet can hold it.
    pub fn queue(&mut self, datagram: &[u8]) -> bool {
        let alone = OVERHEAD_BYTES + datagram.len();
        if alone > self.packet_bytes {
            return false;
        }
        let count = self.waiting.len();
        let fits = |&at: &usize| self.waiting[at].len() + alone - HEADER_BYTES <= self.packet_bytes;
        let at = (count.saturating_sub(OPEN_PACKETS)..count).find(fits).unwrap_or(count);
        if at == count {
            self.waiting.push(blank(alone));
        }
        self.waiting[at].extend((datagram.len() as u16).to_le_bytes());
        self.waiting[at].extend_from_slice(datagram);
        true
    }

    /// Encrypts the waiting packets, and hands each to `send`.
    pub fn flush(&mut self, send: impl FnMut(Bytes)) {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.drain(..).filter_map(|packet| self.encrypt(Kind::Data, packet)).for_each(send);
        self.waiting = waiting;
    }

    /// A packet with no datagram.
    pub fn signal(&mut self, kind: Kind) -> Option<Bytes> {
        self.encrypt(kind, blank(HEADER_BYTES + TAG_BYTES))
    }

    fn encrypt(&mut self, kind: Kind, mut packet: Vec<u8>) -> Option<Bytes> {
        self.sent = self.sent.checked_add(1)?;
        let (header, body) = packet.split_at_mut(HEADER_BYTES);
        header[0] = kind as u8;
        header[1..].copy_from_slice([self.name, self.sent.to_le_bytes()].as_flattened());
        let tag =
            self.sending.seal_in_place_separate_tag(nonce(self.sent), Aad::from(header), body);
        packet.extend_from_slice(tag.expect("a packet is far below the cipher's limit").as_ref());
        Some(packet.into())
    }

    /// The datagrams in a packet, unless it is forged, has come before, or is too old to tell.
    pub fn decrypt(&mut self, mut packet: BytesMut) -> Option<impl Iterator<Item = Bytes> + use<>> {
        let (header, body) = packet.split_first_chunk_mut::<HEADER_BYTES>()?;
        let number = u32::from_le_bytes(*header.last_chunk()?);
        let highest = self.highest.max(number);
        let (seen, bit) =
            (self.seen.unbounded_shl(highest - self.highest), 1u128.checked_shl(highest - number)?);
        if seen & bit != 0 {
            return None;
        }
        self.receiving.open_in_place(nonce(number), Aad::from(header), body).ok()?;
        (self.highest, self.seen) = (highest, seen | bit);
        let mut body = packet.freeze();
        body.advance(HEADER_BYTES);
        body.truncate(body.len() - TAG_BYTES);
        Some(std::iter::from_fn(move || {
            let length = usize::from(body.try_get_u16_le().ok()?);
            (length <= body.len()).then(|| body.split_to(length))
        }))
    }
}

/// Room for a header, in a packet that will probably have so many `bytes`.
fn blank(bytes: usize) -> Vec<u8> {
    let mut packet = Vec::with_capacity(bytes);
    packet.resize(HEADER_BYTES, 0);
    packet
}

fn nonce(number: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends() -> [Channel; 2] {
        [true, false].map(|is_dialler| Channel::new([[1; 32], [2; 32], [3; 32]], is_dialler, 1200))
    }

    fn packets(from: &mut Channel, sizes: &[usize]) -> Vec<Bytes> {
        sizes.iter().for_each(|&size| assert!(from.queue(&vec![7; size])));
        let mut packets = Vec::new();
        from.flush(|packet| packets.push(packet));
        packets
    }

    fn sizes(at: &mut Channel, packet: &[u8]) -> Option<Vec<usize>> {
        let datagrams = at.decrypt(packet.into())?;
        Some(datagrams.map(|it| it.iter().filter(|&&byte| byte == 7).count()).collect())
    }

    #[test]
    fn datagrams_fill_the_first_packet_that_has_room_and_none_shows_on_the_wire() {
        let [mut a, mut b] = ends();
        let sent = packets(&mut a, &[300, 1173, 871, 1, 0]);
        assert_eq!(Vec::from_iter(sent.iter().map(Bytes::len)), [1200, 1200, 30]);
        assert!(sent.iter().all(|it| !it.windows(4).any(|bytes| bytes == [7; 4])));
        let got = Vec::from_iter(sent.iter().filter_map(|it| sizes(&mut b, it)));
        assert_eq!(got, [vec![300, 871], vec![1173], vec![1, 0]]);
        assert!(!a.queue(&[7; 1174]) && !a.has_waiting());
    }

    #[test]
    fn a_packet_that_is_changed_cut_or_reflected_is_dropped_and_spoils_nothing() {
        let [mut a, mut b] = ends();
        let packet = packets(&mut a, &[20]).remove(0);
        for bit in 0..8 * packet.len() {
            let mut changed = packet.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!([sizes(&mut b, &changed), sizes(&mut b, &packet[..bit / 8])], [None, None]);
        }
        assert_eq!([sizes(&mut a, &packet), sizes(&mut b, &packet)], [None, Some(vec![20])]);
    }

    #[test]
    fn a_packet_counts_once_in_any_order_within_the_window() {
        let [mut a, mut b] = ends();
        let sent = packets(&mut a, &[1000; 400]);
        let mut takes = |at: &usize| sizes(&mut b, &sent[*at]).is_some();
        let order = [1, 0, 1, 0, 130, 2, 3, 3, 130, 399, 130, 271, 272, 399];
        assert_eq!(Vec::from_iter(order.into_iter().filter(&mut takes)), [1, 0, 130, 3, 399, 272]);
    }

    #[test]
    fn a_length_that_overruns_its_packet_ends_it() {
        let [mut a, mut b] = ends();
        let packet = a.encrypt(Kind::Data, [&blank(0)[..], &[1, 0, 7, 2, 0, 7]].concat()).unwrap();
        assert_eq!(sizes(&mut b, &packet), Some(vec![1]));
    }

    #[test]
    fn no_number_is_used_twice() {
        let [mut a, mut b] = ends();
        a.sent = u32::MAX - 1;
        let sent = packets(&mut a, &[1000, 1000]);
        assert_eq!((sent.len(), sizes(&mut b, &sent[0])), (1, Some(vec![1000])));
        assert!(a.is_spent() && a.signal(Kind::Answer).is_none());
    }
}
