#!/usr/bin/env bash
# Stalls the client or the control processes of two shards under a steady load with TLS, and prints what each stall cost:
# queries that failed, waits, connections made, requests served for each query, and CPU seconds.
#
#   CONTROL=0,1 FIELD=2 LOAD=3 bench/storm/run.sh LEVEE ADDRESS
#
# ADDRESS is one of this machine's that is not loopback, where there would be neither TLS nor compression. The variables
# name the cores of each part. Connections are counted for the whole network namespace. It needs jq and curl.
set -euo pipefail
levee=$(realpath "$1") address=$2 work=$(mktemp -d) && dir=$work/data
trap 'kill $(jobs -p); wait; rm -r "$work"' EXIT

taskset -c "$FIELD" "$levee" up masking --subregions "${SUBREGIONS:=16}" --set "shard_size=$((SUBREGIONS / 2))" --set 'attackers=[]' \
	--dir "$dir" --listen "$address:17070" >"$work/up.log" 2>&1 &
until "$levee" status --dir "$dir" >/dev/null 2>&1; do
	kill -0 $! || { cat "$work/up.log" && exit 1; }
	sleep 1
done
mapfile -t controls < <(pgrep -aP $! -f 'run control' | sort -nk5 | cut -d' ' -f1)
for pid in "${controls[@]}"; do taskset -acp "$CONTROL" "$pid" >/dev/null; done
jq -r .ca "$dir/cluster.json" >"$work/ca"
sleep 20

# counters prints the connections made, the requests served and the control processes' ticks so far.
counters() {
	awk '$1 == "Tcp:" && n++ { print $6 }' /proc/net/snmp
	jq -r '.control[] + "/metrics"' "$dir/cluster.json" |
		xargs curl -s --cacert "$work/ca" -H "Authorization: Bearer $(jq -r .token "$dir/cluster.json")" |
		awk '/^levee_http_requests_total/ { n += $NF } END { print n + 0 }'
	for pid in "${controls[@]}"; do cat "/proc/$pid/stat"; done | awk '{ n += $14 + $15 } END { print n }'
}

hold() { kill -STOP "${@:2}" && sleep "$1" && kill -CONT "${@:2}"; }

# crowd keeps some cores busy for 6 s.
crowd() { seq "$2" | xargs -P "$2" -I{} taskset -c "$1" timeout 6 sh -c 'while :; do :; done' || true; }

for stall in ${STALLS:-none client-paused client-crowded shard-paused control-crowded site-distant}; do
	before=$(counters | jq -sc)
	taskset -c "$LOAD" "$levee" load --dir "$dir" --for "${FOR:=20}s" --rate "${RATE:-300}" --set streams=64 --json >"$work/load" 2>/dev/null &
	load=$!
	sleep 3
	case $stall in
	client-paused) hold 3 $load ;;
	client-crowded) crowd "$LOAD" 12 ;;
	shard-paused) hold 3 "${controls[@]:0:2}" ;;
	control-crowded) crowd "$CONTROL" 40 ;;
	site-distant) "$levee" fault degrade site 0 --round-trip 600ms --dir "$dir" && sleep 6 && "$levee" fault heal site 0 --dir "$dir" ;;
	esac >/dev/null
	while now=$(awk '$3 != "Z" { print $14 + $15 }' "/proc/$load/stat" 2>/dev/null) && [ -n "$now" ]; do ticks=$now && sleep 0.2; done
	wait $load || true
	jq -c --arg stall "$stall" --argjson a "$before" --argjson b "$(counters | jq -sc)" --argjson ticks "$ticks" '.query_wait as $w |
		{$stall, answers, failed: $w.never, unavailable: (.labels.unavailable // 0), p50_ms: $w.p50_ms, p99_ms: $w.p99_ms, connections: ($b[0] - $a[0]),
		requests_a_query: (($b[1] - $a[1]) / $w.count * 100 | round / 100), control_cpu: (($b[2] - $a[2]) / 100), load_cpu: ($ticks / 100)}' "$work/load"
	rm -r "$dir/load"
done
