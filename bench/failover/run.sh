#!/usr/bin/env bash
# Strikes each control process of a running network in turn, under the queries of peak, and
# prints the slowest wait and the longest pause of a stream, by the Go client and through a proxy. Then it checks every answer.
#
#   bench/failover/run.sh LEVEE [nginx|haproxy] [PORT]
#
# The proxy runs its recipe in examples/. PORT and the next two must be free. It needs jq.
# BACKHAUL=cellular puts the storage nodes behind such links, and the two control sites 40 ms apart.
set -euo pipefail
levee=$(realpath "$1") proxy=${2:-nginx} port=${3:-17070}
examples=$(dirname "$(realpath "$0")")/../../examples
work=$(mktemp -d) && dir=$work/data
trap 'kill $(jobs -p); wait; [ -n "${KEEP:-}" ] || rm -r "$work"' EXIT

# Peak's own faults are left out: a starved storage node makes queries wait too.
"$levee" up peak --subregions "${SUBREGIONS:-40}" --set 'faults=[]' --set 'queries.bursts=[]' --set 'hints=[]' \
	${BACKHAUL:+--set "backhaul=$BACKHAUL" --set sites.between.round_trip=40ms} \
	--dir "$dir" --listen "127.0.0.1:$((port + 1))" --record >"$work/up.log" 2>&1 &
until "$levee" status --dir "$dir" >/dev/null 2>&1; do kill -0 $! && sleep 1; done

read -r first second < <(jq -r '.control | map(ltrimstr("http://")) | join(" ")' "$dir/cluster.json")
recipe=$(sed "s/127.0.0.1:7070/$first/; s/127.0.0.1:7071/$second/; s/:8080/:$port/" "$examples/$proxy".*)
if [ "$proxy" = nginx ]; then
	chmod o+x "$work" # for the workers' temporary files
	echo "daemon off; pid $work/pid; events { worker_connections 4096; }
		http { access_log off; proxy_temp_path $work/spool; $recipe }" >"$work/proxy.conf"
	nginx -e "$work/proxy.log" -c "$work/proxy.conf" &
else
	echo "$recipe" >"$work/proxy.conf"
	haproxy -db -f "$work/proxy.conf" >"$work/proxy.log" 2>&1 &
fi
LEVEE_TOKEN=$(jq -r .viewer_token "$dir/cluster.json") && export LEVEE_TOKEN
sleep 25

# phase NAME [FAULT REPAIR] sends both loads for 12 s. The fault lasts from the 2nd second to the 6th.
phase() {
	local load=("$levee" load --dir "$dir" --for 12s --seed "$RANDOM" --set streams=4 --json)
	"${load[@]}" >"$work/client" &
	local direct=$!
	"${load[@]}" --server "http://127.0.0.1:$port" >"$work/$proxy" &
	if [ $# -gt 1 ]; then
		sleep 2 && eval "'$levee' fault $2 --dir '$dir'" >/dev/null
		sleep 4 && eval "'$levee' fault $3 --dir '$dir'" >/dev/null
	fi
	wait "$direct" $!
	# Through a proxy, a load cannot tell which process showed which alarms. The direct one has watched each.
	rm "$dir"/load/*-$!.alarms
	for way in client "$proxy"; do
		jq -c --arg phase "$1" --arg way "$way" \
			'{$phase, $way, answers, wait: (.query_wait | {p50_ms, p99_ms, worst_ms, never}), pause_ms: .streams.label_spacing.worst_ms, unavailable: (.labels.unavailable // 0), last_error}' "$work/$way"
	done
}

# Control 0 leads every node once control 1 has been struck.
phase usual
for fault in ${FAULTS:-kill pause cut backhaul disk}; do
	for n in 1 0; do
		case $fault in
		kill) phase "kill $n" "kill control $n" "restart control $n" ;;
		pause) phase "pause $n" "pause control $n" "resume control $n" ;;
		cut) phase "cut $n" "cut control $n" "heal control $n" ;;
		backhaul) phase "backhaul $n" "cut control $n --from backhaul" "heal control $n" ;;
		disk) phase "disk $n" "slow control $n --cpu 1 --delay 4s" "heal control $n" ;;
		distant) phase "distant $n" "degrade site $n --round-trip 600ms" "heal site $n" ;;
		narrow) phase "narrow $n" "degrade site $n --mbits 1" "heal site $n" ;;
		lossy) phase "lossy $n" "degrade site $n --loss 0.2" "heal site $n" ;;
		starved) phase "starved $n" "slow site $n --cpu 0.02" "heal site $n" ;;
		esac
	done
done
"$levee" check "$dir"
