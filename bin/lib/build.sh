#!/bin/sh
# Builds the product into .build/FINGERPRINT and prints that directory; all other output goes to
# standard error. Called by bin/keel, which has exported JAVA_HOME.
#
# The build runs on a private copy of the sources and is published by one rename. A published build
# never changes, so neither a rebuild nor a concurrent Maven run affects a running peer.
set -eu

cd "${0%/bin/lib/build.sh}"
# shellcheck source=bin/lib/find-jdk.sh
. bin/lib/find-jdk.sh
# shellcheck source=bin/lib/sources.sh
. bin/lib/sources.sh
# shellcheck source=bin/lib/lock.sh
. bin/lib/lock.sh
# shellcheck source=bin/lib/aot-cache.sh
. bin/lib/aot-cache.sh
builds=$PWD/.build
failure_log=$builds/failure.log

report_failure() {
  tail -n 40 "$failure_log" >&2
  echo "keel: the build failed; the full output is in $failure_log" >&2
  exit 1
}

# Removes the builds that no process names on its command line, except the two latest: a launcher
# may have chosen the previous one and not started its JVM yet.
remove_unused_builds() {
  command_lines=$(ps -A -ww -o args= 2>/dev/null) || return 0
  # shellcheck disable=SC2012 # The names hold only digits and a hyphen.
  (cd "$builds" && ls -td [0-9]*) | tail -n +3 | while read -r name; do
    case $command_lines in
      *"/.build/$name/"*) ;;
      *) mv "$builds/$name" "$staging/" ;;
    esac
  done
}

# Extracts this platform's Zstandard library into the directory $1, which holds its jar. zstd-jni
# otherwise copies it to the temporary directory at each start, which fails on a full disk.
extract_zstd_library() {
  platform=$(uname -sm | tr '[:upper:] ' '[:lower:]/' |
    sed 's,linux/x86_64,linux/amd64,; s,arm64,aarch64,')
  suffix=
  case $platform in
    # Windows appends ".dll" to the name of a library that has no extension.
    mingw*/x86_64 | msys*/x86_64) platform=win/amd64 suffix=.dll ;;
    mingw* | msys*) platform=win/aarch64 suffix=.dll ;;
  esac
  "$JAVA_HOME/bin/jar" --extract --file "$1"/zstd-jni-*.jar --dir "$staging/zstd" "$platform"
  [ ! -d "$staging/zstd/$platform" ] || mv "$staging/zstd/$platform"/* "$1/libzstd-jni$suffix"
}

if ! mkdir -p "$builds" 2>/dev/null || [ ! -w "$builds" ]; then
  echo "keel: the build is missing or stale, and $builds is not writable" >&2
  exit 1
fi
exec 9>"$builds/lock"
has_waited=false
if ! acquire_lock -n; then
  has_waited=true
  acquire_lock
fi

build=$builds/$(print_fingerprint)
if [ ! -d "$build" ]; then
  # Launchers that queued behind a failed build share its result.
  if $has_waited && [ -f "$failure_log" ]; then
    report_failure
  fi
  require_maven
  echo "keel: building, because the sources are new or have changed" >&2
  rm -rf "$failure_log" "$builds"/staging.*
  staging=$builds/staging.$$
  trap 'rm -rf "$staging"' EXIT
  trap 'exit 130' HUP INT TERM
  mkdir "$staging"
  find_sources -print 2>/dev/null | tar -cf - -T - | tar -xf - -C "$staging"
  # The sources may have changed since the first fingerprint, so name the build after the copy.
  build=$builds/$(cd "$staging" && print_fingerprint)
  # Maven exits before the optimizing compiler would repay its CPU time.
  export MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}"
  if ! (cd "$staging" && mvn -B -ntp -q -Dstyle.color=never -Plauncher -Dmaven.test.skip \
    -pl cli -am package) >"$staging/build.log" 2>&1 9>&-; then
    mv "$staging/build.log" "$failure_log"
    report_failure
  fi
  output=$staging/cli/target/launcher
  cp "$staging"/cli/src/main/launcher/*.options "$output/"
  extract_zstd_library "$output/lib"
  {
    "$JAVA_HOME/bin/java" -cp "$output/lib/*:$staging/cli/target/classes" \
      keel.cli.ClassFileUpgrader "$output"/lib/picocli-*.jar
    create_aot_cache "$JAVA_HOME" "$output" "$staging/training"
  } >"$output/training.log" 2>&1 9>&- || rm -f "$output/keel.aot"
  [ -d "$build" ] || mv "$output" "$build"
  remove_unused_builds
fi
printf '%s\n' "$build"
