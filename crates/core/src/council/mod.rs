//! Sealing rounds: casting the votes of [`crate::vote`], and adding them up.
//!
//! A *seat* (a member of the council) sends each vote to one near *hub*. Hubs add up the votes that
//! they receive into *sums*, which are aggregate signatures, and exchange those. Any hub that has a
//! quorum sends the certificate back to its seats. That is Gosig's aggregation (Li and others, SoCC
//! 2020) on two levels.
//!
//! Hubs affect only speed. A vote that brings no answer goes to a second hub, then to a standby
//! *crew* (a group of seats that can take the hubs' place), and then to each seat in turn. Any seat
//! that adds up votes is called a *collector*.
//!
//! - [`voting`] is the state machine that the peer drives.
//! - [`exchange`] sends votes to collectors, and does a collector's work with a [`tally`].
//! - [`hub`] sends the reports and drafts that come before the vote.
//! - [`fence`] says in which rounds a restarted seat may already have voted.

mod exchange;
mod fence;
pub(crate) mod hub;
mod tally;
mod voting;

pub(crate) use self::fence::Fence;
pub(crate) use self::voting::Voting;

#[cfg(test)]
mod tests;
