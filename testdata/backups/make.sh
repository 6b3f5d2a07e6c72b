#!/bin/sh
# Usage: make.sh LEVEE COMMIT, from this directory. LEVEE is a build of that commit. See README.md.
set -eu
levee=$1 work=$(mktemp -d)
up() {
	"$levee" up "$@" --listen 127.0.0.1:0 >/dev/null &
	until [ -e "$2/cluster.json" ]; do sleep 1; done
}
down() { kill $! && wait; }

up --dir "$work/lost" ../../cmd/levee/testdata/small.yaml --set protocol.seal_after=1m --set layout.sensors=6
began=$(date -u +%FT%TZ)
"$levee" sensors retire 3 --dir "$work/lost" --by dana
"$levee" tokens add wallboard --role viewer --dir "$work/lost" --by dana >/dev/null
sleep 140
"$levee" query pressure --dir "$work/lost" --from "$began" --to "$(date -u -d '10 seconds ago' +%FT%TZ)" --gaps all --json >"$work/pressure.json" || [ $? -eq 3 ]
"$levee" backup "$work/backup" --dir "$work/lost"
down
"$levee" restore "$work/backup" --dir "$work/restored"
up --dir "$work/restored"
sleep 20
down
tar -cjf "$2.tar.bz2" -C "$work" --exclude log --exclude address backup restored pressure.json
rm -r "$work"
