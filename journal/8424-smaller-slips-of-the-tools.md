# 8424. Smaller slips of the tools

**Found by** two independent models, which tested the operator's tools and the clients.

| Fault | Fix | Test |
|---|---|---|
| `world new --out market --game NEW.wasm` replaced `market.wasm` | Another file of that name is refused before anything is written | `a_new_world_replaces_no_other_module` |
| A host that was restored from before a patch said that the world had never had that module | It says what its directory knows, and how to start. It cannot know more until it has caught up, and a host with rules that nobody activated should still fail at once | `a_host_starts_again_with_any_module_that_its_world_has_had_and_with_no_other` |
| After `import * as prices from "./prices.json"`, each price was undefined | Any use but `prices.default` is refused with its line | `what_would_mean_something_else_is_refused_with_its_line` |
| `data = "~/peer"` in a settings file gave another identity in each working folder | It is refused. Expanding it would silently change the identity of a peer that has run | The bad settings in [`commands.rs`](../crates/cli/tests/daemon/commands.rs) |
| `roots --ticket` printed a ticket that was cut short, with its secret | The command parses it, as `join` does | The cut ticket in [`friends.rs`](../crates/cli/tests/daemon/friends.rs) |
