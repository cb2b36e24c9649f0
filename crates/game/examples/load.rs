//! Times a session: `load PLOTS final|predicted`. Each package has the same in its `bench`.
//!
//! One peer makes 2,000 moves a second for 10 s, in frames of 16 ms. A tenth are refused, in the other languages
//! after they have changed the state.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use murmuration::{Node, Options};
use murmuration_game::{Context, Illegal, Rules, Session};

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Land(BTreeMap<u32, (String, u32)>);

fn argument(index: usize) -> String {
    std::env::args().nth(index).unwrap_or_default()
}

impl Rules for Land {
    /// A plot, and whether to refuse the move.
    type Move = (u32, bool);
    type Timer = ();

    fn start(&mut self, _: &mut Context) {
        self.0.extend(
            (0..argument(1).parse().expect("PLOTS")).map(|plot| (plot, ("nobody".into(), 0))),
        );
    }

    fn check(&self, _: &Context, &(_, is_bad): &(u32, bool)) -> Result<(), Illegal> {
        if is_bad { Err("no".into()) } else { Ok(()) }
    }

    fn apply(&mut self, ctx: &mut Context, (plot, _): (u32, bool)) {
        let (owner, price) = self.0.entry(plot).or_default();
        (*owner, *price) = (ctx.account[..8].into(), *price + 1);
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (plots, folder): (u32, _) = (argument(1).parse()?, tempfile::tempdir()?);
    let predicts = argument(2) == "predicted";
    let mut options = Options::host(folder.path(), |_, _| {})?;
    options.listen = "127.0.0.1:0".parse()?;
    let mut game = Session::<Land>::new(Node::start(options)?)?;
    while !game.is_ready() {
        game.next_timeout(Duration::from_secs(1))?;
    }
    let (start, mut made, mut frames) = (Instant::now(), 0, Vec::new());
    while made < 20_000 || game.unsettled() > 0 {
        let frame = Instant::now();
        while made < (start.elapsed().as_millis() as u32 * 2).min(20_000) {
            game.play(&(made * 7919 % plots, made % 10 == 0))?;
            made += 1;
        }
        game.update()?;
        std::hint::black_box(predicts.then(|| game.predicted()));
        frames.push(frame.elapsed().as_secs_f64() * 1e3);
        std::thread::sleep(Duration::from_millis(16).saturating_sub(frame.elapsed()));
    }
    assert_eq!(game.state().0.values().map(|it| it.1).sum::<u32>(), 18_000);
    frames.sort_by(f64::total_cmp);
    let [p99, max] = [frames.len() * 99 / 100, frames.len() - 1].map(|index| frames[index]);
    let (each, seconds) = (frames.iter().sum::<f64>() / 20.0, start.elapsed().as_secs_f64());
    println!("{each:.0} us a move, frames p99 {p99:.0} ms, max {max:.0} ms, {seconds:.1} s");
    Ok(())
}
