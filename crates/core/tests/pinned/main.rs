//! Bytes that must not change by accident: those of stored logs and ledgers, and those of each frame.

mod frames;
mod logs;
