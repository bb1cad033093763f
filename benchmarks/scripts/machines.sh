#!/bin/bash
# Runs peers and drivers on many Linux machines, which need no remote shell, package registry or
# multicast. Each needs bash, curl, a JDK 25, this script, BUNDLE and LAYOUT.
set -euo pipefail
unset CDPATH

congestion_control_file=/proc/sys/net/ipv4/tcp_congestion_control

print_usage() {
  cat >&2 <<'USAGE'
On the build machine:
  machines.sh prepare BUNDLE [MANUAL_SIZE [PRODUCT_COMMIT]]
On each machine of LAYOUT, as root:
  machines.sh start BUNDLE LAYOUT HOST DIRECTORY LOG_DIRECTORY    also after a crash
  machines.sh kill DIRECTORY
  machines.sh partition BUNDLE LAYOUT HOST site|laptops SCHEDULE
On the driver, which is not in LAYOUT:
  machines.sh bench BUNDLE LAYOUT ARGUMENTS...     keel-bench run
  machines.sh record BUNDLE LAYOUT ARGUMENTS...    keel-check record
  machines.sh check BUNDLE ARGUMENTS...            keel-check check
  machines.sh gateways LAYOUT                      the traffic from other sites, busiest host first

LAYOUT has a line "SITE HOST PEER_COUNT FIRST_PORT" for each machine, grouped by site. A machine uses
2 * PEER_COUNT + 1 ports. "site" separates the last site, and "laptops" each of its machines.
USAGE
  exit 2
}

fail() {
  echo "machines.sh: $*" >&2
  exit 1
}

# Builds the commit $1 in the directory $2, and runs $3 there to fill its build cache.
build_commit() {
  mkdir "$2"
  git -C "$(dirname "$0")/../.." archive "$1" | tar -xf - -C "$2"
  "$2/$3" --help >/dev/null
}

prepare_bundle() {
  local bundle=$1 node_count=${2:-400000} product_commit=${3:-HEAD} nft_path
  [ ! -e "$bundle" ] || fail "BUNDLE=$bundle exists"
  nft_path=$(PATH=$PATH:/usr/sbin:/sbin command -v nft) || fail "nft is not installed"
  staging=$(mktemp -d)
  trap 'rm -rf "$staging"' EXIT
  build_commit "$product_commit" "$staging/product" bin/keel
  build_commit HEAD "$staging/driver" bin/keel-bench
  "$staging/driver/bin/keel-bench" generate "$staging/manual.jsonl" --nodes "$node_count"
  "$staging/product/bin/keel" init --data "$staging/first-peer" --import "$staging/manual.jsonl"
  "$staging/product/bin/keel" invite --data "$staging/first-peer" >"$staging/invitation"
  od -An -N24 -tx1 /dev/urandom | tr -d ' \n' >"$staging/token"
  mkdir -p "$staging/tools/lib" "$bundle"
  ldd "$nft_path" | awk '$2 == "=>" && $1 !~ /^libc\./ { print $3 }' |
    xargs cp -t "$staging/tools/lib" "$nft_path"
  cat >"$staging/tools/nft" <<'WRAPPER'
#!/bin/sh
LD_LIBRARY_PATH=${0%/*}/lib exec "${0%/*}/lib/nft" "$@"
WRAPPER
  chmod +x "$staging/tools/nft"
  # An archive keeps the jars' modification times, without which the JVM ignores its cache.
  tar -czf "$bundle/bundle.tar.gz" -C "$staging" product driver first-peer invitation token tools
  sha256sum <"$bundle/bundle.tar.gz" | cut -c1-16 >"$bundle/id"
}

# Sets $unpacked to the content of the bundle $1, and puts its tools on PATH.
unpack_bundle() {
  [ -f "$1/id" ] || fail "BUNDLE=$1 is not the output of \"machines.sh prepare\""
  unpacked=${TMPDIR:-/tmp}/keel-bundle-$(cat "$1/id")
  if [ ! -d "$unpacked" ]; then
    local temporary_directory
    temporary_directory=$(mktemp -d "$unpacked.XXXXXX")
    tar -xzf "$1/bundle.tar.gz" -C "$temporary_directory"
    mv -T "$temporary_directory" "$unpacked" 2>/dev/null || rm -rf "$temporary_directory"
  fi
  PATH=$unpacked/tools:$PATH
}

# The HTTP API refuses a host name that it was not started with, so everything uses addresses.
resolve_host() {
  if [[ $1 =~ ^[0-9.]+$ ]]; then
    echo "$1"
  else
    getent ahostsv4 "$1" | awk 'NR == 1 { print $1 }' | grep . || fail "cannot resolve HOST=$1"
  fi
}

# Fills arrays with the columns of the layout $1.
read_layout() {
  local site host peer_count first_port
  sites=() hosts=() addresses=() peer_counts=() first_ports=()
  while IFS=$' \t\r' read -r site host peer_count first_port || [ -n "$site" ]; do
    [[ -n $site && $site != \#* ]] || continue
    [[ "$peer_count $first_port" =~ ^[1-9][0-9]*\ [1-9][0-9]*$ ]] ||
      fail "$1: the line of \"$site $host\" is not \"SITE HOST PEER_COUNT FIRST_PORT\""
    [[ " ${sites[*]} " != *" $site "* || ${sites[-1]} = "$site" ]] ||
      fail "$1: the lines of SITE=$site are not consecutive"
    sites+=("$site") hosts+=("$host") peer_counts+=("$peer_count") first_ports+=("$first_port")
    addresses+=("$(resolve_host "$host")")
  done <"$1"
  [[ ${#sites[@]} -gt 0 && ${sites[0]} != "${sites[-1]}" ]] || fail "$1 has fewer than two sites"
}

find_machine() {
  local machine
  for machine in "${!hosts[@]}"; do
    [ "${hosts[machine]}" = "$1" ] && echo "$machine" && return
  done
  fail "HOST=$1 is not in LAYOUT"
}

format_link_address() { echo "${addresses[$1]}:$((first_ports[$1] + 1 + 2 * $2))"; }
format_http_address() { echo "${addresses[$1]}:$((first_ports[$1] + 2 + 2 * $2))"; }
format_meter_address() { echo "${addresses[$1]}:${first_ports[$1]}"; }

read_meter() {
  curl -fsS --noproxy '*' --max-time 5 "http://$(format_meter_address "$1")/"
}

# Succeeds if the process of the pid file $1 runs. The variable tells it from a reused id.
is_running() {
  [ -s "$1" ] && grep -qsFxz "KEEL_PID_FILE=$1" "/proc/$(cat "$1")/environ"
}

# Starts the arguments after $1 and $2 in the background, with the pid file $1 and the log $2.
launch_process() {
  if ! is_running "$1"; then
    KEEL_PID_FILE=$1 "${@:3}" </dev/null >>"$2" 2>&1 &
    echo $! >"$1"
  fi
}

# Waits until the arguments after $1 succeed; fails if the process named $1 exits first.
wait_until() {
  until "${@:2}" >/dev/null 2>&1; do
    sleep 0.2
    [ -d "/proc/$(cat "$data_directory/$1.pid")" ] || fail "$1 exited; see $log_directory/$1.log"
  done
}

await_peer() {
  wait_until "peer-$1" grep -E "\"pid\" *: *$(cat "$data_directory/peer-$1.pid")\b" \
    "$data_directory/peer-$1/endpoint.json"
}

# Starts the peer $2 of the machine $1, with the contact address $3.
launch_peer() {
  local link_address http_address
  link_address=$(format_link_address "$1" "$2") http_address=$(format_http_address "$1" "$2")
  launch_process "$data_directory/peer-$2.pid" "$log_directory/peer-$2.log" \
    "$unpacked/product/bin/keel" serve --data "$data_directory/peer-$2" --no-discovery \
    --listen "0.0.0.0:${link_address#*:}" --advertise "$link_address" \
    --http "0.0.0.0:${http_address#*:}" --token-file "$unpacked/token" \
    --join-file "$unpacked/invitation" ${3:+--peer "$3"}
}

# Selects CUBIC, and packets of 1,500 bytes from and to the addresses $1, as on real laptops.
configure_tcp() {
  # A network namespace may not change its default; the last line of "start" names the one in use.
  echo cubic 2>/dev/null >$congestion_control_file || true
  nft -f - <<RULES
add table ip keel_segments
delete table ip keel_segments
table ip keel_segments {
  chain receive {
    type filter hook input priority 0;
    ip saddr { $1 } tcp flags syn tcp option maxseg size set 1460
  }
}
RULES
}

start_machine() {
  local machine=$1 other own_addresses='' other_addresses='' contact_machine=0 contact='' peer
  mkdir -p "$2" "$3"
  data_directory=$(realpath "$2") log_directory=$3
  for other in "${!hosts[@]}"; do
    if [ "${sites[other]}" = "${sites[machine]}" ]; then
      own_addresses+=${own_addresses:+,}${addresses[other]}
    else
      other_addresses+=${other_addresses:+,}${addresses[other]}
    fi
  done
  configure_tcp "$other_addresses"
  launch_process "$data_directory/meter.pid" "$log_directory/meter.log" \
    "$unpacked/driver/bin/keel-bench" meter --port "${first_ports[machine]}" \
    --own-site "$own_addresses" --other-sites "$other_addresses"

  # A site joins through its first machine, and a machine through its first peer.
  while [ "${sites[contact_machine]}" != "${sites[machine]}" ]; do ((++contact_machine)); done
  [ "$contact_machine" -ne "$machine" ] || contact_machine=0
  [ "$machine" -eq 0 ] || contact=$(format_link_address "$contact_machine" 0)
  if [ ! -d "$data_directory/peer-0" ]; then
    [ "$machine" -ne 0 ] || cp -a "$unpacked/first-peer" "$data_directory/peer-0"
    launch_peer "$machine" 0 "$contact"
    await_peer 0
  fi
  launch_peer "$machine" 0 "$contact"
  for ((peer = 1; peer < peer_counts[machine]; peer++)); do
    launch_peer "$machine" "$peer" "$(format_link_address "$machine" 0)"
  done
  for ((peer = 0; peer < peer_counts[machine]; peer++)); do await_peer "$peer"; done
  wait_until meter read_meter "$machine"
  sync -f "$data_directory"
  echo "${peer_counts[machine]} peers run after $SECONDS s, with $(cat $congestion_control_file)"
}

kill_processes() {
  local pid_file
  for pid_file in "$(realpath "$1")"/*.pid; do
    if is_running "$pid_file"; then kill -KILL "$(cat "$pid_file")"; fi
  done
  for pid_file in "$(realpath "$1")"/*.pid; do
    while is_running "$pid_file"; do sleep 0.1; done
  done
}

run_firewall() {
  local machine=$1 mode=$2 other blocked_addresses=()
  [[ $mode = site || $mode = laptops ]] || print_usage
  local is_in_last_site=false is_other_in_last_site
  [ "${sites[machine]}" != "${sites[-1]}" ] || is_in_last_site=true
  for other in "${!hosts[@]}"; do
    is_other_in_last_site=false
    [ "${sites[other]}" != "${sites[-1]}" ] || is_other_in_last_site=true
    if [[ $is_in_last_site != "$is_other_in_last_site" ||
      ($mode = laptops && $is_in_last_site = true && $other != "$machine") ]]; then
      blocked_addresses+=("--block=${addresses[other]}")
    fi
  done
  exec "$unpacked/driver/bin/keel-bench" firewall "${blocked_addresses[@]}" --schedule "$3"
}

list_http_addresses() {
  local machine peer
  for machine in "${!hosts[@]}"; do
    for ((peer = 0; peer < peer_counts[machine]; peer++)); do
      format_http_address "$machine" "$peer"
    done
  done
}

run_bench() {
  local machine site_sizes=() meter_options=()
  for machine in "${!hosts[@]}"; do
    [[ $machine -gt 0 && ${sites[machine]} = "${sites[machine - 1]}" ]] || site_sizes+=(0)
    ((site_sizes[-1] += peer_counts[machine]))
    meter_options+=("--meters=$(format_meter_address "$machine")")
  done
  list_http_addresses | sed "s|.*|http://& $(cat "$unpacked/token")|" >"$unpacked/bench-endpoints"
  exec "$unpacked/driver/bin/keel-bench" run "$@" --endpoints "$unpacked/bench-endpoints" \
    --sites "$(IFS=, && echo "${site_sizes[*]}")" "${meter_options[@]}"
}

run_recorder() {
  list_http_addresses >"$unpacked/check-endpoints"
  exec "$unpacked/driver/bin/keel-check" record "$@" --endpoints "$unpacked/check-endpoints" \
    --token-file "$unpacked/token"
}

list_gateways() {
  local machine interval_seconds=5
  echo "SITE HOST ADDRESS BYTES_A_SECOND BYTES_A_PACKET"
  for machine in "${!hosts[@]}"; do
    { read_meter "$machine" && sleep $interval_seconds && read_meter "$machine"; } | paste -sd' ' |
      awk -v name="${sites[machine]} ${hosts[machine]} ${addresses[machine]}" \
        -v seconds=$interval_seconds 'NF == 6 {
          print name, int(($4 - $1) / seconds), ($5 > $2 ? int(($4 - $1) / ($5 - $2)) : 0) }' &
  done | sort -k1,1 -k4,4nr
}

subcommand=${1:-}
shift || true
case $subcommand:$# in
  prepare:[1-3]) prepare_bundle "$@" ;;
  kill:1) kill_processes "$1" ;;
  gateways:1)
    read_layout "$1"
    list_gateways
    ;;
  check:[2-9])
    unpack_bundle "$1"
    exec "$unpacked/driver/bin/keel-check" check "${@:2}"
    ;;
  start:5 | partition:5 | bench:* | record:*)
    [ $# -ge 3 ] || print_usage
    unpack_bundle "$1"
    read_layout "$2"
    case $subcommand in
      bench) run_bench "${@:3}" ;;
      record) run_recorder "${@:3}" ;;
    esac
    own_machine=$(find_machine "$3")
    case $subcommand in
      start) start_machine "$own_machine" "$4" "$5" ;;
      partition) run_firewall "$own_machine" "$4" "$5" ;;
    esac
    ;;
  *) print_usage ;;
esac
