#!/bin/sh
# Grows and changes a network with the levee on the PATH, and saves it here. See README.md.
set -eu
net=$(mktemp -d)
levee up ../../cmd/levee/testdata/small.yaml --dir "$net" --listen 127.0.0.1:0 &
until [ -e "$net/cluster.json" ]; do sleep 1; done
levee grow --dir "$net" --by dana --subregions 6 --spares 5 --replicas 3
levee tokens add --dir "$net" --by dana wallboard --role viewer >/dev/null
levee settings set --dir "$net" --by dana retention=60d
levee grow --dir "$net" --by dana --replicas 2
until levee query pressure --dir "$net" --subregions 4-5 --last 6s >/dev/null; do sleep 2; done
sleep 10
levee settings --dir "$net" --json >settings.json
until levee query pressure --dir "$net" --last 6s --json >pressure.json; do sleep 2; done
kill $!
wait
tar -cjf data.tar.bz2 -C "$net" --exclude log --exclude address .
rm -r "$net"
