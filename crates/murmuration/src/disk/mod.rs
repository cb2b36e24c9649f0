//! The data directory, apart from the [log](crate::log).

pub(crate) mod anchors;
pub(crate) mod claim;
mod claiming;
pub(crate) mod data_dir;
pub(crate) mod disk_thread;
pub(crate) mod doubts;
pub(crate) mod folder_lock;
pub(crate) mod generation;
pub(crate) mod handovers;
pub(crate) mod module_store;
pub(crate) mod repair;
pub(crate) mod secret_file;
pub(crate) mod snapshot_store;
pub(crate) mod spent_keys;
pub(crate) mod stamp;
pub(crate) mod start;
pub(crate) mod timed;
pub(crate) mod watermark;
pub(crate) mod way_back;
