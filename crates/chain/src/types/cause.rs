//! The reasons for a peer's phase.

/// Why a peer is doing what it is. Each variant's comment is also its sentence for people.
#[repr(i32)]
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, displaydoc::Display, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// no contact has answered yet; check that one is running and can be reached
    NoAnswer,
    /// fetching the roster
    FetchingRoster,
    /// choosing where to start
    ChoosingStart,
    /// following the world, and waiting for its place on the roster
    AwaitingPlace,
    /// following the world, and going off the roster to join again: its vote key is new, an earlier run began to leave, or it takes or gives up a seat of the named voters
    Rejoining,
    /// replaying rounds that it missed
    Replaying,
    /// sitting out the rounds that were open before it started
    SittingOut,
    /// publishing and delivering
    Publishing,
    /// publishing and delivering, and waiting for its seat on the council
    AwaitingSeat,
    /// delivering, but suspended for publishing over its share; check that no other program uses its key, and publish again in 3,000 rounds
    Suspended,
    /// delivering, but nobody retains its latest idempotency keys; for up to ten minutes it publishes only events whose key is new, or that have none
    KeysUnknown,
    /// delivering, and publishing little while the world is flooded
    Throttled,
    /// too few of its neighbours answer: it is cut off, or too much of the world is gone
    Outnumbered,
    /// no round has been sealed for a while
    Stalled,
    /// the world has resumed, and is sealing the rounds that were open
    Resuming,
    /// its folder is a copy or its log has lost its end to damage, so it cannot vouch for its votes; bring the other members back, or give it a contact; if no newer copy has run, or what that did may be lost, start it once with its folder trusted
    FolderIsCopy,
    /// a peer says that the world is ahead of its disk, which would then be an old copy; give it a contact, and a checkpoint to trust if that does not help; or start it once with its folder trusted if that peer is wrong or gone for good
    FolderIsBehind,
    /// the owner has recovered the world, and this peer needs the earlier recoveries to tell whether its history stands; if this lasts, give it a fresh contact
    RecoveriesUnknown,
    /// no peer within reach has the checkpoint that it was given to trust, which may be too old or from another history; give it a fresh one
    GivenCheckpointGone,
    /// no peer within reach has served the checkpoint that it chose; it keeps trying, and takes fresh contacts or a checkpoint to trust
    CheckpointNotServed,
    /// peers say that the world is ahead, but none serves the rounds that it missed, and its world file lists no lasting contacts; give it a checkpoint to trust
    NoRoot,
    /// it needs a checkpoint to start from, or its replay confirmed, and most of the world's lasting contacts do not agree; wait, or give it a checkpoint to trust and a running contact, as a fresh ticket does
    LastingContactsDisagree,
    /// it needs a checkpoint to start from, or its replay confirmed, and too few of the world's lasting contacts have answered; wait, get a newer world file, or give it a checkpoint to trust and a running contact, as a fresh ticket does
    LastingContactsSilent,
    /// its contacts do not agree on the world's history; give it a checkpoint to trust and a running contact, or other contacts
    ContactsDisagree,
    /// it needs the word of more than half of its contacts, and too few have answered; give it only contacts that are running and have joined, or a checkpoint to trust and first a running contact, as a fresh ticket does
    ContactsSilent,
    /// it has seen proof of another history than its own, so more seats lied or went back to old disks than the world bears; a restart does not help; keep its data directory as evidence, and join again with a new one; or, if the world is to go on from this history, start it once with its folder trusted
    ConflictingProofs,
    /// the owner recovered the world from a history that lacks this peer's last rounds; stop it, repair its data directory, and start it again
    GivenUp,
    /// it has left the world, or was stopped
    Stopped,
    /// its disk has not finished a write for a while, and nothing is delivered until it has; check the disk
    DiskStalled,
    /// it has one contact, whose word neither the world's founder nor proofs from the founding bear out; give it a second contact, a ticket, or a checkpoint to trust
    LoneContact,
    /// publishing and delivering, but rounds are sealed late, so calls may take over 40 rounds and it may soon hold; if this lasts, the world needs less load or longer rounds
    Delayed,
    /// the world has moved to a later version than this program knows; update the program, and start it again with the same data directory
    TooOld,
    /// its game has suspended it, so that its machine can sleep; resume it to play again
    Resting,
}
