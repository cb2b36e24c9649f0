//! Newcomers that are given each other as contacts.

use murmuration_core::Phase;

use crate::liars::counterfeit_disk;
use crate::steps::HOST;
use crate::village::{Village, identity};

fn add(village: &mut Village, contacts: &[usize]) -> usize {
    village.more_contacts = contacts[1..].to_vec();
    village.add(contacts[0])
}

#[test]
fn servers_join_that_are_each_given_all_the_others() {
    for (size, apart, knows_the_founding) in [
        (3, 0.0, false),
        (3, 8.0, true),
        (4, 0.0, true),
        (7, 0.0, false),
        (7, 1.3, true),
        (12, 0.2, false),
    ] {
        let (mut village, all) = (Village::of(1), Vec::from_iter(0..size));
        let founding = village.with(HOST, |peer, _| peer.founding()).unwrap();
        assert!(village.accepts(HOST, "first"));
        for _ in 1..size {
            let server = add(&mut village, &all);
            if knows_the_founding {
                village
                    .with(server, |it, _| it.expect_founding(founding, Some(identity(HOST).id())));
            }
            village.run(apart);
        }
        village.run(30.0);
        for server in 1..size {
            assert_eq!(village.phase(server), Phase::Live, "{size}: {}", village.reason(server));
            assert_eq!(village.story(server), ["first"]);
        }
    }
}

/// A true world of peers 1 and 2, and a founder that serves a made-up one.
fn with_a_lying_founder() -> Village {
    let mut village = Village::of(3);
    village.swap_disk(HOST, counterfeit_disk());
    village.isolate(&[HOST]);
    village.start(HOST, HOST);
    village
}

#[test]
fn they_wait_for_every_other_contact_that_any_of_them_has() {
    let (first, second, third, honest) = (3, 4, 5, 1);
    for (is_known_to_all, is_heard) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut village = with_a_lying_founder();
        if !is_heard {
            (first..=third).for_each(|to| village.cut.extend([(1, to), (2, to)]));
        }
        let more = if is_known_to_all { honest } else { HOST };
        add(&mut village, &[HOST, second, more]);
        add(&mut village, &[HOST, third, more]);
        add(&mut village, &[HOST, first, honest]);
        village.run(60.0);
        assert!((first..=third).all(|it| village.story(it).is_empty()));
    }
}
