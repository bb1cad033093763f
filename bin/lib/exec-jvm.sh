# shellcheck shell=sh
# Replaces this process with Keel's JVM, which gets the positional parameters. The last step of
# bin/keel and of the archive's launcher. Expects $JAVA_HOME, the jars' parent in $build, and the
# launcher's path in $script.
: "${build:?}"

# What the entries of `keel install` run.
export KEEL_LAUNCHER="${script:?}"

# The JVM reads arguments and file names as ASCII in the C locale. That is the default of many
# services, and the fallback if any LC_ variable names a missing locale, of which `locale` warns.
case $(locale charmap 2>&1) in
  *ANSI_X3.4* | *ASCII* | *locale*) export LC_ALL=C.UTF-8 ;;
esac

# Each glibc arena retains its freed memory; see journal/jvm-memory.md.
export MALLOC_ARENA_MAX="${MALLOC_ARENA_MAX:-1}"

aot_cache=$build/keel.aot
[ -f "$aot_cache" ] || aot_cache=
zstd_library=$build/lib/libzstd-jni
[ -f "$zstd_library" ] || zstd_library=

case ${1:-} in
  init | import | export) batch_options=$build/batch.options ;;
  *) batch_options= ;;
esac

set -f
# shellcheck disable=SC2086 # KEEL_JAVA_OPTS is a list of words.
exec "$JAVA_HOME/bin/java" "@$build/jvm.options" ${batch_options:+"@$batch_options"} \
  ${aot_cache:+"-XX:AOTCache=$aot_cache"} ${zstd_library:+"-DZstdNativePath=$zstd_library"} \
  ${KEEL_JAVA_OPTS:-} -jar "$build/lib/keel-cli.jar" "$@"
