//! The C header and the C# declarations are generated from this crate. `UPDATE=1` rewrites them.

use std::path::Path;

const ROOT: &str = env!("CARGO_MANIFEST_DIR");
/// The enums that cross the border as the core and the library define them.
const SHARED: [&str; 3] = [
    "../chain/src/types/cause.rs",
    "../murmuration/src/code.rs",
    "../murmuration/src/net/reach.rs",
];

#[test]
fn the_header_matches_the_code() {
    let root = Path::new(ROOT);
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs"));
    let builder = SHARED.iter().fold(builder, |builder, file| builder.with_src(root.join(file)));
    let mut generated = Vec::new();
    builder.generate().unwrap().write(&mut generated);
    compare("include/murmuration.h", &generated);
}

#[test]
fn the_csharp_declarations_match_the_code() {
    let scratch = Path::new(env!("CARGO_TARGET_TMPDIR")).join("Native.g.cs");
    let add =
        |builder: csbindgen::Builder, file| builder.input_extern_file(Path::new(ROOT).join(file));
    SHARED
        .iter()
        .fold(csbindgen::Builder::default(), add)
        .input_extern_file(Path::new(ROOT).join("src/lib.rs"))
        .input_extern_file(Path::new(ROOT).join("src/owner.rs"))
        .input_extern_file(Path::new(ROOT).join("src/types.rs"))
        .csharp_namespace("Murmuration")
        .csharp_class_name("Native")
        .csharp_dll_name("murmuration_ffi")
        // Unity's compiler and Mono's lack `nuint` and function pointers.
        .csharp_use_function_pointer(false)
        .csharp_use_nint_types(false)
        .csharp_type_rename(|name| match name.as_str() {
            "Options" | "Item" | "Status" | "Showdown" | "WorldSettings" => format!("Native{name}"),
            "Peer" => "void".to_owned(),
            _ => name,
        })
        .generate_csharp_file(&scratch)
        .unwrap();
    // Games use the enums as they are, so a new kind of item needs no C# of its own.
    let generated = std::fs::read_to_string(scratch)
        .unwrap()
        .replace("internal enum", "public enum")
        .replace("public enum Code", "internal enum Code");
    compare("../../bindings/csharp/Runtime/Native.g.cs", generated.as_bytes());
}

fn compare(file: &str, generated: &[u8]) {
    let path = Path::new(ROOT).join(file);
    if std::env::var_os("UPDATE").is_some() {
        std::fs::write(&path, generated).unwrap();
    }
    assert!(std::fs::read(path).unwrap() == generated, "run this test again with UPDATE=1");
}
