//! The calls of a world's owner, and a player's part in getting a certificate.

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use murmuration::{Certificate, MAX_CERTIFICATE_LIFE, Node, OwnerKey, SettingsChange, WorldFile};
use murmuration_api::{bad_request, parse};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Problem;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum OwnerCall {
    PeerId(PathBuf),
    Certify {
        world: PathBuf,
        owner_key: PathBuf,
        player: String,
        days: u32,
        account: Option<String>,
    },
    Ban {
        player: String,
        owner_key: PathBuf,
    },
    NameVoters {
        voters: Vec<String>,
        owner_key: PathBuf,
    },
    Settings,
    ChangeSettings {
        settings: Value,
        owner_key: PathBuf,
    },
}

impl OwnerCall {
    /// Only the calls that go into the order need a `node`.
    pub fn begin(self, node: Result<Node, Problem>) -> BoxFuture<'static, Result<Value, Problem>> {
        async move {
            Ok(match self {
                Self::PeerId(data_dir) => {
                    murmuration::peer_id(&data_dir).map_err(Problem::of)?.to_string().into()
                }
                Self::Certify { world, owner_key, player, days, account } => {
                    certify((&world, &owner_key), &player, days, account.as_deref())?
                        .to_string()
                        .into()
                }
                Self::Ban { player, owner_key } => {
                    node?.ban(&load(&owner_key)?, parse("player", &player)?).await?.into()
                }
                Self::NameVoters { voters, owner_key } => {
                    let voters: Result<Vec<_>, _> =
                        voters.iter().map(|it| parse("voters", it)).collect();
                    node?.name_voters(&load(&owner_key)?, &voters?).await?.into()
                }
                Self::Settings => json!(node?.settings()),
                Self::ChangeSettings { settings, owner_key } => {
                    let call =
                        node?.change_settings(&load(&owner_key)?, settings_change(settings)?);
                    json!(call.await?)
                }
            })
        }
        .boxed()
    }
}

fn load(owner_key: &Path) -> Result<OwnerKey, Problem> {
    OwnerKey::load(owner_key).map_err(Problem::of)
}

/// Certifies a `player` for so many `days`, given the files of a world and of its owner's key.
pub fn certify(
    (world, owner_key): (&Path, &Path),
    player: &str,
    days: u32,
    account: Option<&str>,
) -> Result<Certificate, Problem> {
    let (world, key) = (WorldFile::load(world).map_err(Problem::of)?.world, load(owner_key)?);
    if key.identity().id() != world.owner {
        return Err(bad_request(format!("{} is another world's key", owner_key.display())));
    }
    if !(DAY..=MAX_CERTIFICATE_LIFE).contains(&(DAY * days)) {
        return Err(bad_request("a certificate lasts from 1 to 400 days"));
    }
    key.certify_account(&world, parse("player", player)?, DAY * days, account).map_err(bad_request)
}

/// Reads a change of the settings from its JSON.
pub fn settings_change(json: Value) -> Result<SettingsChange, Problem> {
    serde_json::from_value(json).map_err(|error| {
        bad_request(error.to_string().replace("unknown field", "a running world cannot change"))
    })
}
