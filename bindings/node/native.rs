//! The bridge, for Node.js. `src/peer.ts` loads it.

use napi::bindgen_prelude::{Buffer, Env, Object, Result};
use napi_derive::napi;

/// A place for one peer.
#[napi]
pub struct Bridge(murmuration_bridge::Bridge);

#[napi]
impl Bridge {
    /// A bridge with no peer yet.
    #[napi(constructor)]
    pub fn new() -> Result<Self> {
        Ok(Self(murmuration_bridge::Bridge::new()?))
    }

    /// A promise of `[json, data]`, which keeps the event loop alive until it is settled.
    #[napi(catch_unwind)]
    pub fn call<'env>(&self, env: &'env Env, request: String, data: &[u8]) -> Result<Object<'env>> {
        let (deferred, promise) = env.create_deferred()?;
        self.0.call(&request, data, move |answer| {
            deferred.resolve(move |_| Ok((answer.json, Buffer::from(Vec::from(answer.data)))));
        });
        Ok(promise)
    }

    /// A call of the game layer.
    #[napi(catch_unwind)]
    pub fn game(&self, verb: String, request: String) -> String {
        self.0.game(&verb, &request)
    }
}

/// Builds a file of rules into `out`, or says what is wrong.
#[napi(catch_unwind)]
pub fn build_game(rules: String, out: String) -> Option<String> {
    let make = || Ok(murmuration_script::build(rules)?);
    let built = murmuration_script::build_into(out.as_ref(), make, murmuration_bridge::try_out);
    built.err().map(|it| it.to_string())
}
