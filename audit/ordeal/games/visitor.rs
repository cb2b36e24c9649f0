//! A client that does what its input says, and prints what it is told. `../visitors.py` has the words.

use std::io::stdin;

use murmuration::client::{Config, Ended, Identity, Item, Reading, Start, Topics, Transports};
use murmuration::{Client, Delivery, Gap, Post, PublishError};
use tokio::runtime::Handle;

fn obey(client: &Client, runtime: &Handle, line: &str) {
    let [number, key, topic, text] = Vec::from_iter(line.splitn(4, ' '))[..] else {
        panic!("not a call: {line}")
    };
    let post = Post { topic: topic.parse().ok(), payload: text.to_owned().into() };
    let call = client.publish(post, (key != "-").then_some(key.as_bytes()));
    let number = number.to_owned();
    let Ok(call) = call else { return println!("{number} refused") };
    runtime.spawn(async move {
        match call.await {
            Ok(receipt) => println!("{number} delivered {}", receipt.position),
            Err(PublishError::Unknown) => println!("{number} unknown"),
            Err(_) => println!("{number} refused"),
        }
    });
}

fn show(Item { delivery, time, place }: Item) {
    let (position, time_ms) = (place.position, time.as_millis());
    match delivery {
        Delivery::Event(it) => {
            println!("event {place} {position} {time_ms} {} {}", it.id, hex::encode(it.payload))
        }
        Delivery::Presence(it) => println!("presence {place} {position} {time_ms} {}", it.peer),
        Delivery::Gap(Gap::Lost { after, .. }) => {
            println!("gap {place} {position} {time_ms} {after}")
        }
        _ => {}
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, link, number, way, topic, place @ ..] = &arguments[..] else {
        return Err("expected LINK NUMBER udp|tcp TOPIC|- [PLACE]".into());
    };
    let identity = Identity::from_secret([number.parse()?; 32]);
    println!("{}", identity.id());
    let start = Start::After(place.first().map(|it| it.parse()).transpose()?.unwrap_or_default());
    let topics = Topics::new(topic.parse()).ok().filter(|_| topic != "-");
    let transports = if way == "udp" { Transports::Encrypted } else { Transports::WebSocket };
    let client = Client::spawn(Config { link: link.parse()?, identity, start, topics }, transports);
    client.allow_gaps();
    client.ignore_time();
    let (caller, runtime) = (client.clone(), Handle::current());
    std::thread::spawn(move || {
        stdin().lines().map_while(Result::ok).for_each(|line| obey(&caller, &runtime, &line))
    });
    let watched = client.clone();
    tokio::spawn(async move {
        loop {
            eprintln!("{:?}", watched.status());
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
    });
    loop {
        match client.next().await {
            Ok(Reading::Item(item)) => show(item),
            Ok(Reading::Snapshot { .. }) => return Err("no snapshot was asked for".into()),
            Err(Ended::GivenUp(stands)) => break println!("given_up {stands}"),
            Err(ended) => return Err(ended.into()),
        }
    }
    Ok(())
}
