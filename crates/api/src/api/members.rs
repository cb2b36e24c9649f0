//! The list of members, and who may vote.

use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use murmuration::{MAX_LISTED, Page};
use serde::Deserialize;

use super::{ApiError, Shared, request};
use crate::{MembersReport, VotersReport};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    #[serde(default)]
    from: String,
    limit: Option<usize>,
    #[serde(default)]
    only_voters: bool,
}

pub(super) async fn list(State(api): Shared, uri: Uri) -> Result<Json<MembersReport>, ApiError> {
    let Wanted { from, limit, only_voters } = request::query(&uri)?;
    let from = format!("{:0<64}", from.trim()).parse();
    let from =
        from.map_err(|_| ApiError::bad_request("`from` is a key in hex, or the start of one"))?;
    let limit = limit.unwrap_or(MAX_LISTED);
    if !(1..=MAX_LISTED).contains(&limit) {
        return Err(ApiError::bad_request(format!("`limit` is from 1 to {MAX_LISTED}")));
    }
    Ok(Json(api.node.members(Page { from, limit, only_voters }).await?.into()))
}

pub(super) async fn voters(State(api): Shared) -> Json<VotersReport> {
    Json(api.node.voters().into())
}
