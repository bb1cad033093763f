#!/bin/sh
# Times the replies to saves during downloads of exports, with and without a congested link to the
# client, in about 12 minutes. A server that shares no code with Keel is the control.
#   congestion.sh DIRECTORY CORES   keeps the data in the new DIRECTORY; all peers share CORES
# See journal/checker-design.md.
set -eu

if [ $# -ne 2 ]; then
  echo "usage: congestion.sh DIRECTORY CORES" >&2
  exit 2
fi
script=$(readlink -f "$0")
checkout=${script%/benchmarks/scripts/congestion.sh}
keel=$checkout/bin/keel
if [ -z "${KEEL_CONGESTION_NAMESPACE:-}" ]; then
  # These may have to build, and the namespace has no route to a Maven repository.
  mkdir "$1"
  "$checkout/bin/keel-bench" generate "$1/manual.jsonl"
  "$keel" init --data "$1/peer-0" --import "$1/manual.jsonl" --admin-key "$1/admin.key" >/dev/null
  # The end of the process namespace ends the servers.
  KEEL_CONGESTION_NAMESPACE=1 exec unshare --map-root-user --net --mount-proc --pid --kill-child \
    "$script" "$@"
fi
cd "$1"
cores=$2
export KEEL_TOKEN_FILE="$PWD/token" NSTAT_HISTORY="$PWD/nstat"
(umask 077 && od -An -tx1 -N24 /dev/urandom | tr -d ' \n' >token)

# Links the new namespace $1 to this one, the router, on the subnet $2.
add_host() {
  ip netns add "$1"
  ip link add name "$1" type veth peer name uplink netns "$1"
  ip address add "$2.1/24" dev "$1"
  ip link set dev "$1" up
  ip -n "$1" address add "$2.2/24" dev uplink
  ip -n "$1" link set dev uplink up
  ip -n "$1" link set dev lo up
  ip -n "$1" route add default via "$2.1"
}

# Starts peer number $1 with the other arguments as options, and waits until it answers.
start_peer() {
  index=$1
  shift
  ip netns exec servers taskset -c "$cores" "$keel" serve --data "peer-$index" --no-discovery \
    --listen 127.0.0.1:0 --http "192.0.2.2:800$index" "$@" >"peer-$index.log" 2>&1 &
  until [ -f "peer-$index/endpoint.json" ]; do
    kill -0 $!
    sleep 0.1
  done
}

join_peers() {
  for number in "$@"; do
    start_peer "$number" --join-file invitation
    peers=$peers,192.0.2.2:800$number
  done
}

# Prints the title $1, and times saves on the addresses $2 during the downloads that the other
# arguments describe. The duration exceeds the time after which a peer closes a stalled export.
measure_replies() {
  echo "== $1"
  ip netns exec servers nstat -n
  ip netns exec client node "${script%.sh}.mjs" download 70 "$3" "$4" "$5" &
  downloader=$!
  if [ -n "$is_limited" ]; then
    ip netns exec servers node "${script%.sh}.mjs" save 70 "$2" 30 | sed 's/^/on loopback: /' &
  fi
  ip netns exec client node "${script%.sh}.mjs" save 70 "$2" "$save_rate"
  wait $downloader $!
  ip netns exec servers nstat -z TcpOutSegs TcpRetransSegs TcpExtTCPTimeouts |
    awk 'NR > 1 { printf "%s %s  ", $1, $2 } END { print "" }'
}

mount -t tmpfs none /run
sysctl -qw net.ipv4.ip_forward=1
add_host servers 192.0.2
add_host client 198.51.100
start_peer 0
"$keel" invite --data peer-0 >invitation
peers=192.0.2.2:8000
join_peers 1 2
is_limited=
save_rate=500
measure_replies "no downloads" "$peers" "$peers" 0 fast
measure_replies "3 fast readers" "$peers" "$peers" 3 fast
measure_replies "60 fast readers" "$peers" "$peers" 60 fast
measure_replies "60 slow readers" "$peers" "$peers" 60 slow
measure_replies "60 stalled readers" "$peers" "$peers" 60 stalled

# Each peer streams at most 16 exports at a time.
join_peers 3 4 5 6 7 8 9
control=192.0.2.2:9000
ip netns exec servers node "${script%.sh}.mjs" serve 192.0.2.2 9000 &
# Without segmentation offload, the router's queue holds and drops single packets.
ip -n servers link set dev uplink gso_max_segs 1
tc qdisc add dev client root handle 1: tbf rate 57mbit burst 16k latency 50ms
# The limit counts packets, as a network card's does. A limit in bytes would spare short replies.
tc qdisc add dev client parent 1:1 pfifo limit 240
is_limited=true
save_rate=200
measure_replies "limited link, 150 exports" "$peers" "$peers" 150 fast
measure_replies "limited link, 150 downloads from the control" "$peers" $control 150 fast
measure_replies "limited link, saves and 150 downloads on the control" $control $control 150 fast
measure_replies "limited link, 24 exports" "$peers" "$peers" 24 fast
