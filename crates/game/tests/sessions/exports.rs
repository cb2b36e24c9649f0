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
