#!/bin/bash
# Times lists on a network of 200 small subregions that has had 100,000 alarms in five years.
# Arguments go to levee up, such as --set shard_size=40. FLAGS goes to the timing program.
set -eu
work=$(mktemp -d)
go build -o "$work" ./cmd/levee ./bench/lists
"$work/levee" up calm --dir "$work/aged" --listen 127.0.0.1:0 --subregions 200 --past 1825d --set past.expired=true --set past.alarms=100000 \
  --set retention=1h --set seal_after=20m --set layout.sensors=10 --set layout.length=60 --set layout.width=20 --set mobility.roam=30 "$@" >/dev/null &
trap 'kill $!; wait; rm -rf "$work"' EXIT
# shellcheck disable=SC2086
"$work/lists" -dir "$work/aged" ${FLAGS:-}
