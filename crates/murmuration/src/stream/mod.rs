//! Reading the order: readers, their places, and what they are given.

pub(crate) mod backfill;
pub(crate) mod clock;
pub(crate) mod feed;
pub(crate) mod judge;
pub(crate) mod places;
pub(crate) mod presence;
pub(crate) mod receipt;
pub(crate) mod source;
pub(crate) mod subscription;

pub(crate) use murmuration_client::stream::bookmark;
