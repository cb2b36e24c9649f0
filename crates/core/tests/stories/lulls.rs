//! A late certificate in a quiet world with hubs. It must not wake the world, or set off more votes.

use std::cell::RefCell;
use std::rc::Rc;

use murmuration_core::wire::Frame;

use crate::village::Village;

const SIZE: usize = 100;

fn idle_town(seed: u8) -> Village {
    let mut village = Village::on_strong_lines(SIZE, seed, |_| {});
    village.settle();
    village.run(5.0);
    village
}

#[test]
fn seats_that_miss_a_quiet_batchs_certificates_suggest_nothing() {
    for seed in 0..3 {
        let mut village = idle_town(seed);
        let (parcels, heals) = (Rc::new(RefCell::new(0)), village.now.0 + 3_000_000);
        let seen = parcels.clone();
        village.censor = Some(Box::new(move |now, to, datagram| {
            let frames = || Frame::parse(datagram).flatten();
            *seen.borrow_mut() += frames().filter(|it| matches!(it, Frame::Ball(..))).count();
            to % 4 == 0 && now.0 < heals
        }));
        village.run(6.0);
        assert_eq!(parcels.take(), 0, "seed {seed}");
        assert!(village.accepts(0, "awake"));
    }
}
