# shellcheck shell=sh
# Starts the in-process benchmarks that "merge.sh build" compiles. Expects $checkout.
: "${checkout:?}"
# shellcheck source=bin/lib/find-jdk.sh
. "$checkout/bin/lib/find-jdk.sh"
find_jdk

# The parameters are JVM options, a main class and its arguments.
run_java() {
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    -cp "$checkout/benchmarks/target/classes:$checkout/benchmarks/target/driver/*" "$@"
}
