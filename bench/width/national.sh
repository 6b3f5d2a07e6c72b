#!/bin/bash
# Keeps the national center's load on SHARDS small shards (125 by default), of which the first third floods. CONSOLES scales that load. Arguments go to levee up.
# It prints what the middle shard uses under that load alone. With FAULTS=1 a district then asks too, and each spell of 15 s has a state:
#   0 all is well    1 one process in twenty is slow, from here on    2 a site is dead    3 to 5 it has been restarted
# Last, every gateway is killed, and each shard must answer and page. LEVEE and WIDTH name builds to use.
set -eu
work=$(mktemp -d) shards=${SHARDS:-125} desk=127.0.0.1:7069
[ -n "${LEVEE:-}" ] && [ -n "${WIDTH:-}" ] || go build -o "$work" ./cmd/levee ./bench/width
levee=${LEVEE:-$work/levee} subregions=$((4 * shards))
cat >"$work/wide.yaml" <<END
extends: calm
layout: {subregions: $subregions, sensors: 20, length: 100}
mobility: {roam: 40}
deployment: {shard_size: 4}
values:
  floods:
    - {subregions: 0-$((subregions / 3)), at: 10s, rise: 10s, share: 0.8}
END
"$levee" up "$work/wide.yaml" --dir "$work/wide" --listen 127.0.0.1:0 "$@" >"$work/up.log" 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$work"' EXIT
fault() { "$levee" fault "$@" --dir "$work/wide" >/dev/null; }
width() { "${WIDTH:-$work/width}" -dir "$work/wide" "$@"; }
national() { width -national -consoles "${CONSOLES:-20}" "$@"; }

# The middle shard, which is measured, gets no slow process.
slow_some() {
  for n in $(seq 3 20 $((2 * shards - 1))); do fault slow control "$n" --cpu 0.2; done
  for n in $(seq 17 20 $((subregions - 1))); do fault slow storage "$n" --cpu 0.3; done
}

# Each fault comes when the load has reported on the spell before it.
inject_faults() {
  while read -r line; do
    echo "$line"
    case $line in
    "0 ended") slow_some & ;;
    "1 ended") fault kill site 1 & ;;
    "2 ended") fault restart site 1 & ;;
    esac
  done
  wait
}

until grep -qs '^Console' "$work/up.log"; do
  kill -0 $up
  sleep 1
done
echo "$shards shards are up after $SECONDS s"
national -district 0 -settle 30s -for 20s -spells 1
[ -n "${FAULTS:-}" ] || exit 0

national -settle 0s -for 15s -spells 6 | inject_faults
"$levee" status --dir "$work/wide"
for n in $(seq 0 $(($(jq '.gateways | length' "$work/wide/cluster.json") - 1))); do fault kill gateway "$n"; done
"$levee" settings set "webhook=http://$desk" --dir "$work/wide"
width -desk $desk -for 45s
