#!/bin/bash
# Asks one of five shards as fast as it answers, by each way that there is. It takes six cores, from FIRST on: two for the clients, two for
# the other processes, and one for each of the shard's replicas. Then it does so again with both replicas on one core. LEVEE and WIDTH name builds to use.
set -eu
work=$(mktemp -d) first=${FIRST:-0}
[ -n "${LEVEE:-}" ] && [ -n "${WIDTH:-}" ] || go build -o "$work" ./cmd/levee ./bench/width
taskset -c $((first + 2)),$((first + 3)) "${LEVEE:-$work/levee}" up calm --dir "$work/hot" --listen 127.0.0.1:0 --subregions 80 --past 15m \
  --set layout.sensors=40 --set layout.length=100 --set mobility.roam=80 --set shard_size=16 "$@" >"$work/up.log" 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$work"' EXIT
until grep -qs '^Console' "$work/up.log"; do
  kill -0 $up
  sleep 1
done
pin() { taskset -a -cp "$2" "$(jq ".processes[] | select(.role == \"control\" and .index == $1).pid" "$work/hot/cluster.json")" >/dev/null; }
measure() { taskset -c "$first,$((first + 1))" "${WIDTH:-$work/width}" -dir "$work/hot" -hot -settle 5s -for 3s; }

echo "A core for each replica"
pin 4 $((first + 4)) && pin 5 $((first + 5)) && measure
echo "One core for both"
pin 5 $((first + 4)) && measure
