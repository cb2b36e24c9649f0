//! `murmuration_peer._native`: the bridge, for Python.
//!
//! Answers queue up here, and a Python thread fetches them. So no thread of the peer ever waits for
//! the interpreter, or enters one that is shutting down.

use std::path::PathBuf;
use std::sync::{Mutex, PoisonError, mpsc};

use murmuration_bridge::{Answer, try_out};
use murmuration_script::{BuildError, build, build_into};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

#[pyclass(frozen)]
struct Bridge {
    bridge: murmuration_bridge::Bridge,
    reply: mpsc::Sender<(u64, Answer)>,
}

#[pyclass(frozen)]
struct Answers(Mutex<mpsc::Receiver<(u64, Answer)>>);

#[pyfunction]
fn open_bridge() -> PyResult<(Bridge, Answers)> {
    let (reply, answers) = mpsc::channel();
    Ok((Bridge { bridge: murmuration_bridge::Bridge::new()?, reply }, Answers(answers.into())))
}

#[pyfunction]
fn held_descriptors() -> Vec<i32> {
    murmuration_bridge::forks::held()
}

/// Changes the handler in Python's own table. Python would also replace one that native code has given the system.
#[pyfunction]
fn set_python_handler(number: i32, handler: &Bound<'_, PyAny>) -> PyResult<()> {
    let set = handler.py().import("_signal")?.getattr("signal")?;
    #[cfg(unix)]
    #[expect(unsafe_code, reason = "the signal gets back the very action that it had")]
    unsafe {
        let mut action = std::mem::MaybeUninit::uninit();
        if libc::sigaction(number, std::ptr::null(), action.as_mut_ptr()) == 0 {
            let result = set.call1((number, handler));
            libc::sigaction(number, action.as_ptr(), std::ptr::null_mut());
            return result.map(drop);
        }
    }
    set.call1((number, handler)).map(drop)
}

/// Builds a file of rules into `out`, or gives the code and the words of what is wrong.
#[pyfunction]
fn build_game(py: Python<'_>, rules: PathBuf, out: PathBuf) -> Option<(&'static str, String)> {
    let error = py.detach(|| build_into(&out, || Ok(build(rules)?), try_out)).err()?;
    Some((if error.is::<BuildError>() { "invalid_file" } else { "bad_request" }, error.to_string()))
}

#[pymethods]
impl Bridge {
    fn call(&self, tag: u64, request: &str, data: &[u8]) {
        let reply = self.reply.clone();
        self.bridge.call(request, data, move |answer| drop(reply.send((tag, answer))));
    }

    fn game(&self, py: Python<'_>, verb: &str, request: &str) -> String {
        py.detach(|| self.bridge.game(verb, request))
    }
}

#[pymethods]
impl Answers {
    /// Waits for an answer. `None` once the bridge is gone and every call is answered.
    fn next<'py>(&self, py: Python<'py>) -> Option<(u64, String, Bound<'py, PyBytes>)> {
        let wait = || self.0.lock().unwrap_or_else(PoisonError::into_inner).recv();
        let (tag, Answer { json, data }) = py.detach(wait).ok()?;
        Some((tag, json, PyBytes::new(py, &data)))
    }
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_function(wrap_pyfunction!(build_game, module)?)?;
    module.add_function(wrap_pyfunction!(set_python_handler, module)?)?;
    module.add_function(wrap_pyfunction!(held_descriptors, module)?)?;
    module.add_function(wrap_pyfunction!(open_bridge, module)?)
}
