# shellcheck shell=sh
# Builds and starts the black-box drivers, keel-bench and keel-check. Expects $checkout and
# $JAVA_HOME.
: "${checkout:?}"

# The drivers are compiled without the product's sources, so they cannot share code with it.
find_driver_sources() {
  kit=testkit/src/main/java/keel/testkit
  find pom.xml ./*/pom.xml .mvn $kit/checker $kit/network $kit/process $kit/workload \
    benchmarks/src/main/java/keel/benchmarks/driver -type f "$@"
}

build_driver() (
  require_maven
  echo "${0##*/}: building, because the sources are new or have changed" >&2
  mkdir -p "$checkout/.build"
  staging=$(mktemp -d "$checkout/.build/bench-staging.XXXXXX")
  trap 'rm -rf "$staging"' EXIT
  cd "$checkout" || exit
  find_driver_sources -print | tar -cf - -T - | tar -xf - -C "$staging"
  cd "$staging" || exit
  mvn -B -ntp -q -Dstyle.color=never -Pdriver -Dmaven.test.skip -pl benchmarks -am package >&2
  cp benchmarks/target/keel-benchmarks-*.jar benchmarks/target/driver/
  [ -d "$build" ] || mv benchmarks/target/driver "$build"
)

# Sets $build to the directory of the drivers' jars, and builds them if the sources have changed.
prepare_driver() {
  fingerprint=$(cd "$checkout" && find_driver_sources -exec cksum {} + | LC_ALL=C sort | cksum)
  build=$checkout/.build/bench-${fingerprint%% *}
  [ -d "$build" ] || build_driver
}

# Replaces this process with the arguments in a new network namespace. Returns if the system allows
# no such namespace or no packet filter in it.
exec_in_namespace() {
  PATH=$PATH:/usr/sbin:/sbin
  unshare_flags=-rn
  [ "$(id -u)" -eq 0 ] && unshare_flags=-n
  if unshare $unshare_flags sh -c 'ip link set lo up && nft add table ip probe' 2>/dev/null; then
    exec unshare $unshare_flags sh -c 'ip link set lo up && exec "$@"' sh "$@"
  fi
}
