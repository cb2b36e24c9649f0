//! A leaver takes nothing with it that those who stay need.

use crate::steps::HOST;
use crate::village::Village;

/// The host's last proofs are lost on the way, as any datagram may be. It must not go before the guest has them.
#[test]
fn a_lone_host_that_quits_stays_until_its_successor_has_its_last_rounds() {
    let mut stranded = Vec::new();
    for tenths in 10..100 {
        let mut village = Village::of(1);
        let guest = village.add(HOST);
        village.run(f64::from(tenths) / 10.0);
        village.with(HOST, |peer, now| peer.leave(now));
        let mut dice = fastrand::Rng::with_seed(tenths as u64);
        village.censor = Some(Box::new(move |_, _, _| dice.u8(..100) < 5));
        village.run(20.0);
        village.censor = None;
        village.run(20.0);
        assert!(village.houses[HOST].left, "after {tenths} tenths of a second");
        if !village.accepts(guest, "mine now") {
            println!("{tenths}: {}", village.with(guest, |peer, now| peer.status(now).reason));
            let erased = village.houses[HOST].off_roster;
            village.start(HOST, guest);
            village.run(60.0);
            let mended = village.accepts(guest, "and with the host back");
            println!("    the host's vote key was erased: {erased}; its return mends it: {mended}");
            stranded.push(tenths);
        }
    }
    assert_eq!(stranded, [0; 0], "the guest is stranded if the host quits after so many tenths");
}
