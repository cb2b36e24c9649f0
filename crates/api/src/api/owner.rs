//! The roll call, and the owner's commands.

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use murmuration::{
    ChangeError, Coded, CommandError, ErrorCode, OwnerKey, Settings, SettingsChange, parse_voters,
};
use serde::Deserialize;

use super::request::Upload;
use super::{ApiError, Shared, request};
use crate::{RollReport, VotersReport};

/// A recovery is under one datagram's worth of bytes, in hex.
const MAX_COMMAND_BYTES: usize = 4096;
/// Room for the roll of 100,000 members.
const MAX_ROLL_BYTES: usize = 16 << 20;

#[derive(Deserialize)]
struct Recovery {
    roll: RollReport,
    owner_key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Amendment {
    settings: SettingsChange,
    owner_key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Ban {
    player: String,
    owner_key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Naming {
    voters: Vec<String>,
    owner_key: String,
}

pub(super) async fn name_voters(
    State(api): Shared,
    mut body: Upload,
) -> Result<Json<VotersReport>, ApiError> {
    let Naming { voters, owner_key } = body.json(MAX_COMMAND_BYTES).await?;
    let key: OwnerKey = owner_key.parse().map_err(ApiError::bad_request)?;
    let voters = parse_voters(voters.iter().map(String::as_str), None);
    api.node.name_voters(&key, &voters.map_err(ApiError::bad_request)?).await?;
    Ok(Json(api.node.voters().into()))
}

pub(super) async fn settings(State(api): Shared) -> Json<Settings> {
    Json(api.node.settings())
}

pub(super) async fn amend(
    State(api): Shared,
    mut body: Upload,
) -> Result<Json<Settings>, ApiError> {
    let Amendment { settings, owner_key } = body.json(MAX_COMMAND_BYTES).await?;
    let key: OwnerKey = owner_key.parse().map_err(ApiError::bad_request)?;
    api.node.change_settings(&key, settings).await.map(Json).map_err(|error| match error {
        ChangeError::Unfit(why) => ApiError::bad_request(why),
        ChangeError::Command(error) => error.into(),
    })
}

pub(super) async fn ban(State(api): Shared, mut body: Upload) -> Result<StatusCode, ApiError> {
    let Ban { player, owner_key } = body.json(MAX_COMMAND_BYTES).await?;
    let key: OwnerKey = owner_key.parse().map_err(ApiError::bad_request)?;
    api.node.ban(&key, player.parse().map_err(ApiError::bad_request)?).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn call_roll(State(api): Shared, uri: Uri) -> Result<Json<RollReport>, ApiError> {
    #[derive(Deserialize)]
    struct Without {
        #[serde(default)]
        ignore: String,
    }
    let Without { ignore } = request::query(&uri)?;
    let keys = ignore.split_terminator(',').map(|key| key.parse().map_err(ApiError::bad_request));
    let ignored = keys.collect::<Result<Vec<_>, _>>()?;
    Ok(Json((&api.node.call_roll_without(&ignored).await?).into()))
}

pub(super) async fn recover(State(api): Shared, mut body: Upload) -> Result<StatusCode, ApiError> {
    let Recovery { roll, owner_key } = body.json(MAX_ROLL_BYTES).await?;
    let roll = roll.parse().ok_or_else(|| ApiError::bad_request("pass the roll as it came"))?;
    let key: OwnerKey = owner_key.parse().map_err(ApiError::bad_request)?;
    api.node.recover(&key, &roll).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn enact(State(api): Shared, mut body: Upload) -> Result<StatusCode, ApiError> {
    let bytes = body.bytes(MAX_COMMAND_BYTES, |size| size).await?.unwrap_or_default();
    let command = String::from_utf8_lossy(&bytes).parse().map_err(ApiError::bad_request)?;
    api.node.enact(command).await?;
    Ok(StatusCode::NO_CONTENT)
}

impl From<CommandError> for ApiError {
    fn from(error: CommandError) -> Self {
        let status = match error.code() {
            ErrorCode::BadRequest => StatusCode::BAD_REQUEST,
            ErrorCode::NotLive | ErrorCode::Stopped => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::Unknown => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::CONFLICT,
        };
        Self { status, problem: error.into() }
    }
}
