#!/bin/sh
# Runs TreeBenchmark on each awkward shape, after "merge.sh build". See journal/tree-resolution.md.
#   tree.sh DIRECTORY   creates the manuals in the new DIRECTORY
set -eu

if [ $# -ne 1 ]; then
  echo "usage: tree.sh DIRECTORY" >&2
  exit 2
fi
script=$(readlink -f "$0")
checkout=${script%/benchmarks/scripts/tree.sh}
# shellcheck source=bin/lib/find-jdk.sh
. "$checkout/bin/lib/find-jdk.sh"
find_jdk

mkdir "$1"
for listener in false true; do
  for workload in table:20000 deleted-table:20000 nesting:200 parts:50000 sites:10 sites:100000; do
    echo "$workload, listener=$listener"
    "$JAVA_HOME/bin/java" "@$checkout/cli/src/main/launcher/jvm.options" "-Dlistener=$listener" \
      -cp "$checkout/benchmarks/target/classes:$checkout/benchmarks/target/driver/*" \
      keel.benchmarks.core.TreeBenchmark "${workload%:*}" "$1/${workload%:*}-$listener" "${workload#*:}"
  done
done
