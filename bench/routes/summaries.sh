#!/bin/bash
# Measures the summaries that one control process gives in a second on cores 0-3, in a flooded shard with an hour's past.
# The rest of the network and the clients have the other cores. Arguments go to levee up.
set -eu
work=$(mktemp -d)
others=4-$(($(nproc) - 1))
go build -o "$work" ./bench/routes
if [ -z "${LEVEE:-}" ]; then
  LEVEE=$work/levee
  go build -o "$LEVEE" ./cmd/levee
fi
"$LEVEE" up calm --past 65m --set values.pressure.mean=101.3 "$@" --dir "$work/network" --listen 127.0.0.1:0 >/dev/null &
trap 'kill $!; wait; rm -rf "$work"' EXIT
# Status 3 is an answer with gaps.
until "$LEVEE" query 'pressure > 200' --last 1h --dir "$work/network" &>/dev/null || [ $? = 3 ]; do
  kill -0 $!
  sleep 1
done
jq -r '.processes[] | "\(.role)-\(.index) \(.pid)"' "$work/network/cluster.json" | while read -r process pid; do
  taskset -apc "$([ "$process" = control-0 ] && echo 0-3 || echo "$others")" "$pid" >/dev/null
done
sleep 25 # until it has indexed its past, and Go's runtime has noticed its cores
taskset -c "$others" "$work/routes" -dir "$work/network" -clients 32
