//! Clients on real sockets.

use std::time::Duration;

use murmuration::client::{Config, Identity, Item, Reading, Start, Topics, Transports};
use murmuration::{Client, Delivery, Link, Node, Options, Position, Post, Ticket};
use tokio::time::timeout;

use crate::support::{Game, publish, until};

async fn host(folder: &std::path::Path) -> Node {
    let mut options = Options::host(folder, |_, _| {}).unwrap();
    options.listen = "127.0.0.1:0".parse().unwrap();
    options.gateway = Some(options.listen);
    let node = Node::spawn(options).await.unwrap();
    node.live().await.unwrap();
    node
}

async fn next_event(client: &Client) -> Item {
    loop {
        match client.next().await.unwrap() {
            Reading::Item(Item { delivery: Delivery::Time(_), .. }) => {}
            Reading::Item(item) => return item,
            Reading::Snapshot { .. } => panic!("none was asked for"),
        }
    }
}

#[tokio::test]
async fn clients_publish_by_either_transport_and_get_a_members_items_through_its_restart() {
    let story = async {
        let folder = tempfile::tempdir().unwrap();
        let mut node = host(folder.path()).await;
        let post = Post { topic: "ore".parse().ok(), payload: vec![7; 16_384].into() };
        let ways = [
            (Transports::Encrypted, None),
            (Transports::WebSocket, Topics::new(post.topic.clone()).ok()),
        ];
        let clients = ways.map(|(way, topics)| {
            let (link, identity) = (node.link().unwrap(), Identity::from_secret([way as u8; 32]));
            Client::spawn(
                Config { link, identity, start: Start::After(Position(0).into()), topics },
                way,
            )
        });
        for _ in 0..2 {
            for client in &clients {
                client.publish(post.clone(), None).unwrap().await.unwrap();
            }
            node.stop().await;
            node = host(folder.path()).await;
        }
        let mut stream = node.subscribe(Position(0));
        while stream.position() < Position(4) {
            let delivery @ Delivery::Event(_) = stream.next().await.unwrap() else { continue };
            let item = Item { delivery, time: stream.time(), place: stream.bookmark() };
            for client in &clients {
                assert!(next_event(client).await == item);
            }
        }
        node.stop().await;
    };
    timeout(Duration::from_secs(120), story).await.unwrap();
}

#[tokio::test]
async fn a_ticket_gives_a_client_the_history_of_its_trustees() {
    let folder = tempfile::tempdir().unwrap();
    let node = host(folder.path()).await;
    let wait = async {
        while node.ticket().mark.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.unwrap();
    let passed_on: Ticket = node.ticket().to_string().parse().unwrap();
    let link: Link = passed_on.to_string().parse().unwrap();
    assert_eq!(link.history, Some(node.status().history));
    node.stop().await;
}

#[test]
fn a_gateway_with_no_game_serves_the_sealed_snapshot_and_holds_none_as_its_own() {
    let game = Game::new(100);
    let ann = game.start("ann", None);
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    options.join.push(ann.status().contact.into());
    (options.follow_only, options.gateway) = (true, "127.0.0.1:0".parse().ok());
    let bob = game.run(options);
    until(|| bob.publish("hello").wait().is_ok());
    publish(&ann, &["a move"]);
    ann.put_snapshot(Position(1), "the state").wait().unwrap();
    until(|| bob.status().sealed_snapshot.is_some());
    let story = async {
        for topics in [Topics::new("ore".parse().ok()).ok(), None] {
            let (link, identity) = (bob.link().unwrap(), Identity::from_secret([7; 32]));
            let config = Config { link, identity, start: Start::Snapshot(Position(0)), topics };
            let visit = || Client::spawn(config.clone(), Transports::WebSocket);
            while !matches!(visit().next().await, Ok(Reading::Snapshot { .. })) {}
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { timeout(Duration::from_secs(60), story).await }).unwrap();
    assert_eq!(bob.snapshots(), []);
}
