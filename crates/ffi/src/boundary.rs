//! What every exported function does at the border: check pointers, and stop panics.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::ptr::NonNull;
use std::str::FromStr;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use murmuration::{Coded, ErrorCode, Stopped};

use crate::types::Code;

thread_local! {
    static LAST_ERROR: RefCell<(ErrorCode, CString)> = RefCell::new((ErrorCode::Unknown, CString::default()));
    static LENT_TEXT: RefCell<CString> = RefCell::default();
}

/// What the call returns, what exactly went wrong, and a sentence for people.
pub struct Failure(Code, ErrorCode, String);

impl Failure {
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        Self(Code::Failed, code, message.to_string())
    }

    pub fn failed(error: impl Coded) -> Self {
        Self::new(error.code(), error)
    }

    pub fn stopped(error: Stopped) -> Self {
        let code = match error {
            Stopped::GivenUp(_) => Code::GivenUp,
            Stopped::Lost(_) => Code::Lost,
            _ => Code::Stopped,
        };
        Self(code, error.code(), error.to_string())
    }

    pub fn argument(name: &str, problem: impl Display) -> Self {
        Self(Code::BadArgument, ErrorCode::BadRequest, format!("`{name}`: {problem}"))
    }
}

/// Runs the body of an exported function.
pub fn guard(body: impl FnOnce() -> Result<Code, Failure>) -> Code {
    // Whatever a panic leaves half done is behind a lock, which it poisons.
    let outcome = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| {
        let message = "a bug in Murmuration; free this peer, and report it";
        Err(Failure(Code::Bug, ErrorCode::Bug, message.to_owned()))
    });
    outcome.unwrap_or_else(|Failure(code, error, message)| {
        // This fails only while the thread exits, when nobody can ask for the message.
        let _ = LAST_ERROR.try_with(|last| last.replace((error, c_string(&message))));
        code
    })
}

/// Waits on this thread. The usual executors need thread-local values, which are gone when `atexit` frees a peer.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    struct Unpark(Thread);

    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }

    let (mut future, waker) = (pin!(future), Waker::from(Arc::new(Unpark(thread::current()))));
    loop {
        match future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(result) => return result,
            Poll::Pending => thread::park(),
        }
    }
}

pub fn c_string(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).unwrap_or_default()
}

pub fn last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().1.as_ptr()).unwrap_or(c"".as_ptr())
}

pub fn last_error_code() -> ErrorCode {
    LAST_ERROR.try_with(|last| last.borrow().0).unwrap_or(ErrorCode::Unknown)
}

/// A copy of `text` that lasts until this thread lends another.
pub fn lend(text: &str) -> *const c_char {
    let keep = |lent: &RefCell<CString>| {
        lent.replace(c_string(text));
        lent.borrow().as_ptr()
    };
    // A thread that is ending has nowhere to keep it, so there it lasts for good.
    LENT_TEXT.try_with(keep).unwrap_or_else(|_| c_string(text).into_raw())
}

/// Does what needs tokio's values of the thread. Once those are gone, as they are in `atexit`, another thread does it.
///
/// Neither `work` nor its result holds anything that is tied to one thread.
pub unsafe fn with_thread_values<T>(work: impl FnOnce() -> T) -> T {
    struct Moved<T>(T);
    unsafe impl<T> Send for Moved<T> {}

    fn run<T>(work: Moved<impl FnOnce() -> T>) -> Moved<T> {
        Moved(work.0())
    }

    let are_gone =
        tokio::runtime::Handle::try_current().is_err_and(|it| it.is_thread_local_destroyed());
    // Windows starts no thread while it unloads a library.
    if !are_gone || cfg!(windows) {
        return work();
    }
    let work = Moved(work);
    let moved = thread::scope(|it| it.spawn(move || run(work)).join());
    moved.unwrap_or_else(|it| std::panic::resume_unwind(it)).0
}

pub fn required<T>(pointer: *mut T, name: &str) -> Result<NonNull<T>, Failure> {
    NonNull::new(pointer).ok_or_else(|| Failure::argument(name, "it must not be NULL"))
}

/// `pointer` is NULL, or points to `length` bytes that outlive `'a`.
pub unsafe fn array<'a>(
    pointer: *const u8,
    length: usize,
    name: &str,
) -> Result<&'a [u8], Failure> {
    if length == 0 {
        return Ok(&[]);
    }
    Ok(unsafe { std::slice::from_raw_parts(required(pointer.cast_mut(), name)?.as_ptr(), length) })
}

/// `pointer` is NULL, or points to a C string that outlives `'a`.
pub unsafe fn text<'a>(pointer: *const c_char, name: &str) -> Result<&'a str, Failure> {
    let string = unsafe { CStr::from_ptr(required(pointer.cast_mut(), name)?.as_ptr()) };
    string.to_str().map_err(|error| Failure::argument(name, error))
}

/// Like [`text`], but NULL is allowed.
pub unsafe fn optional_text<'a>(
    pointer: *const c_char,
    name: &str,
) -> Result<Option<&'a str>, Failure> {
    (!pointer.is_null()).then(|| unsafe { text(pointer, name) }).transpose()
}

pub fn parse<T: FromStr<Err: Display>>(text: &str, name: &str) -> Result<T, Failure> {
    text.parse().map_err(|error| Failure::argument(name, error))
}

#[cfg(test)]
#[test]
fn a_panic_becomes_an_error_code() {
    extern "C" fn exported() -> Code {
        guard(|| panic!("planted"))
    }
    assert_eq!(exported(), Code::Bug);
    assert!(unsafe { CStr::from_ptr(last_error()) }.to_str().unwrap().contains("bug"));
}
