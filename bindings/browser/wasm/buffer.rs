//! The bytes that pass between JavaScript and this instance.

use std::cell::RefCell;

thread_local! {
    /// Bytes on their way in, or else the last answer.
    pub static BUFFER: RefCell<Vec<u8>> = RefCell::default();
}

/// What JavaScript has written where `reserve` said.
pub fn take_input() -> Vec<u8> {
    BUFFER.take()
}
