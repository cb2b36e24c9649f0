//! Clients on real sockets.

use std::time::Duration;

use murmuration::client::{Config, Identity, Item, Reading, Start, Topics, Transports};
use murmuration::{Client, Delivery, Node, Options, Position, Post};
use tokio::time::timeout;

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
