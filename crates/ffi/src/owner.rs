//! Certificates, bans, changes of the settings and the voters, and the API.

use std::ffi::c_char;
use std::path::Path;

use murmuration::{ErrorCode, OwnerKey};
use murmuration_bridge::{Problem, certify, settings_change};

use crate::boundary::{Failure, guard, lend, optional_text, parse, required, text};
use crate::peer::Peer;
use crate::types::Code;

/// Sets `*id` to the public key of the peer in `data_dir`, in hex, and makes one if there is none. The owner
/// needs it to certify that peer. It is valid until this thread asks for another string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_peer_id(
    data_dir: *const c_char,
    id: *mut *const c_char,
) -> Code {
    guard(|| unsafe {
        let key = murmuration::peer_id(Path::new(text(data_dir, "data_dir")?));
        required(id, "id")?.write(lend(&key.map_err(Failure::failed)?.to_string()));
        Ok(Code::Ok)
    })
}

/// Sets `*certificate` to one that lets the key `player` in for 1 to 400 `days`, and lifts any ban. It names the
/// player's `account`, unless that is NULL. The string is valid until this thread asks for another.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_certify(
    world_file: *const c_char,
    owner_key_file: *const c_char,
    player: *const c_char,
    days: u32,
    account: *const c_char,
    certificate: *mut *const c_char,
) -> Code {
    guard(|| unsafe {
        let world = Path::new(text(world_file, "world_file")?);
        let key = Path::new(text(owner_key_file, "owner_key_file")?);
        let signed = certify(
            (world, key),
            text(player, "player")?,
            days,
            optional_text(account, "account")?,
        );
        required(certificate, "certificate")?.write(lend(&signed.map_err(failure)?.to_string()));
        Ok(Code::Ok)
    })
}

/// Bans the key `player`, which is in hex, and voids its certificates. The outcome comes later, as an item with your `tag`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_ban(
    peer: *mut Peer,
    owner_key_file: *const c_char,
    player: *const c_char,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let (peer, player) =
            (required(peer, "peer")?.as_ref(), parse(text(player, "player")?, "player")?);
        peer.await_command(peer.node().ban(&owner_key(owner_key_file)?, player), tag);
        Ok(Code::Ok)
    })
}

/// Sets `*json` to an object with the settings that the owner can change. It is valid until this thread asks for
/// another string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_settings(peer: *mut Peer, json: *mut *const c_char) -> Code {
    guard(|| unsafe {
        let settings = serde_json::json!(required(peer, "peer")?.as_ref().node().settings());
        required(json, "json")?.write(lend(&settings.to_string()));
        Ok(Code::Ok)
    })
}

/// Changes the settings that `json` names, as in `{"seats": 1024}`. The outcome comes later, as an item with your `tag`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_change_settings(
    peer: *mut Peer,
    owner_key_file: *const c_char,
    json: *const c_char,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let change = settings_change(parse(text(json, "json")?, "json")?).map_err(failure)?;
        let peer = required(peer, "peer")?.as_ref();
        peer.await_command(peer.node().change_settings(&owner_key(owner_key_file)?, change), tag);
        Ok(Code::Ok)
    })
}

/// Names the only peers that may vote, by their keys with spaces between. The outcome comes later, as an item with your `tag`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_name_voters(
    peer: *mut Peer,
    owner_key_file: *const c_char,
    voters: *const c_char,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let voters = murmuration::parse_voters(text(voters, "voters")?.split_whitespace(), None);
        let voters = voters.map_err(|it| Failure::argument("voters", it))?;
        let peer = required(peer, "peer")?.as_ref();
        peer.await_command(peer.node().name_voters(&owner_key(owner_key_file)?, &voters), tag);
        Ok(Code::Ok)
    })
}

/// Serves the HTTP API, the metrics and the status page until the peer stops, at an `address` or a port on loopback. NULL
/// picks a free one there. Sets `*page_url`, which holds the token, and is valid until this thread asks for another string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_serve_api(
    peer: *mut Peer,
    address: *const c_char,
    page_url: *mut *const c_char,
) -> Code {
    guard(|| unsafe {
        let (peer, page_url) = (required(peer, "peer")?.as_ref(), required(page_url, "page_url")?);
        let access = parse(optional_text(address, "address")?.unwrap_or("0"), "address")?;
        let serving = murmuration_api::serve(&peer.node(), access);
        let serving = serving.map_err(|it| failure(Problem::of(it)))?;
        page_url.write(lend(serving.page_url()));
        _ = peer.api.lock().map(|mut it| it.replace(serving));
        Ok(Code::Ok)
    })
}

unsafe fn owner_key(file: *const c_char) -> Result<OwnerKey, Failure> {
    OwnerKey::load(Path::new(unsafe { text(file, "owner_key_file") }?)).map_err(Failure::failed)
}

fn failure(problem: Problem) -> Failure {
    let code = serde_json::from_value(problem.error.into());
    Failure::new(code.unwrap_or(ErrorCode::Bug), problem.message)
}
