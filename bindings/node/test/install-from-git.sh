#!/usr/bin/env bash
# Installs the repository's last commit by its git URL, and uses the package. The native half is the one that `npm ci` has built here.
set -euo pipefail
root=$(cd "$(dirname "$0")/../../.." && pwd)
native=("$root"/bindings/node/dist/native/*.node)
folder=$(mktemp -d) && trap 'rm -rf "$folder"' EXIT && cd "$folder"

echo '{"type": "module"}' >package.json
url=$(node -p 'url.pathToFileURL(process.argv[1]).href' "$root")
MURMURATION_NATIVE=${native[0]} npm install --no-audit --no-fund --loglevel error "git+$url#$(git -C "$root" rev-parse HEAD)"
cp "$root/bindings/node/examples/market-rules.ts" .
npx --no murmuration-build market-rules.ts --out market.wasm
cat >play.js <<'END'
import { Peer } from "murmuration-peer";

const peer = await Peer.start({ dataDir: "ann", host: { game: "market.wasm" }, listen: "127.0.0.1:0" });
await peer.live();
await peer.stop();
END
timeout 120 node -e 'import("./play.js")'
