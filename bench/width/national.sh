#!/bin/bash
# Keeps the national center's load on SHARDS small shards (125 by default), of which the first third floods. CONSOLES scales that load. Arguments go to levee up.
# With FAULTS=1, one process in twenty then becomes slow, and later a site is killed and restarted. LEVEE names another build to measure.
set -eu
work=$(mktemp -d) shards=${SHARDS:-125}
go build -o "$work" ./cmd/levee ./bench/width
levee=${LEVEE:-$work/levee} subregions=$((4 * shards))
cat >"$work/wide.yaml" <<END
extends: calm
layout: {subregions: $subregions, sensors: 20, length: 100}
mobility: {roam: 40}
deployment: {shard_size: 4}
values:
  floods:
    - {subregions: 0-$((subregions / 3)), at: 20s, rise: 20s, share: 0.8}
END
"$levee" up "$work/wide.yaml" --dir "$work/wide" --listen 127.0.0.1:0 "$@" >"$work/up.log" 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$work"' EXIT
fault() { "$levee" fault "$@" --dir "$work/wide" >/dev/null; }

# The middle shard, which is measured, gets no slow process.
faults() {
  sleep 85
  for n in $(seq 3 20 $((2 * shards - 1))); do fault slow control "$n" --cpu 0.2; done
  for n in $(seq 17 20 $((subregions - 1))); do fault slow storage "$n" --cpu 0.3; done
  echo "$(date +%T) 5% of the processes are slow"
  sleep 40
  fault kill site 1
  echo "$(date +%T) site 1 is dead"
  sleep 20
  fault restart site 1
  echo "$(date +%T) site 1 has been restarted"
}
until grep -qs '^Console' "$work/up.log"; do
  kill -0 $up
  sleep 1
done
if [ -n "${FAULTS:-}" ]; then
  faults &
  spells=9
fi
"$work/width" -dir "$work/wide" -national -settle 45s -for 20s -spells "${spells:-2}" -consoles "${CONSOLES:-20}"
"$levee" status --dir "$work/wide"
