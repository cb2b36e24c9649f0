//! The list of members.

use murmuration_core::wire::{Frame, GameProfile, GameState, Line, Message};
use murmuration_core::{Answer, Duty, LedgerVersion, Listed, MAX_LISTED, Page, Phase, Position};

use crate::village::{Village, identity};

fn list(village: &mut Village, at: usize, page: Page) -> (Vec<Listed>, Option<Page>) {
    loop {
        let (listed, next) = village.with(at, |peer, now| peer.list_members(now, page));
        if listed.iter().all(|it| it.answer != Answer::Awaited) {
            return (listed, next.map(|from| Page { from, ..page }));
        }
        village.run(0.05);
    }
}

#[test]
fn it_shows_who_votes_who_lags_and_who_is_silent() {
    let mut village = crate::namings::hosted(&[0], 4);
    let game = GameProfile { state: GameState::Desync, version: Some(2), position: Position(7) };
    village.with(1, |peer, _| peer.describe_game(Some(game)));
    village.cut_power(3);
    village.isolate(&[2]);
    assert!(village.accepts(0, "missed"));
    village.run(2.0);
    village.cut.clear();
    village.censor = Some(Box::new(|_, to, datagram| {
        to == 2 && Frame::parse(datagram).any(|it| it != Ok(Frame::Message(Message::AskProfile)))
    }));
    let (listed, _) = list(&mut village, 0, Page::default());
    let [host, guest, behind, dead] =
        [0, 1, 2, 3].map(|at| listed.iter().find(|it| it.contact.id == identity(at).id()).unwrap());
    assert_eq!((host.duty, host.is_named), (Duty::Seat, true));
    assert_eq!((guest.duty, guest.is_named), (Duty::Follower, false));
    let Answer::Given { profile, positions_behind: 0, .. } = guest.answer else { panic!() };
    assert_eq!((profile.phase, profile.game), (Phase::Live, Some(game)));
    assert_eq!(profile.newest, LedgerVersion::NEWEST);
    let Answer::Given { lag, positions_behind: 1, .. } = behind.answer else { panic!() };
    assert!((1..4).contains(&lag.as_secs()), "{lag:?}");
    assert_eq!(dead.answer, Answer::Silent);
}

#[test]
fn its_pages_have_each_member_once_and_no_amount_of_looking_asks_more_than_a_hundred_at_a_time() {
    const SIZE: usize = 110;
    let mut village = Village::founded((LedgerVersion::NEWEST, Line::Strong), SIZE, 0, |_| {});
    village.run(1.0);
    village.wiretap = Some(0);
    let mut first = Some(Page { limit: usize::MAX, ..Page::default() });
    let mut pages = Vec::new();
    while let Some(page) = first {
        let (listed, next) = village.with(0, |peer, now| peer.list_members(now, page));
        assert!(listed.len() <= MAX_LISTED);
        first = next.map(|from| Page { from, ..page });
        pages.push(page);
    }
    for _ in 0..20 {
        village.run(0.025);
        pages
            .iter()
            .for_each(|&page| _ = village.with(0, |peer, now| peer.list_members(now, page)));
    }
    let sent = village.tapped.iter().filter(|it| it.0 == 0).flat_map(|it| Frame::parse(&it.2));
    let asked = sent.filter(|it| *it == Ok(Frame::Message(Message::AskProfile))).count();
    assert!((MAX_LISTED..=2 * MAX_LISTED).contains(&asked), "{asked}");

    village.wiretap = None;
    village.run(3.0);
    let all = Vec::from_iter(pages.into_iter().flat_map(|it| list(&mut village, 0, it).0));
    assert!(all.len() == SIZE && all.is_sorted_by(|a, b| a.contact.id < b.contact.id));
    assert!(all.iter().all(|it| matches!(it.answer, Answer::Given { .. })));
    assert!(all.iter().any(|it| it.duty == Duty::Hub) && all[0].line.is_some());
}
