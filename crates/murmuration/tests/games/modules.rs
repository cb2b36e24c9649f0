//! A world that carries its rules.

use std::fs;
use std::path::{Path, PathBuf};

use murmuration::client::{Config, Identity, Start, Transports};
use murmuration::*;

use crate::support::{Game, PATIENCE, answer, until};

fn module(seed: u8) -> (Bytes, [u8; 32]) {
    let mut bytes = vec![0; 1_200_000];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes[..4].copy_from_slice(b"\0asm");
    let hash = blake3::hash(&bytes).into();
    (bytes.into(), hash)
}

fn file_of(dir: &Path, hash: [u8; 32]) -> PathBuf {
    dir.join(format!("modules/{}.wasm", hex::encode(hash)))
}

fn start(mut options: Options, game: Option<Bytes>) -> Result<Node, StartError> {
    options.listen = "127.0.0.1:0".parse().unwrap();
    (options.search_lan, options.no_port_mapping) = (false, true);
    (options.game, options.gateway) = (game.map(Into::into), Some(options.listen));
    let node = Node::start(options)?;
    answer(node.live()).unwrap();
    Ok(node)
}

fn host(dir: &Path, game: Option<Bytes>) -> Result<Node, StartError> {
    start(Options::host(dir, |world, _| world.round_ms = 20)?, game)
}

fn join(host: &Node, dir: &Path) -> Node {
    let ticket = host.ticket().to_string().parse().unwrap();
    start(Options::join(&ticket, dir).unwrap(), None).unwrap()
}

#[test]
fn a_guest_and_its_client_get_the_founding_module_and_a_patch_with_only_a_ticket() {
    let (dir, (first, hash), (patch, patch_hash)) =
        (tempfile::tempdir().unwrap(), module(1), module(2));
    let ann = host(&dir.path().join("ann"), Some(first.clone())).unwrap();
    let bob = join(&ann, &dir.path().join("bob"));
    assert_eq!((bob.world().module(), bob.world().rules_name()), (Some(hash), ""));
    until(|| stored_module(&dir.path().join("bob"), hash).unwrap() == Some(first.clone()));
    let early = bob.fetch_module(patch_hash);
    assert_eq!(answer(ann.keep_module(patch.clone())).unwrap(), patch_hash);
    assert_eq!(answer(early).unwrap(), patch);
    let link = bob.link().unwrap();
    ann.stop().wait();
    murmuration::runtime().unwrap().block_on(async {
        let identity = Identity::from_secret([7; 32]);
        let config = Config { link, identity, start: Start::Recent, topics: None };
        let client = Client::spawn(config, Transports::WebSocket);
        for (bytes, hash) in [(first, hash), (patch, patch_hash)] {
            let fetched = tokio::time::timeout(PATIENCE, client.fetch_module(hash)).await;
            assert!(fetched.unwrap().unwrap() == bytes);
        }
    });
}

#[test]
fn a_host_starts_again_with_any_module_that_its_world_has_had_and_with_no_other() {
    let (dir, first, patch) = (tempfile::tempdir().unwrap(), module(1).0, module(2).0);
    let refusal = |game: Bytes| host(dir.path(), Some(game)).unwrap_err();
    assert_eq!(refusal("export default".into()).code(), ErrorCode::InvalidFile);
    assert_eq!(
        refusal([&first[..], &vec![0; MAX_MODULE_BYTES]].concat().into()).code(),
        ErrorCode::TooLarge
    );
    host(dir.path(), Some(first.clone())).unwrap().stop().wait();
    assert!(refusal(patch.clone()).to_string().contains("game activate"));
    // It may be a backup from before that patch, so it cannot speak for the world.
    assert!(refusal(patch.clone()).to_string().contains("this data directory has never held"));
    let node = host(dir.path(), None).unwrap();
    let name = node.world_name();
    answer(node.keep_module(patch.clone())).unwrap();
    node.stop().wait();
    for game in [first, patch] {
        let node = host(dir.path(), Some(game)).unwrap();
        assert_eq!(node.world_name(), name);
        node.stop().wait();
    }
}

/// A module as some release builds it from one file.
fn built(release: u8, code: &str) -> Bytes {
    let parts = [&b"<murmuration>"[..], &[release], b"", b"game.js", code.as_bytes(), &[release]];
    let parts = parts.map(|it| [&(it.len() as u32).to_le_bytes(), it, &[0]].concat()).concat();
    let section = [&b"\x12murmuration-source"[..], &parts].concat();
    [&b"\0asm\x01\0\0\0"[..], &[1, 1, release, 0, section.len() as u8], &section].concat().into()
}

#[test]
fn a_host_starts_again_with_what_another_release_builds_from_the_same_files() {
    let dir = tempfile::tempdir().unwrap();
    let node = host(dir.path(), Some(built(1, "founding"))).unwrap();
    let world = node.world().clone();
    answer(node.keep_module(built(1, "patch"))).unwrap();
    node.stop().wait();
    for game in [built(2, "founding"), built(2, "patch")] {
        let node = host(dir.path(), Some(game)).unwrap();
        assert_eq!(*node.world(), world);
        node.stop().wait();
    }
    assert_eq!(fs::read_dir(dir.path().join("modules")).unwrap().count(), 2);
    assert_eq!(
        host(dir.path(), Some(built(2, "other"))).unwrap_err().code(),
        ErrorCode::OtherRules
    );
}

#[test]
#[cfg(unix)]
fn a_start_writes_its_module_again_only_if_that_is_damaged() {
    use std::os::unix::fs::MetadataExt;
    let (dir, (game, hash)) = (tempfile::tempdir().unwrap(), module(1));
    let file = file_of(dir.path(), hash);
    let file_after_a_start = || {
        host(dir.path(), Some(game.clone())).unwrap().stop().wait();
        assert!(fs::read(&file).unwrap() == game);
        fs::metadata(&file).unwrap().ino()
    };
    assert_eq!(file_after_a_start(), file_after_a_start());
    fs::write(&file, "damaged").unwrap();
    file_after_a_start();
}

#[test]
fn a_world_that_has_run_without_a_module_keeps_its_identity() {
    let dir = tempfile::tempdir().unwrap();
    let node = host(dir.path(), None).unwrap();
    let name = node.world_name();
    node.stop().wait();
    assert_eq!(host(dir.path(), Some(module(1).0)).unwrap_err().code(), ErrorCode::OtherRules);
    assert_eq!(host(dir.path(), None).unwrap().world_name(), name);
}

#[test]
fn a_module_goes_with_a_name_for_the_rules_and_with_certificates() {
    let (dir, (bytes, hash)) = (tempfile::tempdir().unwrap(), module(1));
    let settings = WorldSettings {
        rules: Some("chess 2".into()),
        certified: Some(true),
        ..Default::default()
    };
    for _ in 0..2 {
        let mut options = Options::host(dir.path(), |it, _| settings.clone().apply(it)).unwrap();
        options.rules = settings.rules.clone();
        let node = start(options, Some(bytes.clone())).unwrap();
        assert_eq!((node.world().rules_name(), node.world().module()), ("chess 2", Some(hash)));
        node.stop().wait();
    }
}

#[test]
fn a_world_file_is_founded_only_with_its_module_which_is_found_beside_it() {
    let (dir, (bytes, hash)) = (tempfile::tempdir().unwrap(), module(1));
    let (path, beside) = (dir.path().join("world"), dir.path().join("world.wasm"));
    let world = WorldFile::create_for_game(&path, &bytes, |_| {}).unwrap();
    let mut options = Options::new(world, dir.path().join("ann"));
    options.found = true;
    assert!(start(options.clone(), Some(module(2).0)).is_err());
    fs::rename(&beside, dir.path().join("away")).unwrap();
    let refusal = start(options.clone(), None).unwrap_err();
    assert!(matches!(refusal, StartError::Module(ModuleError::NeededToFound)));
    fs::rename(dir.path().join("away"), &beside).unwrap();
    assert_eq!(answer(start(options, None).unwrap().fetch_module(hash)).unwrap(), bytes);
}

#[test]
fn a_new_world_replaces_no_other_module() {
    let dir = tempfile::tempdir().unwrap();
    let (path, beside) = (dir.path().join("world"), dir.path().join("world.wasm"));
    fs::write(&beside, module(1).0).unwrap();
    let refusal = WorldFile::create_for_game(&path, &module(2).0, |_| {}).unwrap_err();
    assert!(matches!(refusal, FileError::Exists(it) if it == beside) && !path.exists());
    WorldFile::create_for_game(&path, &module(1).0, |_| {}).unwrap();
    assert!(fs::read(beside).unwrap() == module(1).0);
}

#[test]
fn a_world_in_memory_comes_to_name_its_game_and_starts_again_with_the_same_options() {
    let (game, (bytes, hash)) = (Game::new(20), module(1));
    let mut options = Options::new(game.world.clone(), game.dir.path());
    options.found = true;
    for _ in 0..2 {
        let node = start(options.clone(), Some(bytes.clone())).unwrap();
        assert_eq!(node.world().module(), Some(hash));
        node.stop().wait();
    }
}

#[test]
fn a_damaged_or_deleted_module_is_fetched_again() {
    let (dir, (bytes, hash)) = (tempfile::tempdir().unwrap(), module(1));
    let ann = host(&dir.path().join("ann"), Some(bytes.clone())).unwrap();
    let bob = join(&ann, &dir.path().join("bob"));
    answer(bob.fetch_module(hash)).unwrap();
    let file = file_of(&dir.path().join("ann"), hash);
    let mut flipped = bytes.to_vec();
    flipped[700_000] ^= 1;
    for damaged in [Some(&flipped[..]), Some(&bytes[..1000]), None] {
        damaged.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
        assert!(answer(ann.fetch_module(hash)).unwrap() == bytes);
        assert!(fs::read(&file).unwrap() == bytes);
    }
}

#[test]
fn a_module_that_rots_while_it_is_served_is_set_aside_and_not_sent() {
    let (dir, (bytes, hash)) = (tempfile::tempdir().unwrap(), module(1));
    let ann = host(&dir.path().join("ann"), None).unwrap();
    let bob = join(&ann, &dir.path().join("bob"));
    answer(ann.keep_module(bytes.clone())).unwrap();
    answer(ann.fetch_module(hash)).unwrap();
    let (file, mut flipped) = (file_of(&dir.path().join("ann"), hash), bytes.to_vec());
    flipped[700_000] ^= 1;
    fs::write(&file, flipped).unwrap();
    let fetched = bob.fetch_module(hash);
    until(|| !file.exists());
    answer(ann.keep_module(bytes.clone())).unwrap();
    assert!(answer(fetched).unwrap() == bytes);
    assert_eq!(bob.status().counters.dropped_forged, 0);
}

#[test]
fn a_search_for_a_module_that_nobody_has_ends_with_the_peer() {
    let dir = tempfile::tempdir().unwrap();
    let node = host(dir.path(), None).unwrap();
    let search = node.fetch_module([7; 32]);
    node.stop().wait();
    assert!(matches!(answer(search), Err(Stopped::Shutdown)));
}

#[test]
fn a_repair_keeps_the_modules() {
    let (game, (bytes, hash)) = (Game::new(20), module(1));
    let [_ann, bob] = game.overrule_bob();
    answer(bob.keep_module(bytes.clone())).unwrap();
    bob.stop().wait();
    repair(&game.dir.path().join("bob")).unwrap().unwrap();
    assert!(stored_module(&game.dir.path().join("bob"), hash).unwrap() == Some(bytes));
}

#[test]
fn a_module_that_has_been_spread_is_on_the_other_voters_disk() {
    let (game, (bytes, hash)) = (Game::new(20), module(1));
    let (ann, _bob) = game.two();
    answer(ann.keep_module(bytes.clone())).unwrap();
    let refusal = answer(ann.spread_module(&Identity::from_secret([7; 32]), hash));
    assert!(matches!(refusal, Err(ModuleError::NotTheOwner)));
    answer(ann.spread_module(&game.owner.identity(), hash)).unwrap();
    assert!(stored_module(&game.dir.path().join("bob"), hash).unwrap() == Some(bytes));
}

#[test]
fn a_call_that_is_open_as_its_peer_is_barred_says_so() {
    // Nobody has that module, so the call sleeps between its offers, and the stop nearly always finds it there.
    for _ in 0..5 {
        let game = Game::new(20);
        let (ann, bob) = game.two();
        let call = bob.spread_module(&game.owner.identity(), [1; 32]);
        until(|| ann.ban(&game.owner, bob.id()).wait().is_ok());
        assert_eq!(answer(bob.stopped()).code(), ErrorCode::Barred);
        let code = answer(call).unwrap_err().code();
        assert_eq!(
            code,
            ErrorCode::Barred,
            "a banned player is told that it has shut its peer down"
        );
    }
}
