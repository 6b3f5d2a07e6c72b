#!/usr/bin/env bash
# One machine's steps in a checked run on many machines. Plan the network with levee init --record --shares=false,
# and give every machine that directory, which a real network must not do.
#
#   HOST=NAME AUTHORITY=DIR WORK=DIR [LEVEE=PROGRAM] [LINK=eth0] machine.sh STEP ARGUMENTS...
#
# HOST must also be the machine's address. Times are Unix seconds. The steps, in order:
#
#   up                             run this machine's share, sample what it uses, and serve its records on port 6060
#   load NAME AT FLAGS...          from that time, run levee load with those flags
#   down                           stop the share
#   gather HOST...                 copy those machines' records, unless they are here already
#   fault WHAT FROM TO HOST...     note in the truth what befell those gathered machines; TO may be "never"
#   check FIRST-LAST FLAGS...      hold every gathered answer's parts in that zone against the truth
#   usage FROM TO                  print the cores of Levee and of the whole machine, bytes sent a second, and MB
set -euo pipefail
shopt -s nullglob
levee=${LEVEE:-levee} share=$WORK/share public=$WORK/public gathered=$WORK/gathered

# sample prints the time, the ticks of a process with its children and of the machine, the bytes sent, and the children's own pages.
sample() {
	{ cat /proc/[0-9]*/stat /proc/stat 2>/dev/null || true; } |
		awk -v pid="$1" -v now="$EPOCHREALTIME" -v sent="$(awk -v link="${LINK:-eth0}:" '$1 == link { print $10 }' /proc/net/dev)" \
			-v kb="$(pgrep -P "$1" | sed 's,.*,/proc/&/status,' | xargs cat 2>/dev/null | awk '/^RssAnon/ { kb += $2 } END { print kb }')" '
			$1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8 }
			$2 ~ /^\(/ && ($1 == pid || $4 == pid) { ticks += $14 + $15 }
			END { printf "%s %.0f %.0f %s %s\n", now, ticks, busy, sent, kb }'
}

up() {
	mkdir -p "$public" "$gathered"
	"$levee" init --host "$HOST" --dir "$AUTHORITY" --out "$share" >/dev/null
	(cd "$share" && printf '%s\n' {control,storage}/* | tr / ' ') >"$public/processes"
	# A zone is checked where its sensors' truth is, so that stays at home.
	[ -d "$share/sensors" ] || ln -s "$share/truth" "$public/truth"
	python3 -m http.server 6060 --bind "$HOST" --directory "$public" >/dev/null 2>&1 &
	"$levee" up --host "$HOST" --dir "$share" >"$WORK/up.log" 2>&1 </dev/null &
	local pid=$!
	echo "$pid" >"$WORK/pid"
	while kill -0 "$pid"; do sample "$pid" && sleep 10; done >"$public/usage" 2>/dev/null &
}

load() {
	local name=$1 at=$2
	cp -r "$AUTHORITY" "$WORK/$name"
	mkdir -p "$public/load"
	sleep $((at > EPOCHSECONDS ? at - EPOCHSECONDS : 0))
	"$levee" load --dir "$WORK/$name" --json "${@:3}"
	for file in "$WORK/$name"/load/*; do mv "$file" "$public/load/$name-${file##*/}"; done
}

down() {
	kill "$(<"$WORK/pid")"
	tail --pid "$(<"$WORK/pid")" -f /dev/null
}

gather() {
	for host; do
		[ -d "$gathered/$host" ] || wget -q -r -np -nH -R 'index.html*' -e robots=off -P "$gathered/$host" "http://$host:6060/"
	done
}

fault() {
	local what=$1 from=$2 to=$3 host role n event at
	mkdir -p "$gathered/faults/truth"
	for event in "fault $from" "repair $to"; do
		[ "${event#* }" != never ] || continue
		at=$(date -u -d "@${event#* }" +%FT%T.%3NZ)
		for host in "${@:4}"; do
			while read -r role n; do
				printf '{"event":"%s","what":"%s","who":"%s %d","subregion":%d,"at":"%s"}\n' \
					"${event% *}" "$what" "$role" "$n" "$([ "$role" = storage ] && echo "$n" || echo 0)" "$at"
			done <"$gathered/$host/processes"
		done
	done >"$(mktemp "$gathered/faults/truth/$what-XXXX.jsonl")"
}

check() { "$levee" check "$AUTHORITY" "$share" "$gathered"/* --subregions "$1" --local --json "${@:2}"; }

usage() {
	awk -v from="$1" -v to="$2" '$1 >= from && $1 <= to { if (!n++) split($0, a); split($0, b) }
		END { t = b[1] - a[1]; printf "%.3f %.3f %.0f %.0f\n", (b[2] - a[2]) / t / 100, (b[3] - a[3]) / t / 100, (b[4] - a[4]) / t, b[5] / 1000 }' "$public/usage"
}

"$@"
