//! Decides which parcels each round holds: closing by age as in EpTO, then the vote of [`crate::vote`].
//!
//! A seat sends each vote to one near *hub*. Hubs swap the sums of what they got, and whichever has
//! a quorum sends the certificate back to its seats. That is Gosig's aggregation (Li and others,
//! SoCC 2020) on two levels. Hubs affect speed alone: a vote that brings no answer goes to a second
//! hub, then to other *crews* of seats, and then to each seat in turn. Any seat that adds up votes
//! is called a *collector* here.
//!
//! [`voting`] is the part that a peer calls. It moves each round of the [`window`] through these, in this order:
//!
//! - [`draft`] is how the hubs of a large council agree on what came in time.
//! - [`round`] chooses the set to prevote, after the waits of [`timing`], and keeps the round until it has its proof and its set.
//! - [`seat`] has one round's timers, and says what to sync and what to send.
//! - [`ballot`] signs the votes of several rounds at once.
//! - [`exchange`] carries them to a collector, and races fast proofs against certificates.
//! - [`tally`] adds them up.
//! - [`suggestion`] picks the set for a later attempt, when seats differed in the first.
//!
//! After a restart, [`fence`] says how well a seat remembers each round, and [`watermark`] shows that its log is no old copy.

pub(crate) mod ballot;
pub(crate) mod draft;
pub(crate) mod exchange;
pub(crate) mod fence;
pub(crate) mod round;
pub(crate) mod seat;
pub(crate) mod suggestion;
mod tally;
#[cfg(test)]
mod tests;
pub(crate) mod timing;
pub(crate) mod voting;
pub(crate) mod watermark;
pub(crate) mod window;
