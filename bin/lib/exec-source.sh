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
  disk_sources=$checkout/simulated-disk/src/main/java/keel/simulateddisk
  disk_classes=$build/simulated-disk-$(cat "$disk_sources"/*.java | cksum | tr ' ' -)
  if [ ! -d "$disk_classes" ]; then
    "$JAVA_HOME/bin/javac" -cp "$build/lib/*" -d "$disk_classes.$$" "$disk_sources"/*.java
    mv "$disk_classes.$$" "$disk_classes"
  fi
  exec "$JAVA_HOME/bin/java" -ea --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC \
    -cp "$build/lib/*:$disk_classes" "$source_file" "$@"
}
