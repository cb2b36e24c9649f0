//! Loops over seeds that use several cores, and fail just as a plain loop would.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Mutex;

/// The runs that are under way when one fails are wasted, and most known issues fail within a few seeds.
const MOST_AT_ONCE: usize = 4;

/// Calls `test` with each seed. The panic of the earliest seed that fails is passed on, and no other.
pub fn each_seed(seeds: impl Iterator<Item = u64> + Send, test: impl Fn(u64) + Sync) {
    let (seeds, panics) = (Mutex::new(seeds.enumerate()), Mutex::new(BTreeMap::new()));
    let next = || {
        let all_passed = panics.lock().unwrap().is_empty();
        all_passed.then(|| seeds.lock().unwrap().next())?
    };
    let work = || {
        while let Some((index, seed)) = next() {
            if let Err(panic) = catch_unwind(AssertUnwindSafe(|| test(seed))) {
                panics.lock().unwrap().insert(index, (seed, panic));
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..rayon::current_num_threads().min(MOST_AT_ONCE) {
            scope.spawn(work);
        }
    });
    if let Some((_, (seed, panic))) = panics.into_inner().unwrap().pop_first() {
        println!("the earliest seed that fails is {seed}");
        resume_unwind(panic);
    }
}
