#!/bin/bash
# Times an empty control process on a network with a past: first alone, from storage, and then beside a live twin.
# Usage: run.sh DAYS [ARGUMENTS OF levee up]. A full shard with 4 days takes about 13 GB of disk. It needs curl and jq.
# LEVEE_BIN names another program to time. With PROFILE=FILE, control 0 is profiled 20 s into its refill.
# NETWORK=DIR keeps the network there, and resumes it next time. UNTIL=start or UNTIL=present ends the run early.
set -eu
days=$1 work=$(mktemp -d) && shift
levee=${LEVEE_BIN:-$work/levee} dir=${NETWORK:-$work/aged}
[ -e "$levee" ] || go build -o "$levee" ./cmd/levee
if [ -e "$dir" ]; then set --; else set -- calm --past "${days}d" --set past.originals=4h30m "$@"; fi
"$levee" up --dir "$dir" "$@" >"$work/output" 2>&1 </dev/null &
up=$!
trap 'kill $up; wait; rm -rf "$work"' EXIT
until grep -qsE '^(Running|Resumed)' "$work/output"; do
  kill -0 $up || { cat "$work/output"; exit 1; }
  sleep 0.2
done
echo "Started after $SECONDS s"
[ "${UNTIL:-}" != start ] || exit 0
token=$(jq -r .token "$dir/cluster.json")
mapfile -t url < <(jq -r '.control[]' "$dir/cluster.json")
present='/v1/readings?kind=pressure&above=80&last=10m'
oldest="/v1/readings?kind=pressure&above=110&from=$(date -ud "-$days days +1 hour" +%FT%TZ)&to=$(date -ud "-$days days +2 hours" +%FT%TZ)"

get() { curl -s -m 30 -H "Authorization: Bearer $token" "${url[$1]}$2" "${@:3}" || true; }
ask() { get "$1" "$2" -m 3 -o /dev/null -w '%{time_total} %{http_code}-%header{levee-label}\n'; }
fault() { "$levee" fault "$@" --dir "$dir" >/dev/null; }

# await CONTROL QUERY WHAT [OTHER] waits for an answer that is not unavailable, and times OTHER's live answers meanwhile.
await() {
  : >"$work/waits"
  until ask "$1" "$2" | grep -qE 'complete|gaps-explained'; do
    [ $((SECONDS - began)) -lt "${LIMIT:-1200}" ] || { echo "  $3: not within $((SECONDS - began)) s"; return; }
    [ $# -lt 4 ] || ask "$4" "$present" >>"$work/waits"
    sleep 0.05
  done
  echo "  $3 after $((SECONDS - began)) s"
  sort -n "$work/waits" | awk -v who="${4:-}" '{ ms[NR] = 1000 * $1; n[$2]++ } END { if (!NR) exit
    printf "    control %d meanwhile: p50 %d ms, p99 %d ms;", who, ms[int(NR * .5) + 1], ms[int(NR * .99) + 1]; for (k in n) printf " %d %s", n[k], k; print "" }'
}

# refill CONTROL [TWIN]
refill() {
  fault wipe control "$1"
  since=$(date -u +%FT%T) began=$SECONDS
  fault restart control "$1"
  await "$1" "$present" "answers for the present" "${@:2}"
  get "$1" /metrics | awk '/^levee_lock_held_seconds_sum/ { held += $2 } /^process_cpu/ { cpu = $2 } END { printf "    %d s of CPU, %d s under the lock\n", cpu, held }'
  [ "${UNTIL:-}" != present ] || exit 0
  await "$1" "$oldest" "has everything" "$1"
  sleep 20 # no alarm is raised in a process's first 15 s
  get "$1" /v1/alarms | jq -r --arg since "$since" '.alarms[] | select(.raised > $since and .kind != "control-down") | "  alarm: \(.kind): \(.reason[:100])"' | head -5
  grep -E "replica's" "$dir/control/$1/log" | tail -1 | cut -d' ' -f3- | cut -c1-150
}

echo "From storage, with no twin:"
fault kill control 1
[ -z "${PROFILE:-}" ] || { sleep 20 && get 0 '/debug/pprof/profile?seconds=10' -o "$PROFILE"; } &
refill 0
echo "Beside a twin with $(du -sm "$dir/control/0/data" | cut -f1) MB:"
refill 1 0
