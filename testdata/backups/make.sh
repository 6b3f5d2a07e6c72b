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
saved=$(date -u +%FT%TZ)
sleep 130
"$levee" query pressure --dir "$work/lost" --from "$saved" --to "$(date -u -d '10 seconds ago' +%FT%TZ)" --json >"$work/later.json" || [ $? -eq 3 ]
down
"$levee" restore "$work/backup" --dir "$work/restored"
up --dir "$work/restored"
sleep 20
down
# A survivor joins, and is stopped before any control process has taken its loose batches.
cp -a "$work/restored" "$work/joining"
up --dir "$work/joining"
for fault in 'kill control 0' 'kill control 1' 'wipe storage 1'; do
	# shellcheck disable=SC2086
	"$levee" fault $fault --dir "$work/joining"
done
rm -r "$work/joining/storage/1"
cp -a "$work/lost/storage/1" "$work/joining/storage/1"
"$levee" fault restart storage 1 --dir "$work/joining"
sleep 10
down
tar -cjf "$2.tar.bz2" -C "$work" --exclude log --exclude address backup restored pressure.json lost/storage/1 later.json joining
rm -r "$work"
