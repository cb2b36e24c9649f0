#!/usr/bin/env bash
# Times a session in each language, as `crates/game/examples/load.rs` describes. With SYNC_US, every sync takes that much longer.
#
#     bench/games.sh [LANGUAGE...]
#
# First run `cargo build --release -p murmuration-cli -p murmuration-ffi -p murmuration-game --bins --lib --examples`,
# and install the packages for Node.js and Python. C# needs Mono, and SYNC_US needs strace.
set -euo pipefail
cd "$(dirname "$0")/.."
built=${CARGO_TARGET_DIR:-target}/release out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
(($#)) || set -- rust node python csharp
slowly=()
[[ -z ${SYNC_US:-} ]] || slowly=(strace -f --seccomp-bpf -o /dev/null -e "trace=fsync,fdatasync" -e "inject=fsync,fdatasync:delay_exit=$SYNC_US")

for language; do
    case $language in
    rust) program=("$built/examples/load") ;;
    node) program=(node bindings/node/dist/bench/load.js) ;;
    python) program=(python3 bindings/python/bench/load.py) ;;
    csharp)
        mcs -unsafe -optimize -nowarn:1691 -recurse:'bindings/csharp/Runtime/*.cs' bindings/csharp/bench/Load.cs -out:"$out/Load.exe"
        program=(env LD_LIBRARY_PATH="$built" mono "$out/Load.exe")
        ;;
    *) echo "$language is not rust, node, python or csharp" >&2 && exit 2 ;;
    esac
    for plots in ${PLOTS:-100 100000 1000000}; do
        sed "s/PLOTS = 100/PLOTS = $plots/" bench/land.js >"$out/land.js"
        "$built/murmuration" game build "$out/land.js" --out "$out/land.wasm" >/dev/null
        for manner in ${MANNERS:-final predicted patch}; do
            echo "$language $plots $manner: $("${slowly[@]}" "${program[@]}" "$plots" "$manner" "$out/land.wasm")"
        done
    done
done
