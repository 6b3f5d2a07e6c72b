#!/bin/bash
# Upgrades 20 machines on loopback three times under load. Prints each upgrade's longest time without an answer for
# every subregion, and then checks every answer. Usage: run.sh [ARGUMENTS OF levee init]. It needs curl and jq.
# If OLD names the program of an earlier release, that makes the network and the load, and there is one upgrade.
set -eu
work=$(mktemp -d) pids=()
levee=$work/levee dir=$work/authority
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
releases=(1 2 0)
[ -z "${OLD:-}" ] || releases=(1)
for n in "${releases[@]}"; do
  go build -ldflags "-X example.com/levee/internal/platform/release.Name=9.$n.0" -o "$work/release-$n" ./cmd/levee
done
cp "${OLD:-$work/release-0}" "$levee"
for n in $(seq 20); do
  case $n in 1 | 2) roles=control ;; 3) roles=radio,sensors ;; *) roles=storage ;; esac
  echo "m$n 127.0.2.$n:7070 $roles"
done >"$work/hosts"
"$levee" init calm --subregions 17 --hosts "$work/hosts" --dir "$dir" --record --start-in 10s "$@" >/dev/null
for n in $(seq 20); do
  "$levee" up --host "m$n" --dir "$dir" --stop-on-death >>"$work/output" 2>&1 </dev/null &
  pids+=($!)
done
jq -r .ca "$dir/cluster.json" >"$work/ca"
token=$(jq -r .token "$dir/cluster.json")
get() { curl -s -m 2 --cacert "$work/ca" -H "Authorization: Bearer $token" "$@" || true; }
sleep 50
from=$(date -u +%FT%TZ)
"$levee" load --dir "$dir" --for 1h --rate "${RATE:-100}" >/dev/null 2>&1 &
load=$! && pids+=($!)
for url in $(jq -r '.control[:2][]' "$dir/cluster.json"); do
  while sleep 0.1; do
    label=$(get "$url/v1/readings?kind=pressure&above=80&last=1m" -o /dev/null -w '%header{levee-label}')
    case $label in complete | gaps-explained) date +%s.%N >>"$work/answered" ;; esac
  done &
  pids+=($!)
done
for n in "${releases[@]}"; do
  : >"$work/answered" && sleep 10
  ln -f "$work/release-$n" "$levee"
  began=$SECONDS
  "$levee" upgrade --dir "$dir"
  echo "  the command took $((SECONDS - began)) s"
  sleep 30
  sort -n "$work/answered" | awk 'NR > 1 && $1 - last > most { most = $1 - last } { last = $1 } END { printf "  %.1f s without an answer\n", most }'
done
to=$(date -u +%FT%TZ) && sleep 60
get "$url/v1/readings?kind=pressure&above=80&from=$from&to=$to" | jq -r '.detail // "The whole run is \(.["label"]), with \([.subregions[].expected] | add) readings."'
get "$url/v1/alarms" | jq -r '.detail // (.alarms[] | "alarm: \(.kind): \(.reason[:100])")'
kill -INT $load && wait $load
if [ -n "${OLD:-}" ]; then
  echo "The earlier release's load. Before 0.7.0 it records no alarm's cells, so in a flood the promise about open cells shows as broken."
  "$levee" check "$dir" "$dir"/hosts/m* || true
  echo "This release's load."
  rm -r "$dir/load"
  "$levee" load --dir "$dir" --for 30s --rate "${RATE:-100}" >/dev/null
fi
"$levee" check "$dir" "$dir"/hosts/m*
