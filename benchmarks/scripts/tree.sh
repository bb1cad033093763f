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
# shellcheck source=benchmarks/scripts/run-java.sh
. "$checkout/benchmarks/scripts/run-java.sh"

mkdir "$1"
for listener in false true; do
  for workload in table:20000 deleted-table:20000 nesting:200 parts:50000 sites:10 sites:100000; do
    echo "$workload, listener=$listener"
    run_java "@$checkout/cli/src/main/launcher/jvm.options" "-Dlistener=$listener" \
      keel.benchmarks.core.TreeBenchmark "${workload%:*}" "$1/${workload%:*}-$listener" "${workload#*:}"
  done
done
