//! What the transport knows of the core's state.

use std::sync::{Arc, Mutex};

use murmuration_core::Gate;

/// The core's latest gate, which the transport checks its links against.
pub(crate) type SharedGate = Arc<Mutex<Gate>>;

/// The world's founding, once it is known. The transport shows it, and refuses links with any other.
pub(crate) type SharedFounding = Arc<std::sync::OnceLock<murmuration_core::Founding>>;
