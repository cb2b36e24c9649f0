//! A program that exports the news loses none.

use std::time::Duration;

use murmuration::Node;
use murmuration_game::*;

use crate::support::*;

/// Handles the news of so many moves, and then stops without coming back. Returns their positions, and the cursor.
fn export(
    node: Node,
    after: Option<Cursor>,
    through: u64,
) -> Result<(Vec<u64>, Cursor), GameError> {
    let (mut game, mut rows) =
        (JsonSession::open(node, Opening { after, ..Opening::default() })?, Vec::new());
    while rows.last() < Some(&through) {
        if let News::Move { position, .. } = game.next_timeout(Duration::from_secs(90))?.unwrap() {
            rows.push(position.0);
        }
    }
    // Its rules run on meanwhile.
    std::thread::sleep(Duration::from_millis(300));
    Ok((rows, game.cursor()))
}

#[test]
fn a_game_that_is_far_behind_loads_the_newest_snapshot_unless_it_has_a_cursor() {
    let world = World::busy();
    let options = |name, contact| {
        let mut options = world.options(name, contact);
        options.retention_bytes = 1 << 30;
        options.world.lasting_contacts.extend(contact.map(|it: &Node| it.status().contact.into()));
        options
    };
    let mut ann: Player = Player::new(Node::start(options("ann", None)).unwrap());
    let host = ann.node().clone();
    ann.pay(0..10);
    until!(ann => ann.game.unsettled() == 0);
    let node = Node::start(options("bob", Some(&host))).unwrap();
    let (_, cursor) = export(node.clone(), None, 10).unwrap();
    node.stop().wait();

    // The move comes after the rounds that Bob checks, and before the events that he skips.
    let left_at = host.status().round;
    until!(ann => host.status().round > left_at + 100);
    ann.pay([1]);
    until!(ann => ann.game.unsettled() == 0);
    let paid_at = ann.game.position().0;
    let skipped = || host.status().checkpoint.filter(|it| it.position.0 > paid_at + 12_000);
    let noise = || Vec::from_iter((0..200).map(|_| host.publish(vec![0; 100])));
    until!(ann => (noise().into_iter().for_each(|it| drop(it.wait())), skipped().is_some()).1);
    let start = skipped().unwrap();
    let is_covered =
        || host.status().sealed_snapshot.is_some_and(|it| it.position >= start.position);
    until!(ann => (noise().into_iter().for_each(|it| drop(it.wait())), is_covered()).1);
    until!(ann => host.status().round > start.round + 200);

    let mut bob: Player = Player::new(Node::start(options("bob", Some(&host))).unwrap());
    until!(ann, bob => bob.game.is_ready() && bob.game.state().payments() == 11);
    assert!(bob.has_waited_for(Wait::Gap), "it has replayed everything");
    let node = bob.node().clone();
    drop(bob);
    assert_eq!(export(node, Some(cursor), paid_at).unwrap().0, [paid_at]);
}

#[test]
fn an_exporter_that_stops_while_it_catches_up_loses_no_news_and_with_a_cursor_repeats_none() {
    let world = World::hosted();
    let mut ann: Player = world.start("ann", None);
    ann.pay(0..10);
    until!(ann => ann.game.unsettled() == 0);
    let node = Node::start(world.options("bob", Some(ann.node()))).unwrap();
    let (_, first) = export(node.clone(), None, 10).unwrap();
    ann.pay(10..1200);
    until!(ann => ann.game.unsettled() == 0 && node.status().sealed_snapshot.is_some());

    for through in [400, 700] {
        assert_eq!(export(node.clone(), None, through).unwrap().0, Vec::from_iter(1..=through));
    }
    let (rows, last) = export(node.clone(), None, 1200).unwrap();
    assert!(rows[0] <= 701);
    let (rows, middle) = export(node.clone(), Some(first), 600).unwrap();
    assert_eq!(rows, Vec::from_iter(11..=600));
    let middle = middle.to_string().parse().unwrap();
    assert_eq!(
        export(node.clone(), Some(middle), 1200).unwrap(),
        (Vec::from_iter(601..=1200), last)
    );
    let other = format!("{}00000000", &middle.to_string()[..8]).parse().unwrap();
    assert!(matches!(export(node, Some(other), 1200), Err(GameError::NewsLost(_))));
}
