//! Scratch switches.
#![allow(clippy::all, missing_docs)]
macro_rules! x {
    ($n:literal, $d:expr) => {{
        static V: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("X_", $n)).ok().map_or($d as f64, |v| v.parse().unwrap())
        });
        *V
    }};
}
pub static H: std::sync::Mutex<std::collections::BTreeMap<&'static str, Vec<u16>>> =
    std::sync::Mutex::new(std::collections::BTreeMap::new());
pub fn hist(name: &'static str, d: std::time::Duration) {
    if x!("hist", 1) > 0.0 {
        H.lock().unwrap().entry(name).or_default().push(d.as_millis() as u16);
    }
}
pub fn dump() {
    if x!("votes", 0) > 0.0 {
        return dump4();
    }
    dump3();
    if x!("series", 0) > 0.0 {
        return;
    }
    dump2();
    for (k, v) in H.lock().unwrap().iter_mut() {
        v.sort();
        let q = |p: f64| v[((v.len() - 1) as f64 * p) as usize];
        println!(
            "DBG {k} n{} 10:{} 50:{} 75:{} 90:{} 99:{}",
            v.len(),
            q(0.1),
            q(0.5),
            q(0.75),
            q(0.9),
            q(0.99)
        );
    }
}
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
thread_local! { static L: std::cell::RefCell<([u64; 24], u32)> = const { std::cell::RefCell::new(([0; 24], 0)) }; }
pub static C: [AtomicU64; 24] = [const { AtomicU64::new(0) }; 24];
pub fn add(i: usize, n: usize) {
    L.with_borrow_mut(|(l, k)| {
        l[i] += n as u64;
        *k += 1;
        if *k > 3000 {
            *k = 0;
            for (c, v) in C.iter().zip(l.iter_mut()) {
                c.fetch_add(std::mem::take(v), Relaxed);
            }
        }
    })
}
pub fn sent(d: &[u8]) {
    use crate::wire::{Frame, Message};
    let mut first = None;
    let mut b = Vec::new();
    for f in Frame::parse(d).flatten() {
        let i = match &f {
            Frame::Heartbeat(_) => 0,
            Frame::Ball(0, _) => 1,
            Frame::Ball(..) => 2,
            Frame::Have(..) => 3,
            Frame::Want(..) => 4,
            Frame::Probe(..) | Frame::ProbeAck(..) => 5,
            Frame::Message(Message::Proof(_) | Message::Certificate(_)) => 6,
            Frame::Message(Message::Vote { .. } | Message::Sum(_)) => 7,
            Frame::Message(Message::Draft(_) | Message::Admitted(..)) => 8,
            _ => 9,
        };
        b.clear();
        f.write(&mut b);
        add(i, b.len());
        first = Some(match (first, i) {
            (Some(f @ (1 | 2)), _) => f,
            (_, i @ (1 | 2)) => i,
            (Some(f), _) => f,
            (None, i) => i,
        });
    }
    add(10 + first.unwrap_or(9), 66);
}
pub fn dump2() {
    let n = ["beat", "ball0", "ball", "have", "want", "probe", "proof", "vote", "draft", "other"];
    let p = C[20].load(Relaxed) as f64 / x!("unit", 1.48);
    print!("DBG bytes+hdr");
    for i in 0..10 {
        print!(
            " {} {:.2}+{:.2}",
            n[i],
            C[i].load(Relaxed) as f64 / p,
            C[10 + i].load(Relaxed) as f64 / p
        );
    }
    println!(" dup {:.2}", C[21].load(Relaxed) as f64 / p);
}
pub static S: std::sync::Mutex<std::collections::BTreeMap<(&'static str, u64), (f64, f64)>> =
    std::sync::Mutex::new(std::collections::BTreeMap::new());
pub fn series(round: u64, vals: &[(&'static str, f64)]) {
    if x!("series", 0) > 0.0 {
        let mut s = S.lock().unwrap();
        for (n, v) in vals {
            let e = s.entry((n, round / x!("series", 0) as u64)).or_default();
            e.0 += v;
            e.1 += 1.0;
        }
    }
}
pub fn dump3() {
    let mut last = "";
    for ((n, r), (a, b)) in S.lock().unwrap().iter() {
        if *n != last {
            print!("\nDBG {n}@{r}");
            last = n;
        }
        print!(" {:.0}", a / b);
    }
    println!();
}
pub static D: std::sync::Mutex<
    std::collections::BTreeMap<u64, (u32, std::collections::BTreeMap<(bool, u8), u32>, u32)>,
> = std::sync::Mutex::new(std::collections::BTreeMap::new());
pub fn vote(round: u64, v: Option<(bool, u8)>, attempt: u32, ms: u32) {
    if x!("votes", 0) > 0.0 {
        let mut d = D.lock().unwrap();
        let e = d.entry(round).or_default();
        e.0 = e.0.max(attempt);
        if e.2 == 0 {
            e.2 = ms;
        }
        if let Some(v) = v {
            *e.1.entry(v).or_default() += 1;
        }
    }
}
pub fn dump4() {
    print!("DBG votes");
    let mut n = 0;
    for (r, (a, m, ms)) in
        D.lock().unwrap().iter().filter(|(_, e)| e.0 > 0 || (e.2 > 640 && e.1.len() > 1))
    {
        n += 1;
        if n > 25 {
            break;
        }
        let mut v = Vec::from_iter(m.iter().map(|(k, c)| (*c, k.0)));
        v.sort();
        v.reverse();
        print!(" r{r}a{a}@{ms}:");
        for (c, d) in v.iter().take(4) {
            print!("{c}{}", if *d { "d" } else { "s" });
        }
    }
    println!();
}
