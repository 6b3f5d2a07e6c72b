#!/bin/bash
# Measures what shards cost: 200 small subregions in 25 shards. Arguments go to levee up, such as --set shard_size=20.
# FLAGS goes to the measuring program, and LEVEE names another build to measure. PAST= begins with no history, as release 0.4.0 must.
set -eu
work=$(mktemp -d)
go build -o "$work" ./cmd/levee ./bench/width
# shellcheck disable=SC2086
"${LEVEE:-$work/levee}" up calm --dir "$work/wide" --listen 127.0.0.1:0 --subregions 200 ${PAST---past 15m} \
  --set layout.sensors=40 --set layout.length=100 --set mobility.roam=80 --set shard_size=8 "$@" >/dev/null &
trap 'kill $!; wait; rm -rf "$work"' EXIT
# shellcheck disable=SC2086
"$work/width" -dir "$work/wide" ${FLAGS:-}
