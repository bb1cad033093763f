#!/bin/sh
# Measures saves, visibility and CPU time under steady load, with their controls, in about 4 minutes.
#   steady.sh DIRECTORY [PEER_COUNT]   keeps the data in the new DIRECTORY; half the peers (16) edit
# See journal/save-latency.md and journal/receiver-cpu.md.
set -eu

if [ $# -lt 1 ] || [ $# -gt 2 ]; then
  echo "usage: steady.sh DIRECTORY [PEER_COUNT]" >&2
  exit 2
fi
script=$(readlink -f "$0")
checkout=${script%/benchmarks/scripts/steady.sh}
# shellcheck source=bin/lib/find-jdk.sh
. "$checkout/bin/lib/find-jdk.sh"
find_jdk
peer_count=${2:-16}
keel=$checkout/bin/keel
mkdir "$1"
cd "$1"
process_ids=

stop_peers() {
  for process_id in $process_ids; do
    kill "$process_id" 2>/dev/null || true
  done
  process_ids=
  wait
}

# Starts peer number $1 with the other arguments as options, and waits until it answers.
start_peer() {
  data=peer-$1
  shift
  "$keel" serve --data "$data" --no-discovery --listen 127.0.0.1:0 --http 127.0.0.1:0 "$@" \
    >"$data.log" 2>&1 &
  process_ids="$process_ids $!"
  until [ -f "$data/endpoint.json" ]; do
    kill -0 $!
    sleep 0.1
  done
  cat "$data/endpoint.json" >>endpoints
}

# Prints the title $1, and the main figures of "keel-bench run" with the other arguments.
run_benchmark() {
  echo "== $1"
  shift
  if ! "$checkout/bin/keel-bench" run --export-count 1 "$@" >run.log 2>&1; then
    cat run.log >&2
    exit 1
  fi
  grep -E '^    [a-z]+:|saveMs|visibilityMs|cpuPercentPerReceiver|sentKB|healToIdentical' run.log
}

run_on_peers() {
  run_benchmark "$@" --endpoints endpoints --editing-peers $((peer_count / 2))
}

run_control() {
  source_file=$checkout/benchmarks/src/main/java/keel/benchmarks/control/$1.java
  echo "== $*"
  shift
  "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 "$source_file" "$@"
}

trap stop_peers EXIT
trap 'exit 130' HUP INT TERM
"$checkout/bin/keel-bench" generate manual.jsonl
"$keel" init --data peer-0 --import manual.jsonl --admin-key admin.key >/dev/null
start_peer 0
"$keel" invite --data peer-0 >invitation
for index in $(seq 1 $((peer_count - 1))); do
  start_peer "$index" --join-file invitation
done

# The warm-up outlasts the joiners' downloads of the history.
run_on_peers "1000 edits a second" usual --warmup-seconds 25 --seconds 20
run_control SaveControl . $((2000 / peer_count)) 8 900 overwrite
run_control ReceiverControl 15 800 4
run_on_peers "during exports" export --warmup-seconds 1 --seconds 6
for rate in 2000 4000 8000; do
  run_on_peers "$rate edits a second" usual --rate "$rate" --warmup-seconds 1 --seconds 8
done
# An idle peer writes one last checkpoint within 28 s.
sleep 21
run_control ReceiverControl 500 70 10
run_on_peers idle idle --warmup-seconds 0 --seconds 15
stop_peers

run_benchmark heals laptop --peers $((peer_count / 2)) --heals 2 --hold-seconds 1.5 \
  --warmup-seconds 5 --bulk-rate 10000
