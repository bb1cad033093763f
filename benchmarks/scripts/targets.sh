#!/bin/bash
# Measures heals and saves on a LAN with this checkout's driver, and prints one line for each
# workload. Requires 32 idle cores and jq. The suite "lanes" runs four sequences of workloads in
# parallel: each has three peers with two cores each, and two more cores for its driver.
# Usage: targets.sh KEEL_SCRIPT OUTPUT_DIRECTORY [lanes | 150-peers | eight-cores]
set -euo pipefail

if [ $# -lt 2 ] || [ $# -gt 3 ]; then
  echo "usage: targets.sh KEEL_SCRIPT OUTPUT_DIRECTORY [lanes | 150-peers | eight-cores]" >&2
  exit 2
fi
keel=$(readlink -f "$1")
output_directory=$2
suite=${3:-lanes}
driver=$(dirname "$(readlink -f "$0")")/../../bin/keel-bench
timeout_seconds=${KEEL_TARGETS_TIMEOUT_SECONDS:-233}

heavy_options=(--heals 1 --bulk-rate 12000 --warmup-seconds 2 --hold-seconds 5)
laptop_options=(--bulk-rate 10000 --warmup-seconds 4 --hold-seconds 2)
stall_options=(--seconds 15 --warmup-seconds 3)
stall_timeout_seconds=52

# Usage: run_workload NAME DRIVER_CORES DRIVER_ARGUMENT...
# Ends the driver and its peers at $deadline, which counts in $SECONDS.
run_workload() {
  local prefix=$output_directory/$1 driver_cores=$2 exit_code=0 start_seconds=$SECONDS
  local remaining_seconds=$((deadline - SECONDS))
  shift 2
  if [ "$remaining_seconds" -le 0 ]; then
    echo skipped >"$prefix.status"
    return
  fi
  timeout --kill-after 3 "$remaining_seconds" taskset -c "$driver_cores" "$driver" run "$@" \
    --keel "$keel" --data "$prefix.data" --json "$prefix.json" --export-count 1 \
    --heal-limit-seconds "$timeout_seconds" >"$prefix.log" 2>&1 || exit_code=$?
  local status=FAILED
  case $exit_code in
    0) status=passed && rm -rf "$prefix.data" ;;
    124 | 137) status=TIMEOUT ;;
  esac
  echo "$status $((SECONDS - start_seconds))s" >"$prefix.status"
}

# Usage: run_in_lane LANE_INDEX NAME DRIVER_ARGUMENT...
run_in_lane() {
  local first_core=$(($1 * 8))
  run_workload "$2" "$((first_core + 6))-$((first_core + 7))" "${@:3}" \
    --peers 3 --cores-per-peer 2 --first-core "$first_core"
}

# Usage: run_stall_workload LANE_INDEX NAME DRIVER_ARGUMENT...
# Shortens the deadline, so that a stalled peer does not delay the lane's next workload.
run_stall_workload() {
  local stall_deadline=$((SECONDS + stall_timeout_seconds))
  local deadline=$((stall_deadline < deadline ? stall_deadline : deadline))
  run_in_lane "$1" "$2" usual "${@:3}" "${stall_options[@]}"
}

run_lanes() {
  run_in_lane 0 heavy-keys heavy-shift --mix keystrokes "${heavy_options[@]}" &
  run_in_lane 1 heavy-usual heavy-shift "${heavy_options[@]}" &
  {
    run_in_lane 2 laptop-keys laptop source-crash --mix keystrokes --heals 3 "${laptop_options[@]}"
    run_in_lane 2 overwrites laptop --mix overwrites --heals 1 "${laptop_options[@]}"
    run_stall_workload 2 hot-paragraphs --mix hot_paragraphs
  } &
  {
    run_in_lane 3 laptop-usual laptop --heals 3 "${laptop_options[@]}"
    run_stall_workload 3 table-rows --mix table_rows --shape long_table
    run_in_lane 3 steady usual idle --editing-peers 2 --warmup-seconds 35 --seconds 15
  } &
  wait
}

# Times are in ms, and CPU in percent of a core. "save" and "visible" are p99/maximum, and
# "rss" is the median peer's current/the largest peak resident memory in MB.
print_figures() {
  jq -j '
    def format(name; values): [values | numbers | if . < 20 then . * 10 | round / 10 else round end]
      | if length > 0 then " \(name)=\(map(tostring) | join("/"))" else "" end;
    (del(.setup, .failures, .result) | to_entries[] | .key as $scenario | .value
      | (.phases | .healing // .connected // .idle) as $phase
      | " [\($scenario)]",
        format("heal"; .healToIdenticalMs.all[]?),
        format("history"; .healToHistoryMs.worst),
        format("MB"; .separatedReceivedMB.median),
        format("save"; $phase.saveMs | .p99, .max),
        if .phases.healing then empty else
          format("visible"; $phase.visibilityMs | .p99, .max),
          " cpu=\($phase.cpuPercentPerReceiver // $phase.cpuPercentPerPeer)"
        end,
        format("rss"; .residentMB.median, .peakResidentMB.worst),
        if .lastVerification then "" else " unchecked" end),
    (.failures[0] // empty | " \(.[:130])")' "$1"
}

mkdir "$output_directory"
# Builds both programs before the timeout starts.
"$keel" --help >/dev/null
"$driver" --help >/dev/null
deadline=$((SECONDS + timeout_seconds))
case $suite in
  lanes) run_lanes ;;
  150-peers) run_workload 150-peers 0-31 usual --peers 150 --warmup-seconds 30 --seconds 20 ;;
  eight-cores)
    run_workload eight-cores 24-31 heavy-shift --mix keystrokes --peers 3 --cores-per-peer 8 \
      "${heavy_options[@]}"
    ;;
  *)
    echo "targets.sh: unknown suite: $suite" >&2
    exit 2
    ;;
esac

for status_file in "$output_directory"/*.status; do
  prefix=${status_file%.status}
  printf '%s %s' "${prefix##*/}" "$(cat "$status_file")"
  if [ -f "$prefix.json" ]; then
    print_figures "$prefix.json"
  elif [ -f "$prefix.log" ]; then
    printf ' %s' "$(tail -n 1 "$prefix.log" | cut -c 1-100)"
  fi
  echo
done
! grep -qv '^passed' "$output_directory"/*.status
