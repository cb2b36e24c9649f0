//! Rules run natively over the host's own store.

mod host;
mod patches;
mod tables;
mod values;
