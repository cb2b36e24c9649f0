//! Every call ends.

use std::cell::Cell;
use std::rc::Rc;

use murmuration_core::wire::{Frame, Header, Message};
use murmuration_core::{Phase, Round};

use crate::village::Village;

const EVENT: &[u8] = b"unlucky";

/// The world stalls each time that the call is stamped, and its parcel is lost.
#[test]
fn a_call_is_stamped_again_after_one_stall_and_refused_after_the_next() {
    let mut village = Village::of(4);
    village.houses[0].expired = Some(Vec::new());
    let stamped = Rc::new(Cell::new(Round(0)));
    let noted = stamped.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Ball(_, parcel) = *frame
            && parcel.windows(EVENT.len()).any(|it| it == EVENT)
        {
            noted.set(noted.get().max(Header::peek(parcel).unwrap().round));
            *frame = Frame::Have(Round(0), Vec::new());
        }
    }));
    let ticket = village.publish(0, EVENT).unwrap();
    let (mut stalls, mut last) = (0, Round(0));
    while village.houses[0].expired != Some(vec![ticket]) {
        village.run(0.01);
        if std::mem::replace(&mut last, stamped.get()) < last {
            stalls += 1;
            assert!(stalls <= 2, "the call was stamped a third time");
            village.isolate(&[0, 1]);
            village.run(4.5);
            village.cut.clear();
        }
    }
    assert_eq!(stalls, 2);
    village.forger = None;
    village.settle();
    assert!(village.accepts(0, "lucky"));
    village.assert_one_world(0..4);
    assert_eq!(village.story(0), ["lucky"]);
}

/// Seats repeat their votes ever more rarely, so a stall outlasts its cause.
#[test]
#[should_panic(expected = "it holds after the fault has ended")]
fn known_issue_a_peer_that_is_live_when_a_stall_is_mended_may_yet_hold() {
    let mut village = Village::of(5);
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Message(Message::Vote { .. } | Message::Sum(_)) = frame {
            *frame = Frame::Have(Round(0), Vec::new());
        }
    }));
    village.publish(0, "caught").unwrap();
    village.run(2.5);
    village.forger = None;
    assert_eq!(village.phase(0), Phase::Live);
    for _ in 0..50 {
        village.run(0.1);
        assert_eq!(village.phase(0), Phase::Live, "it holds after the fault has ended");
    }
}
