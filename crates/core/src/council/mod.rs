//! A seat's part in sealing rounds: casting the votes of [`crate::vote`], and adding them up.
//!
//! A seat sends each vote to one near *hub*. Hubs swap the sums of what they got, and whichever has
//! a quorum sends the certificate back to its seats. That is Gosig's aggregation (Li and others,
//! SoCC 2020) on two levels. Hubs affect speed alone: a vote that brings no answer goes to a second
//! hub, then to other *crews* of seats, and then to each seat in turn. Any seat that adds up votes
//! is called a *collector* here.
//!
//! - [`seat`] has one round's timers, and says what to sync and what to send.
//! - [`tally`] adds up votes.
//! - [`exchange`] joins those two to the network, and races fast proofs against certificates.
//! - [`fence`] says how well a restarted seat remembers each round.
//! - [`watermark`] shows that its log is no old copy.

pub(crate) mod exchange;
pub(crate) mod fence;
pub(crate) mod seat;
mod tally;
#[cfg(test)]
mod tests;
pub(crate) mod watermark;
