#!/usr/bin/env bash
# One machine's steps in a checked run on many machines. Plan the network with levee init --record --shares=false,
# and give every machine that directory, which a real network must not do.
#
#   HOST=NAME AUTHORITY=DIR WORK=DIR [LEVEE=PROGRAM] [FLEET=PROGRAM] machine.sh STEP ARGUMENTS...
#
# HOST must also be the machine's address. FLEET is the program in this folder. Times are Unix seconds. The steps, in order:
#
#   up                             run this machine's share, sample what it uses, and serve its records on port 6060
#   publish                        only serve the records, on a machine that has no share
#   load NAME AT FLAGS...          from that time, run levee load with those flags
#   floor AT FOR HOST...           from that time, measure the floors and the clocks of those machines
#   down                           stop the share
#   gather HOST...                 copy those machines' records, unless they are here already
#   gather-results HOST...         copy only their samples and their folder of results
#   fetch HOST FOLDER              copy one machine's records into a folder of their own
#   fault WHAT FROM TO HOST...     note in the truth what befell those gathered machines; TO may be "never"
#   check FIRST-LAST ARGUMENTS...  hold the parts in that zone of every gathered answer, and of any in further folders, against the truth
#   table FROM TO                  print where the time of the gathered machines went
set -euo pipefail
shopt -s nullglob
levee=${LEVEE:-levee} fleet=${FLEET:-fleet} share=$WORK/share public=$WORK/public gathered=$WORK/gathered

publish() {
	mkdir -p "$public" "$gathered"
	python3 -m http.server 6060 --bind "$HOST" --directory "$public" >/dev/null 2>&1 </dev/null &
	echo $! >"$WORK/publisher"
}

up() {
	publish
	"$levee" init --host "$HOST" --dir "$AUTHORITY" --out "$share" >/dev/null
	(cd "$share" && printf '%s\n' {control,storage}/* | tr / ' ') >"$public/processes"
	# A zone is checked where its sensors' truth is, so that stays at home.
	[ -d "$share/sensors" ] || ln -s "$share/truth" "$public/truth"
	"$levee" up --host "$HOST" --dir "$share" >"$WORK/up.log" 2>&1 </dev/null &
	echo $! >"$WORK/pid"
	"$fleet" sample "$share" "$HOST" >"$public/usage" 2>"$WORK/sample.log" </dev/null &
	echo $! >"$WORK/sampler"
}

load() {
	local name=$1 at=$2
	cp -r "$AUTHORITY" "$WORK/$name"
	mkdir -p "$public/load"
	sleep $((at > EPOCHSECONDS ? at - EPOCHSECONDS : 0))
	"$levee" load --dir "$WORK/$name" --json "${@:3}"
	for file in "$WORK/$name"/load/*; do mv "$file" "$public/load/$name-${file##*/}"; done
}

floor() {
	sleep $(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))
	"$fleet" floor "$AUTHORITY" "${@:2}"
}

down() {
	kill "$(<"$WORK/pid")" "$(<"$WORK/sampler")"
	tail --pid "$(<"$WORK/pid")" -f /dev/null
}

fetch() { wget -q -r -np -nH -R 'index.html*' -e robots=off -P "$2" "${@:3}" "http://$1:6060/"; }

# Each machine takes the others in an order of its own, so that they do not all ask one at once.
for_each() { printf '%s\n' "${@:2}" | shuf | xargs -P 8 -n 1 "$0" "$1"; }

gather-one() { [ -d "$gathered/$1" ] || fetch "$1" "$gathered/$1"; }

gather-results-one() { fetch "$1" "$gathered/$1" -X /load,/truth; }

gather() { for_each gather-one "$@"; }

gather-results() { for_each gather-results-one "$@"; }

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

table() { "$fleet" table "$1" "$2" "$gathered"/*/usage; }

"$@"
