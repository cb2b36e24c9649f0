//! What JavaScript can call, and the one function that it supplies.

#![expect(unsafe_code, reason = "exports need fixed names, and imports a declaration")]

use std::cell::RefCell;

use crate::calls::Tab;

thread_local! {
    static TAB: RefCell<Tab> = RefCell::default();
    /// Bytes on their way in, or else the last answer.
    static BUFFER: RefCell<Vec<u8>> = RefCell::default();
}

#[link(wasm_import_module = "shell")]
unsafe extern "C" {
    /// Reads an order, and writes its answer where `reserve` says. Returns false if that is an error.
    safe fn obey(order: *const u8, bytes: usize) -> bool;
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
    let input = BUFFER.take();
    let (json, data) = input.split_at(json_bytes);
    let mut shell = |order: &str| {
        let (is_done, answer) = (obey(order.as_ptr(), order.len()), BUFFER.take());
        let answer = String::from_utf8(answer).expect("a TextEncoder wrote it");
        if is_done { Ok(answer) } else { Err(answer) }
    };
    let (json, data) = TAB.with_borrow_mut(|tab| tab.call(now_ms, json, data, &mut shell));
    BUFFER.set(
        [&json.len().to_le_bytes(), &data.len().to_le_bytes(), json.as_bytes(), &data].concat(),
    );
    BUFFER.with_borrow(|it| it.as_ptr())
}
