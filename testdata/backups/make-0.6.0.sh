#!/bin/sh
# Usage: make-0.6.0.sh LEVEE, from this directory. LEVEE is a build of commit 49f4b488. See README.md.
set -eu
levee=$1 work=$(mktemp -d)
up() {
	"$levee" up "$@" --listen 127.0.0.1:0 >/dev/null &
	until [ -e "$2/cluster.json" ]; do sleep 1; done
}
down() { kill $! && wait; }
on() { "$levee" "$@" --dir "$work/network"; }
ago() { date -u -d "$1 seconds ago" +%FT%TZ; }

up --dir "$work/network" ../../cmd/levee/testdata/small.yaml --set protocol.seal_after=1m --set protocol.retention=3650d --set layout.sensors=6
began=$(ago 0)
on sensors retire 3 --by dana
on tokens add wallboard --role viewer --by dana >/dev/null
on settings set remind=1h --by dana
sleep 140
on note evacuate --keep pressure --by dana
sleep 20
window="--from $began --to $(ago 10)"
# shellcheck disable=SC2086
{
	on query pressure $window --gaps all --json --proof "$work/proof.json" >"$work/pressure.json" || [ $? -eq 3 ]
	on export --out "$work/export" $window
}
on backup "$work/backup"
down
"$levee" restore "$work/backup" --dir "$work/restored"
up --dir "$work/restored"
sleep 20
down
tar -cjf 49f4b48.tar.bz2 -C "$work" --exclude log --exclude address network backup restored export proof.json pressure.json
rm -r "$work"
