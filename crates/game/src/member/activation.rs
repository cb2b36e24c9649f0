//! What the owner's session patches a world with.

use std::time::SystemTime;

use bytes::Bytes;
use murmuration_module::Prepared;

use crate::engine::Order;
use crate::mandate::Mandate;
use crate::{GameError, MoveId, millis};

/// What the owner activates.
#[derive(Clone, Debug, Default)]
pub struct Activation {
    /// The module's file.
    pub module: Bytes,
    /// For a game that is stuck. The module takes effect where it stuck, and every game plays all later moves on it.
    pub rescue: bool,
}

impl Activation {
    /// Makes the order for the rules' thread, which does whatever takes longer than a frame.
    pub(super) fn order(
        self,
        (mandate, accepted): (Mandate, Vec<String>),
        world: &murmuration::World,
        id: impl FnOnce() -> Result<MoveId, GameError>,
    ) -> Result<Order, GameError> {
        let Self { module, rescue } = self;
        mandate.check(world, &module)?;
        Prepared::glance_at(&module).map_err(GameError::bad_request)?;
        let date_ms = millis(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        Ok(Order { id: id()?, authority: mandate.0, module, rescue, accepted, date_ms })
    }
}
