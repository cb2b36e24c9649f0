//! Room on the stack, whichever thread asks.
//!
//! Work that may not fit moves to a new thread. Switching stacks would be quicker, but a collector that scans the
//! program's threads, as Unity's does, crashes on a stack that it does not know.

use std::ops::Range;
use std::{io, panic, thread};

use crate::with_default_floats;

/// What a new thread takes for itself: its guard, its own variables and its first frames.
const THREAD_BYTES: usize = 256 << 10;

/// Does `work` with so many bytes of stack, and in the default floating-point mode. It fails if that needs a thread,
/// and none can be started.
pub fn with_stack<T: Send>(bytes: usize, work: impl FnOnce() -> T + Send) -> io::Result<T> {
    let here = &raw const bytes as usize;
    // A fiber of the program's runs outside its thread's stack, and has one of an unknown size.
    if bounds().is_some_and(|it| it.contains(&here) && here - it.start >= bytes) {
        return Ok(with_default_floats(work));
    }
    thread::scope(|scope| {
        let roomy = thread::Builder::new()
            .name("murmuration-deep".into())
            .stack_size(bytes.saturating_add(THREAD_BYTES))
            .spawn_scoped(scope, || with_default_floats(work))?;
        Ok(roomy.join().unwrap_or_else(|it| panic::resume_unwind(it)))
    })
}

/// The addresses of this thread's stack, if the system tells them.
#[cfg(any(target_os = "linux", target_os = "android"))]
#[expect(unsafe_code, reason = "the attributes are read only once they have been filled in")]
fn bounds() -> Option<Range<usize>> {
    fn ask() -> Option<Range<usize>> {
        let mut attributes = std::mem::MaybeUninit::uninit();
        let (attributes, mut start, mut bytes) = (attributes.as_mut_ptr(), std::ptr::null_mut(), 0);
        unsafe {
            (libc::pthread_getattr_np(libc::pthread_self(), attributes) == 0).then_some(())?;
            let status = libc::pthread_attr_getstack(attributes, &mut start, &mut bytes);
            libc::pthread_attr_destroy(attributes);
            (status == 0).then(|| start as usize..start as usize + bytes)
        }
    }
    thread_local! {
        /// For the main thread, asking reads a file.
        static BOUNDS: Option<Range<usize>> = ask();
    }
    BOUNDS.with(Clone::clone)
}

#[cfg(target_vendor = "apple")]
#[expect(unsafe_code, reason = "these only read the facts of the running thread")]
fn bounds() -> Option<Range<usize>> {
    let (end, bytes) = unsafe {
        let thread = libc::pthread_self();
        (libc::pthread_get_stackaddr_np(thread) as usize, libc::pthread_get_stacksize_np(thread))
    };
    Some(end.checked_sub(bytes)?..end)
}

#[cfg(windows)]
#[expect(unsafe_code, reason = "the call only writes its two results")]
fn bounds() -> Option<Range<usize>> {
    #[link(name = "kernel32")]
    unsafe extern "system" {
        safe fn GetCurrentThreadStackLimits(start: &mut usize, end: &mut usize);
    }
    let (mut start, mut end) = (0, 0);
    GetCurrentThreadStackLimits(&mut start, &mut end);
    Some(start..end)
}

#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple", windows)))]
fn bounds() -> Option<Range<usize>> {
    None
}
