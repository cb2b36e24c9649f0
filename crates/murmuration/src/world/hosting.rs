//! What the host of a certified world signs unasked, if its folder holds the owner's key.

use std::path::Path;
use std::time::Duration;

use murmuration_core::Settings;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::disk::data_dir::{CERTIFICATE, read_certificate};
use crate::disk::secret_file::{is_present, write_whole};
use crate::driver::Order;
use crate::world::owner::{OwnerTask, today};
use crate::world::ticket::world_path;
use crate::{
    MAX_CERTIFICATE_LIFE, Node, OwnerKey, PeerId, Phase, StartError, World, WorldFile, lock,
    peer_id,
};

/// A host that starts this close to the end of its own certificate signs a new one.
const RENEW_BEFORE: Duration = Duration::from_secs(30 * 24 * 3600);
/// How often it compares the world's date with its clock.
const LOOK_EVERY: Duration = Duration::from_secs(2);

fn owner_key(data_dir: &Path) -> Result<Option<OwnerKey>, StartError> {
    let path = WorldFile::owner_key_path(&world_path(data_dir));
    Ok(is_present(&path)?.then(|| OwnerKey::load(&path)).transpose()?)
}

fn certify(owner: &OwnerKey, world: &World, me: PeerId, data_dir: &Path) -> Result<(), StartError> {
    let new = owner.certify(world, me, MAX_CERTIFICATE_LIFE);
    Ok(write_whole(&data_dir.join(CERTIFICATE), format!("{new}\n").as_bytes(), true)?)
}

/// It needs nobody else to let it in. It saves the certificate, since the key may be taken offline later.
pub(super) fn certify_host(world: &World, data_dir: &Path) -> Result<(), StartError> {
    if world.certified
        && read_certificate(data_dir)?
            .is_none_or(|it| it.validity.expires <= today() + RENEW_BEFORE)
        && let Some(owner) = owner_key(data_dir)?
    {
        certify(&owner, world, peer_id(data_dir)?, data_dir)?;
    }
    Ok(())
}

impl Node {
    /// Lets the seats take the world's date back, if a wrong clock has moved that far past this one. It signs the
    /// settings as they are, once in a run.
    pub(crate) fn undo_wrong_date(&self) {
        let (state, orders, me) = (self.state.clone(), self.orders.downgrade(), self.id());
        let (world, data_dir) = (self.world().clone(), self.options().data_dir.clone());
        self.until_stopped(async move {
            let is_ahead = || lock(&state.peer).gate().is_far_past(today());
            while state.phase.borrow().0 != Phase::Live || !is_ahead() {
                sleep(LOOK_EVERY).await;
            }
            let dir = data_dir.clone();
            let Ok(Ok(Some(owner))) = spawn_blocking(move || owner_key(&dir)).await else { return };
            tracing::warn!(
                "the world's date is over a day ahead of this clock; it goes back if most voters' clocks agree"
            );
            let old = lock(&state.peer).settings();
            let same = owner.amend(&world, Settings { revision: old.revision.saturating_add(1), ..old });
            let task = OwnerTask::Enact(Box::new(same), oneshot::channel().0);
            _ = orders.upgrade().map(|it| it.send(Order::OwnerTask(task)).is_ok());
            while is_ahead() {
                sleep(LOOK_EVERY).await;
            }
            // Its own may be of the wrong date, and would keep it from recovering the world.
            if let Ok(Err(error)) = spawn_blocking(move || certify(&owner, &world, me, &data_dir)).await {
                tracing::warn!(%error, "cannot renew this host's certificate");
            }
        });
    }
}
