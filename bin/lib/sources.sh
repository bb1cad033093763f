# shellcheck shell=sh
# Names the inputs of the product's build. The functions run in the root of a source tree.

# Runs "find" over every input file, with the arguments as its action.
find_sources() {
  find pom.xml ./*/pom.xml .mvn \
    core/src/main storage/src/main replication/src/main formats/src/main peer/src/main \
    cli/src/main disk/src/main pdf/src/main -type f "$@"
}

# Prints a checksum of the names and contents of the inputs and of the JDK's version. Modification
# times are ignored, because copies, checkouts and clock changes make them wrong in both directions.
print_fingerprint() {
  {
    find_sources -exec cksum {} + 2>/dev/null
    cksum <"$JAVA_HOME/release"
  } | LC_ALL=C sort | cksum | tr ' ' -
}

# As find_sources, for the browser editor.
find_editor_sources() {
  find web/package.json web/package-lock.json web/tsconfig.json web/vite.config.ts web/index.html \
    web/src formats/src/main/resources/keel/formats/presentation/roles.json -type f "$@"
}

print_editor_fingerprint() {
  find_editor_sources -exec cksum {} + 2>/dev/null | LC_ALL=C sort | cksum | tr ' ' -
}
