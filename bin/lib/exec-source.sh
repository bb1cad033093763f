# shellcheck shell=sh
# Expects $checkout.
: "${checkout:?}"
# shellcheck source=bin/lib/find-jdk.sh
. "$checkout/bin/lib/find-jdk.sh"

# Replaces this process with the Java source file $1, run against a build of the current sources.
exec_source() {
  source_file=$checkout/$1
  shift
  find_jdk
  export JAVA_HOME
  build=$("$checkout/bin/lib/build.sh")
  exec "$JAVA_HOME/bin/java" -ea --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC \
    -cp "$build/lib/*" "$source_file" "$@"
}
