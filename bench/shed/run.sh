#!/bin/bash
# Runs a full shard on cores that do for its readings but not for its queries, loads it from the others, and checks every answer.
# Usage: run.sh LEVEE SERVER_CORES CLIENT_CORES [QUERIES A SECOND], such as run.sh ./levee 0-1 2-5
set -eu
levee=$1 work=$(mktemp -d)
taskset -c "$2" "$levee" up calm --dir "$work/net" --listen 127.0.0.1:0 --record >"$work/output" 2>&1 </dev/null &
up=$!
trap 'kill $up; wait; rm -rf "$work"' EXIT
until [ -s "$work/net/cluster.json" ]; do
  kill -0 $up || { cat "$work/output"; exit 1; }
  sleep 1
done
taskset -c "$3" "$levee" load --dir "$work/net" --for 45s --rate "${4:-8000}" >/dev/null
taskset -c "$3" "$levee" check "$work/net"
