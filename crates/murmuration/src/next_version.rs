//! The wire of a made-up second version of the protocol, with which the tests update a running world.
//!
//! It sets the top bit of a datagram's first byte, so the first version can parse none of it. The
//! difference in the ledger's rules is in the core, under the same feature.

use bytes::Bytes;

const MARK: u8 = 0x80;
/// The old wire is written for this many rounds of the new version, so that the members which are left
/// behind get the proofs of their last rounds.
const GRACE_ROUNDS: u64 = 96;
/// A frame of this kind is a message, and the message of this number is the answer that never changes.
const BOOTSTRAP: (u8, u8) = (4, 1);

#[derive(Default)]
pub(crate) struct Wire {
    new_rounds: u64,
}

impl Wire {
    /// The peer has delivered a round, and is now at this version.
    pub fn on_round(&mut self, version: u16) {
        self.new_rounds += u64::from(version == 2);
    }

    pub fn write(&self, datagram: Bytes) -> Bytes {
        // The message's length takes one byte or two.
        let number = datagram.get(1).and_then(|length| datagram.get(2 + usize::from(length >> 7)));
        if self.new_rounds < GRACE_ROUNDS
            || (datagram[0], number) == (BOOTSTRAP.0, Some(&BOOTSTRAP.1))
        {
            return datagram;
        }
        [&[datagram[0] | MARK], &datagram[1..]].concat().into()
    }

    /// Reads either version.
    pub fn read(datagram: &[u8]) -> Vec<u8> {
        let mut bytes = datagram.to_vec();
        bytes.first_mut().into_iter().for_each(|first| *first &= !MARK);
        bytes
    }
}
