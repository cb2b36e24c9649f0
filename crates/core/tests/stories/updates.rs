//! Worlds that move from one version of the ledger to the next while they run.

use murmuration_core::wire::Line;
use murmuration_core::{LedgerVersion, MAX_PAYLOAD_BYTES};

use crate::village::Village;

fn version(village: &mut Village, index: usize) -> LedgerVersion {
    village.with(index, |peer, now| peer.status(now).ledger_version)
}

/// Publishes enough for a checkpoint.
fn pass_a_checkpoint(village: &mut Village) {
    for _ in 0..40 {
        village.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        village.run(0.3);
    }
}

#[test]
fn a_world_of_version_0_moves_on_by_itself_and_a_newcomer_replays_both_versions() {
    let mut village = Village::founded((LedgerVersion::V0, Line::Weak), 4, 0, |_| {});
    assert_eq!(version(&mut village, 0), LedgerVersion::V0);
    village.run(1.0);
    assert!(village.accepts(1, "before"));
    // The next version is fixed by now, and has not begun.
    village.run(3.0);
    village.kill(2);
    village.start(2, 0);
    assert_eq!(version(&mut village, 2), LedgerVersion::V0);
    village.settle();
    let founding = village.with(0, |peer, now| peer.status(now).checkpoint).unwrap();
    pass_a_checkpoint(&mut village);
    village.kill(3);
    village.start(3, 0);
    village.trusts.insert(4, founding);
    village.add(0);
    village.settle();
    assert!(village.accepts(4, "after"));
    assert_eq!(village.story(4)[0], "before");
    village.assert_one_world(0..5);
    (0..5).for_each(|it| assert_eq!(version(&mut village, it), LedgerVersion::NEWEST));
}
