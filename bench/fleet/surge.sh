#!/usr/bin/env bash
# One machine's part in the scenario surge on many machines. It takes machine.sh's settings, and HOSTS, the hosts file.
# Each machine that runs sensors plays the staff and the viewers of its own subregions. CENTER names a machine outside the hosts
# file, which plays the national center and measures the floors.
#
#   surge.sh play      run the share and the loads, until the surge has ended
#   surge.sh gather    then copy the servers' records. After that, only CENTER and the machines with sensors are needed
#   surge.sh check     then check the staff's answers and the center's, each in this machine's subregions
#   surge.sh report    then, on CENTER, print both verdicts, the simulator's lag, the clocks and where the time went
#
# HEIGHT and END are the seconds at which the scenario's height begins and its run ends. SKEW is for levee check.
set -euo pipefail
steps=$(dirname "$0")/machine.sh levee=${LEVEE:-levee} results=$WORK/public/results
read -r start subregions < <(python3 -c 'import json, sys; n = json.load(sys.stdin)["network"]; print(n["start"] // 10**9, len(n["sensors"]))' <"$AUTHORITY/network.json")
height=$((start + ${HEIGHT:-660})) end=$((start + ${END:-1620})) begin=$((start + 20))

hosts_with() { awk -v role="$1" '$3 ~ role {print $1}' "$HOSTS"; }

# The machines that run sensors have equal shares of the levee, in the order of the hosts file.
zone() {
	local fields place width
	fields=$(hosts_with sensors | wc -l) place=$(hosts_with sensors | grep -nxF "$HOST" | cut -d: -f1) || return 1
	width=$((subregions / fields))
	echo "$(((place - 1) * width))-$((place * width - 1))"
}

# load ASKER UNTIL FLAGS...
load() { "$steps" load "$1" $begin --for $(($2 - (begin > EPOCHSECONDS ? begin : EPOCHSECONDS)))s --seed "$RANDOM" --only "$1" "${@:3}" >"$results/$1.load" 2>"$WORK/$1.log"; }

# The floors end before a shard is lost. Every machine's clock is measured before and after them.
# shellcheck disable=SC2046
measure_floors() {
	"$steps" floor $begin 10s $(hosts_with .) | grep -E 'clocks|no echo'
	"$steps" floor $height $(((end - height) * 2 / 3))s $(hosts_with storage) | grep -v clocks
	"$steps" floor $((end - 10)) 10s $(hosts_with .) | grep -E 'clocks|no echo'
}

play() {
	mkdir -p "$results"
	if [ "$HOST" = "$CENTER" ]; then
		"$steps" publish
		measure_floors >"$results/floors" 2>&1 &
		load center $end
		"$levee" radio --dir "$AUTHORITY" >"$results/radio" 2>&1 || true # the report shows the error
		wait $!
		return
	fi
	"$steps" up
	if span=$(zone); then
		# The crowd takes only the cores that the field and the staff leave. Its unread answers take gigabytes, so it ends once it has left.
		(renice 19 "$BASHPID" >/dev/null && GOMEMLIMIT=8GiB load viewers $((height + (end - height) / 7)) --subregions "$span") &
		load staff $end --subregions "$span"
		wait $!
	fi
}

# shellcheck disable=SC2046
gather() {
	local servers='storage|control|standby|gateway'
	if [ "$HOST" = "$CENTER" ]; then
		"$steps" gather-results $(hosts_with $servers)
	elif zone >/dev/null; then
		"$steps" gather $(hosts_with $servers)
	fi
}

check() {
	local span
	span=$(zone) || return 0
	"$steps" check "$span" "$WORK/public" --skew "${SKEW:-100ms}" >"$results/staff.json" 2>"$results/staff.log" &
	"$steps" fetch "$CENTER" "$WORK/center"
	"$steps" check "$span" "$WORK/center" --skew "${SKEW:-100ms}" >"$results/center.json" 2>"$results/center.log" &
	wait # the report tells of any broken promise
}

report() {
	# shellcheck disable=SC2046
	"$steps" gather-results $(hosts_with sensors)
	for asker in staff center; do
		echo "== $asker"
		"$levee" check --merge "$WORK"/gathered/*/results/$asker.json || true
	done
	cat "$results/radio" "$results/floors"
	"$steps" table $height $end
}

"$@"
