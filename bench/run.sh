#!/usr/bin/env bash
# Runs Murmuration, JGroups SEQUENCER, NATS JetStream and CometBFT in turn on the same traffic, and prints a
# table. Needs Linux, root, cargo, go, mvn, a JDK 17, python3, nft and ip.
#
#   [MEMBERS="5 20 80"] [RUNS=3] [SYSTEMS="murmuration jgroups nats cometbft"] \
#     bench/run.sh RESULTS.jsonl [options of a trial, such as -rate 2000 -fault freeze -after 60s]
#
# The system "baseline" is Murmuration as it first was, at commit ed23ad7.
set -euo pipefail
results=$(realpath "${1:?name a file for the results}")
shift
cd "$(dirname "$0")"
built=$(realpath -m ../out/bench)
systems=${SYSTEMS:-murmuration jgroups nats cometbft}

# Each of these leaves what a trial needs in $built, under the system's name.
build_murmuration() {
  cargo build --release -p murmuration-cli
  install ../target/release/murmuration "$built"
}
build_baseline() {
  mkdir -p "$built/first-version"
  git -C .. archive ed23ad7 | tar -x -C "$built/first-version"
  (cd "$built/first-version" && cargo build --release -p murmuration-cli)
  install "$built/first-version/target/release/murmuration" "$built/baseline"
}
build_jgroups() {
  mvn -q dependency:copy -Dartifact=org.jgroups:jgroups:5.5.7.Final -DoutputDirectory="$built/jgroups"
  javac -cp "$built/jgroups/*" -d "$built/jgroups" jgroups/Member.java
  cp jgroups/stack.xml "$built/jgroups"
}
build_nats() { go build -o "$built/nats" github.com/nats-io/nats-server/v2; }
build_cometbft() { go build -o "$built/cometbft" github.com/cometbft/cometbft/cmd/cometbft; }

go build -o "$built/" .
for system in $systems; do "build_$system" >&2; done

# A trial gets its own loopback, which carries real 1,500-byte packets, and its own process IDs,
# so that nothing outlives it.
isolated() {
  unshare --net --pid --mount-proc --kill-child \
    sh -c 'ip link set lo up mtu 1500 gso_max_segs 1 && exec "$@"' sh "$@"
}

for members in ${MEMBERS:-5 20 80}; do
  for seed in $(seq "${RUNS:-3}"); do
    for system in $systems; do
      isolated "$built/bench" -system "$system" -program "$built/$system" \
        -members "$members" -seed "$seed" "$@" | tee -a "$results" >&2
    done
  done
done
python3 table.py "$results"
