#!/bin/bash
# Times `levee latest` on the full network, two and a half minutes into a scenario. Arguments go to levee up: calm, or peak for a flood.
# The past gives the trends their whole 16 minutes to read.
set -eu
work=$(mktemp -d)
go build -o "$work" ./cmd/levee ./bench/latest
"$work/levee" up "$@" --dir "$work/network" --listen 127.0.0.1:0 --past 20m >/dev/null &
trap 'kill $!; wait; rm -rf "$work"' EXIT
until "$work/levee" status --dir "$work/network" &>/dev/null; do
  kill -0 $!
  sleep 1
done
sleep 150
"$work/latest" -dir "$work/network" -levee "$work/levee"
