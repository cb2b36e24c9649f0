//! What JavaScript can call.

#![expect(unsafe_code, reason = "exports need fixed names")]

use std::cell::RefCell;

use crate::buffer::{BUFFER, take_input};
use crate::calls::Tab;
use crate::engine;

thread_local! {
    static TAB: RefCell<Tab> = RefCell::default();
}

/// Makes room for so many bytes of input.
#[unsafe(no_mangle)]
extern "C" fn reserve(bytes: usize) -> *mut u8 {
    BUFFER.set(vec![0; bytes]);
    BUFFER.with_borrow_mut(|it| it.as_mut_ptr())
}

/// Makes the call whose JSON is the input's first bytes. The answer begins with the lengths of its two parts.
#[unsafe(no_mangle)]
extern "C" fn call(json_bytes: usize, now_ms: f64) -> *const u8 {
    let input = take_input();
    let (json, data) = input.split_at(json_bytes);
    let (json, data) = TAB.with_borrow_mut(|tab| tab.call(now_ms, json, data, engine::load));
    BUFFER.set(
        [&json.len().to_le_bytes(), &data.len().to_le_bytes(), json.as_bytes(), &data].concat(),
    );
    BUFFER.with_borrow(|it| it.as_ptr())
}
