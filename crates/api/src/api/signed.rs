//! Requests that are [signed with the token](crate::proof), and do not hold it.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::Body;
use axum::extract::Request;
use futures_util::{StreamExt, stream};
use ring::digest::{Context, SHA256};

use crate::arrivals::Caller;
use crate::proof::Prover;

/// How many used nonces are remembered. Older ones count as used.
const REMEMBERED: usize = 1 << 16;

/// The nonces of one run. Each lets in one request, so a go-between cannot send one again.
pub(super) struct Nonces {
    run: String,
    issued: AtomicU64,
    used: Mutex<BTreeSet<u64>>,
}

impl Nonces {
    pub fn new() -> Result<Self, getrandom::Error> {
        let mut run = [0; 16];
        getrandom::fill(&mut run)?;
        Ok(Self { run: hex::encode(run), issued: AtomicU64::new(0), used: Mutex::default() })
    }

    /// A nonce says when it was given to its `request`, so that a call which is delayed on its way is known as old.
    pub fn issue(&self, request: &Request) -> String {
        let epoch = request.extensions().get().map_or(0, Caller::epoch);
        format!("{}-{}-{epoch}", self.run, self.issued.fetch_add(1, Ordering::Relaxed))
    }

    fn spend(&self, nonce: &str) -> Option<()> {
        let number = nonce.strip_prefix(&self.run)?.strip_prefix('-')?.parse().ok()?;
        let mut used = self.used.lock().ok()?;
        // A number that was never issued would push the true ones out.
        if number >= self.issued.load(Ordering::Relaxed) || !used.insert(number) {
            return None;
        }
        (used.len() <= REMEMBERED || used.pop_first() != Some(number)).then_some(())
    }

    /// Checks a request's credentials. Reading its body then fails unless that is the one that was signed.
    pub fn admit(&self, prover: &Prover, credentials: &str, request: &mut Request) -> Option<()> {
        let [nonce, digest, _] = Vec::from_iter(credentials.split(' ')).try_into().ok()?;
        let right = prover.credentials(nonce, digest, request);
        // Hashes compare in constant time.
        (blake3::hash(right.as_bytes()) == blake3::hash(credentials.as_bytes())).then_some(())?;
        let (nonce, epoch) = nonce.rsplit_once('-')?;
        self.spend(nonce)?;
        if let Some(caller) = request.extensions().get::<Caller>() {
            caller.date_back(epoch.parse().ok()?);
        }
        *request.body_mut() = checked(std::mem::take(request.body_mut()), digest.into());
        Some(())
    }
}

/// The same body, which ends in an error if it has another digest. Every handler reads to the end before it acts.
fn checked(body: Body, digest: String) -> Body {
    let state = (body.into_data_stream(), Context::new(&SHA256), digest);
    Body::from_stream(stream::try_unfold(
        state,
        async |(mut chunks, mut hash, digest)| match chunks.next().await.transpose()? {
            Some(chunk) => {
                hash.update(&chunk);
                Ok(Some((chunk, (chunks, hash, digest))))
            }
            None if hex::encode(hash.finish()) == digest => Ok(None),
            None => Err(axum::Error::new("another body was signed")),
        },
    ))
}
