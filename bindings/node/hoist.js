// Copies the built package to where the repository's own package.json has it. npm installs a git URL only from the root.

import { cpSync, writeFileSync } from "node:fs";

const [built, root] = ["dist/", "../../dist/"].map((it) => new URL(it, import.meta.url));
for (const part of ["src", "native"]) cpSync(new URL(part, built), new URL(part, root), { recursive: true });
// In the root's file this would hold for every script of the repository.
writeFileSync(new URL("package.json", root), JSON.stringify({ type: "module" }));
