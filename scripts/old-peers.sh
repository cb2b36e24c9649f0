# What the scripts share that have an old release write a folder. They take its program, and then the folder.
program=$(realpath "$1") out=$2 && shift 2
mkdir -p "$out" && cd "$out"
trap 'kill -9 $(jobs -pr); wait; rm -rf ./*/{addresses.json,api-token,api-read-token,address,lock,ports,way-back}' EXIT

ask() {
    curl -sf --max-time 3 -H "Authorization: Bearer $(<"$1/api-token")" \
        "http://$(jq -r .api "$1/addresses.json")$2" "${@:3}"
}
launch() { "$program" run --world world --data "$1" --listen 127.0.0.1:0 --api 127.0.0.1:0 "${@:2}" &>/dev/null & }
await() { until ask "$1" /v1/status 2>/dev/null | grep -q "\"state\":\"$2\""; do sleep 0.2; done; }
start() { launch "$@" && await "$1" live; }
publish() {
    until ask "$1" /v1/events -H "Idempotency-Key: $2" --data-binary "$3" >/dev/null; do sleep 0.2; done
}
