//! The commands and flags that go with the library's codes. Its own messages name none, since a game has none.

use murmuration::{Cause, ErrorCode, Status};

/// A peer's reason for its state, with how to do what that asks for.
pub(crate) fn explain(status: &Status) -> String {
    let is_keyless = status.shortfall.as_ref().is_some_and(|it| it.keyless == it.seats);
    let how = match status.cause {
        Cause::FolderIsCopy if is_keyless => "`murmuration world recover`",
        Cause::GivenUp => "`murmuration repair`",
        Cause::ConflictingProofs => "a new --data, or --trust-folder",
        Cause::FolderIsCopy | Cause::FolderIsBehind => "`murmuration roots` or --trust-folder",
        Cause::GivenCheckpointGone
        | Cause::CheckpointNotServed
        | Cause::NoRoot
        | Cause::RecoveriesUnknown
        | Cause::LastingContactsDisagree
        | Cause::LastingContactsSilent
        | Cause::LoneContact
        | Cause::ContactsDisagree
        | Cause::ContactsSilent => "`murmuration roots`",
        _ => return status.reason.clone(),
    };
    format!("{} (use {how})", status.reason)
}

/// How to do what an error with this code asks for.
pub fn remedy(code: ErrorCode) -> Option<&'static str> {
    match code {
        ErrorCode::NowhereToStart => {
            Some("use --join CONTACT or --found, or `murmuration join TICKET`")
        }
        ErrorCode::AlreadyFounded => Some(
            "run `murmuration join TICKET` with this --data, or with `run` pass --join CONTACT in place of --found, \
             or run `murmuration world new`",
        ),
        ErrorCode::LogDamaged => {
            Some("to join, use `run --join CONTACT`, or `murmuration join TICKET` with this --data")
        }
        ErrorCode::AddressInUse => Some("use --listen"),
        ErrorCode::DirectoryInUse | ErrorCode::OtherWorld => Some("use --data"),
        _ => None,
    }
}
