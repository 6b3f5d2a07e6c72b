#!/bin/sh
# Usage: make.sh LEVEE SCRATCH, from this directory. LEVEE is a build of commit 7cfea8b.
set -eu
levee=$1 dir=$2/data
ask() { "$levee" "$@" --dir "$dir"; }
# A query's exit status is its label.
query() { ask query "$@" || [ $? -ge 3 ]; }

"$levee" up scenario.yaml --dir "$dir" >"$2/up.log" 2>&1 &
up=$!
trap 'kill $up; wait $up' EXIT
sleep 32
ask sensors retire 27 29 --by ada --comment 'washed away'
ask alarms ack "$(ask alarms --json | jq -r '[.alarms[] | select(.kind == "misbehaviour")][0].id')" --by ada --comment 'patrol sent'
sleep 10
ask sensors enroll 29 --by bo --comment 'found again'
sleep "${MORE:-16}"

window="--from 2020-01-01T00:00:00Z --to $(date -u -d '8 seconds ago' +%FT%TZ)"
query pressure $window --gaps all --json >pressure.json
query moisture $window --gaps all --json >moisture.json
query 'pressure > 80' $window --proof proof-all.json >/dev/null
query pressure --subregions 3 --last 30s --proof proof-retired.json >/dev/null
ask alarms --json >alarms.json
ask actions --json >actions.json
trap - EXIT
kill $up
wait $up || true
tar -C "$dir" --exclude=log --exclude=address -cjf data.tar.bz2 .
cp "$dir/authority.json" .
