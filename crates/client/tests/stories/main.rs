//! Clients and gateways on real peers, in virtual time.

mod crowds;
mod doubles;
mod games;
mod hostile;
mod known_issues;
mod modules;
mod namings;
mod publishing;
mod reading;
mod recoveries;
mod retries;
mod returns;
mod runs;
mod slow_lines;
mod tempo;
mod topics;
mod town;
