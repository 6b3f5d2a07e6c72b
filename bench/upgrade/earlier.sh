#!/bin/bash
# Checks that what an earlier release stores opens whole. It needs jq.
#
#   earlier.sh make OLD FOLDER   runs four shards with the program OLD for three minutes, and saves all that it can: network, backup, export and proof
#   earlier.sh open NEW FOLDER   opens copies of those with the program NEW, and compares every row, gap, label, alarm and action
set -euo pipefail
levee=$2 saved=$3 work=$(mktemp -d) running='' differs=0
trap 'down; rm -rf "$work"' EXIT
export XDG_CONFIG_HOME=$work

up() {
	dir=$1
	"$levee" up --dir "$dir" --listen 127.0.0.1:0 "${@:2}" >"$work/up.log" 2>&1 &
	running=$!
	until [ -e "$dir/cluster.json" ] && on status >/dev/null 2>&1; do
		kill -0 $running 2>/dev/null || { cat "$work/up.log" && exit 1; }
		sleep 1
	done
}
down() { [ -z "$running" ] || { kill "$running" && wait "$running"; } || true; running=; }
on() { "$levee" "$@" --dir "$dir"; }
has() { "$levee" --help | grep -E "^  $1 " >/dev/null; }

# A query's or a list's exit status may be its label.
labelled() { on "$@" || [ $? -ge 3 ]; }

# ask FOLDER saves the network's answers about the window.
# shellcheck disable=SC2046
ask() {
	for kind in pressure moisture; do labelled query $kind $(<"$saved/window") --gaps all --json >"$1/$kind.json" || return; done
	for list in alarms actions; do labelled $list --json >"$1/$list.json" || return; done
}

make() {
	local sealing=()
	mkdir -p "$saved"
	! has backup || sealing=(--set protocol.seal_after=1m) # the first release has neither
	up "$saved/network" "$(dirname "$0")/earlier.yaml" "${sealing[@]}"
	sleep 60
	on sensors retire 27 29 --by ada --comment 'washed away'
	on alarms ack "$(labelled alarms --json | jq -r '[.alarms[] | select(.kind == "misbehaviour")][0].id')" --by ada --comment 'patrol sent'
	sleep 10
	on sensors enroll 29 --by bo --comment 'found again'
	! has note || on note 'évacuer' --by bo
	! has tokens || on tokens add wallboard --role viewer --by bo --json | jq -r .token >"$saved/token"
	sleep 110
	echo "--from 2020-01-01T00:00:00Z --to $(date -u -d '30 seconds ago' +%FT%TZ)" >"$saved/window"
	ask "$saved"
	local window
	read -ra window <"$saved/window"
	labelled query pressure "${window[@]}" --proof "$saved/proof.json" >/dev/null
	! has export || labelled export --out "$saved/export" --from "$(jq -r .started "$saved/pressure.json")" --to "${window[3]}"
	! has backup || on backup "$saved/backup"
}

# same WHAT FILE FILTER requires each line that the filter makes of the old answer to be in the new one. With a fourth argument, the new may have more.
same() {
	local hidden=-3
	[ $# -eq 3 ] || hidden=-23
	jq -c "$3" "$saved/$2" | sort >"$work/old"
	jq -c "$3" "$work/$2" | sort | comm $hidden "$work/old" - >"$work/differences"
	if [ -s "$work/differences" ] || [ ! -s "$work/old" ]; then
		differs=1
		echo "  $1 DIFFER, of $(wc -l <"$work/old"):" && head "$work/differences"
	else
		echo "  $1: all $(wc -l <"$work/old")"
	fi
}

compare() {
	local gaps='.gaps[] | [.sensor, .subregion, .from, .to, .cause]'
	for _ in $(seq 60); do # a restored network has to read its storage first, and an old one restarts for its gateways
		ask "$work" 2>/dev/null && [ "$(jq -r '.["label"]' "$work"/{pressure,moisture}.json | grep -c unavailable)" = 0 ] && break
		sleep 2
	done
	for kind in pressure moisture; do
		same "$kind rows" $kind.json '.readings[] | [.sensor, .subregion, .time, .value]'
		if [ -e "$saved/backup" ]; then
			same "$kind gaps" $kind.json "$gaps"
			same "$kind parts" $kind.json '.subregions[] | [.subregion, .["label"], .delivered, .expected]'
		else # the first release excused more of a dead sensor's slots
			same "$kind gaps" $kind.json "$gaps" more
			same "$kind parts" $kind.json '.subregions[] | [.subregion, .["label"], .delivered]'
		fi
	done
	same alarms alarms.json '.alarms[] | [.id, .kind, .opened, ([.acknowledged, .acknowledgements[]? | .comment | values] | unique)]' more
	same actions actions.json '.actions[] | [.at, .by, .subject, .comment]' more
	[ ! -e "$saved/token" ] || LEVEE_TOKEN=$(<"$saved/token") "$levee" sensors --server "$(jq -r '.control[0]' "$dir/cluster.json")" >/dev/null
	down
}

open() {
	echo "The network"
	cp -a "$saved/network" "$work/network"
	up "$work/network" && compare
	if [ -e "$saved/backup" ]; then
		echo "Its backup"
		"$levee" restore "$saved/backup" --dir "$work/restored" >/dev/null
		up "$work/restored" && compare
	fi
	for signed in "$saved"/{proof.json,export}; do
		[ ! -e "$signed" ] || "$levee" verify "$signed" --key "$dir/authority.json"
	done
	return $differs
}

"$1"
