//! Events can be seen before they are final.

use std::collections::BTreeMap;

use murmuration_core::{MAX_PAYLOAD_BYTES, Tentative};

use crate::village::Village;

#[test]
fn each_event_is_tentative_first_with_the_id_that_it_is_delivered_with() {
    let (mut village, mut list, mut seen) = (Village::of(5), Tentative::default(), BTreeMap::new());
    village.publish(1, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
    for step in 0..600 {
        if step < 200 && step % 5 == 0 {
            village.publish(1 + step % 4, format!("bid {step}")).unwrap();
        }
        village.run(0.005);
        village.with(0, |peer, _| peer.update_tentative(&mut list));
        assert!(list.events.iter().all(|it| !list.is_decided(it.0)));
        seen.extend(list.events.clone());
    }
    assert_eq!((seen.len(), list.events.len()), (41, 0));
    assert!(village.houses[0].events.iter().map(|it| (it.id, it.payload.clone())).eq(seen));
}
