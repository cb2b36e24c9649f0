# A Rust client panicked at `wss://` gateways

**Found by** an independent model that tested the packages in real browsers and programs.

**How it showed.** In a program that also used `rustls` with its default features, every dial panicked.

**The cause.** `rustls` had to choose between two providers.

**The fix.** The client names its provider.

**The test** is `crates/murmuration/tests/client_tls.rs`. It installs a useless default provider, which spares the workspace a build of the second.
