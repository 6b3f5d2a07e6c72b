#!/bin/sh
# Usage: make.sh LEVEE, from this directory. LEVEE is a build of commit f1603248. See README.md.
set -eu
work=$(mktemp -d)
levee=$work/levee
cp "$1" "$levee"
on() { "$levee" "$@" --dir "$work/network"; }
ago() { date -u -d "$1 seconds ago" +%FT%TZ; }

"$levee" up ../../cmd/levee/testdata/small.yaml --set protocol.seal_after=1m --set protocol.retention=3650d --set layout.sensors=6 \
	--dir "$work/network" --listen 127.0.0.1:0 >/dev/null &
until [ -e "$work/network/cluster.json" ]; do sleep 1; done
began=$(ago 0)
on tokens add wallboard --role viewer --by dana >/dev/null
on settings set remind=1h --by dana
sleep 140
on fault pause control 0
sleep 10
on note evacuate --keep pressure --by dana
sleep 20
window="--from $began --to $(ago 10)"
# shellcheck disable=SC2086
{
	on query pressure $window --gaps all --json --proof "$work/proof.json" >"$work/pressure.json" || [ $? -eq 3 ]
	on export --out "$work/export" $window
}
on backup "$work/backup"
{ cat "$1" && echo next; } >"$work/next" && chmod +x "$work/next" && mv "$work/next" "$levee"
on upgrade
kill $! && wait
tar -cjf data.tar.bz2 -C "$work" --exclude log --exclude address --exclude levee network backup export proof.json pressure.json
rm -r "$work"
