//! Tuning the allocator that the programs use.
//!
//! A peer wakes with cold caches, so it waits for the page tables as well as for its memory. mimalloc asks Linux
//! for huge pages, but by default breaks them up again to hand back what is free (journal 5500).

use std::time::Duration;

use libmimalloc_sys::{mi_option_set, mi_option_t};

/// `mi_option_purge_delay` and `mi_option_minimal_purge_size` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_MS: mi_option_t = 15;
const LEAST_PURGE_KIB: mi_option_t = 44;
const HUGE_PAGE_KIB: u16 = 2048;

/// Has freed memory go back to the system only as whole huge pages, and only `after` so long, or else never.
/// Call it before any thread is started.
#[expect(unsafe_code, reason = "mimalloc has no safe way to set an option")]
pub fn return_freed_memory(after: Option<Duration>) {
    let delay_ms = after.and_then(|it| it.as_millis().try_into().ok()).unwrap_or(-1);
    // SAFETY: these store two numbers, of which mimalloc takes any value at any time.
    unsafe {
        mi_option_set(PURGE_DELAY_MS, delay_ms);
        mi_option_set(LEAST_PURGE_KIB, HUGE_PAGE_KIB.into());
    }
}
