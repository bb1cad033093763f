# shellcheck shell=sh
# Defines find_jdk and require_maven. Expects $checkout, or the checkout as working directory.
# shellcheck source=bin/lib/install-tool.sh
. "${checkout:-.}/bin/lib/install-tool.sh"

required_java_version=25

# Succeeds if the directory $1 is a JDK of at least the required version. Reads the release file,
# because "java -version" would cost a JVM start.
is_suitable_jdk() {
  [ -x "$1/bin/javac" ] && [ -r "$1/release" ] || return 1
  while IFS='="' read -r release_key _ release_value; do
    if [ "$release_key" = JAVA_VERSION ]; then
      java_version=${release_value%%[!0-9]*}
      [ "${java_version:-0}" -ge "$required_java_version" ]
      return
    fi
  done <"$1/release"
  return 1
}

# Exports the first suitable JDK among the arguments as JAVA_HOME. The required version is preferred
# to a later one, which the formatter and Error Prone may not support yet.
select_jdk() {
  later_jdk=
  for candidate in "$@"; do
    if is_suitable_jdk "$candidate"; then
      if [ "$java_version" -eq "$required_java_version" ]; then
        export JAVA_HOME="$candidate"
        return
      fi
      later_jdk=${later_jdk:-$candidate}
    fi
  done
  [ -n "$later_jdk" ] && export JAVA_HOME="$later_jdk"
}

# Exports JAVA_HOME if this machine has a suitable JDK.
search_jdk() {
  [ -n "${JAVA_HOME:-}" ] && select_jdk "$JAVA_HOME" && return
  path_javac=$(command -v javac) && path_javac=$(readlink -f "$path_javac") || path_javac=
  select_jdk "${path_javac%/bin/javac}" "$tool_directory/jdk/lib/jvm" \
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    /usr/local/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* "${HOME:-}"/.jdks/*
}

# Exports JAVA_HOME, after installing a JDK if necessary, or fails with advice. KEEL_JAVA_HOME
# disables the search and the installation.
find_jdk() {
  if [ -n "${KEEL_JAVA_HOME:-}" ]; then
    select_jdk "$KEEL_JAVA_HOME" && return
    searched="KEEL_JAVA_HOME=$KEEL_JAVA_HOME"
  else
    search_jdk || install_tool jdk "JDK $required_java_version" search_jdk && return
    searched="JAVA_HOME, PATH or the usual installation directories"
  fi
  cat >&2 <<MESSAGE
keel: no JDK $required_java_version or later in $searched.
Install one and run the command again; it need not be the default java:
  Debian 13, Ubuntu 24.04   sudo apt install openjdk-$required_java_version-jdk-headless
  macOS                     brew install --cask temurin@$required_java_version
  any system                https://adoptium.net/temurin/releases/?version=$required_java_version
For a JDK in another directory, set JAVA_HOME.
MESSAGE
  return 1
}

find_maven() {
  command -v mvn >/dev/null || { use_installed_tool maven && command -v mvn >/dev/null; }
}

# Puts Maven on PATH, after installing it if necessary, or fails with advice.
require_maven() {
  find_maven || install_tool maven "Apache Maven" find_maven && return
  echo 'keel: the build needs Apache Maven 3.8 or later, and PATH has no mvn.' >&2
  echo 'Install it with "sudo apt install maven" or "brew install maven".' >&2
  return 1
}
