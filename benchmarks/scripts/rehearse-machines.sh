#!/bin/bash
# Usage: rehearse-machines.sh BUNDLE DIRECTORY [PEERS_PER_MACHINE]
# Runs every command of machines.sh on four machines in two sites, each a private network namespace.
# BUNDLE is from "machines.sh prepare"; the new DIRECTORY gets the data, logs and results.
set -euo pipefail

if [ -z "${KEEL_REHEARSAL_NAMESPACE:-}" ]; then
  KEEL_REHEARSAL_NAMESPACE=1 exec unshare --map-root-user --net --mount "$0" "$@"
fi
PATH=$PATH:/usr/sbin:/sbin
machines=$(dirname "$0")/machines.sh
bundle=$1 directory=$2 peer_count=${3:-2}
layout=$directory/layout.txt
mkdir "$directory"
export TMPDIR=$directory

# "ip netns" keeps its names in /run, which is private to this mount namespace from here on.
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add name switch up type bridge
ip address add 192.0.2.100/24 dev switch
for machine in 1 2 3 4; do
  ip netns add "machine$machine"
  ip link add name "port$machine" up master switch type veth peer name eth0 netns "machine$machine"
  ip -n "machine$machine" address add "192.0.2.$machine/24" dev eth0
  ip -n "machine$machine" link set eth0 up
  ip -n "machine$machine" link set lo up
  echo "site$(((machine - 1) / 2)) 192.0.2.$machine $peer_count 7000" >>"$layout"
done

kill_cluster() {
  for machine in 1 2 3 4; do "$machines" kill "$directory/data$machine"; done
}
trap kill_cluster EXIT

start_machine() {
  ip netns exec "machine$1" "$machines" start "$bundle" "$layout" "192.0.2.$1" \
    "$directory/data$1" "$directory/logs$1"
}

# Runs the scenario $2 with one partition of the mode $1.
run_heal() {
  local schedule=$(($(date +%s) + 15)),12,30,1 machine
  for machine in 1 2 3 4; do
    ip netns exec "machine$machine" "$machines" partition "$bundle" "$layout" "192.0.2.$machine" \
      "$1" "$schedule" &
  done
  "$machines" bench "$bundle" "$layout" "${@:2}" --schedule "$schedule" --heals 1 --scale 0.02 \
    --rate 100 --bulk-rate 500 --hold-seconds 2 --export-count 2 --json "$directory/$2.json"
  wait
}

start_new_cluster() {
  local machine pid pids=()
  kill_cluster
  rm -rf "$directory"/data[1-4]
  for machine in 1 2 3 4; do
    start_machine $machine &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

start_new_cluster
"$machines" bench "$bundle" "$layout" idle usual --seconds 5 --rate 100 --warmup-seconds 2
run_heal site site-split
# Peers of one machine always reach each other, so a laptop needs a machine of its own.
[ "$peer_count" -ne 1 ] || run_heal laptops shift --offline-peers 2

start_new_cluster
"$machines" gateways "$layout" | tee "$directory/gateways.txt"
gateway_address=$(awk '$1 == "site1" { print $3; exit }' "$directory/gateways.txt")
origin=$(date +%s)
echo "20 30 crash $gateway_address" >"$directory/faults.txt"
"$machines" record "$bundle" "$layout" --faults "$directory/faults.txt" --origin "$origin" \
  --history "$directory/history.json.gz" --rate 50 --peak-rate 150 --export-count 2 &
recorder_pid=$!
sleep 21
"$machines" kill "$directory/data${gateway_address##*.}"
sleep 5
start_machine "${gateway_address##*.}"
wait $recorder_pid
"$machines" check "$bundle" "$directory/history.json.gz" >/dev/null
echo "the rehearsal passed"
