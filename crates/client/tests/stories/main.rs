//! Clients and gateways on real peers, in virtual time.

mod crowds;
mod hostile;
mod reading;
mod town;
