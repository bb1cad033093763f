# shellcheck shell=sh

# Records the ahead-of-time cache for the Java runtime in $1 and the build in $2, with the training
# run's data in $3. Without a cache, Keel only starts more slowly. Cached adapters hold instructions
# for this CPU, and would crash a copy of the build on another. The cache names only the methods
# that the run has compiled, so the short run compiles a method after 32 calls. It collects no
# type profiles, which cost more CPU time in the build and gained nothing.
create_aot_cache() {
  "$1/bin/java" "@$2/jvm.options" "-XX:AOTCacheOutput=$2/keel.aot" \
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
    -XX:Tier0InvokeNotifyFreqLog=5 -XX:Tier0BackedgeNotifyFreqLog=8 -XX:Tier3InvocationThreshold=32 \
    -XX:Tier3MinInvocationThreshold=2 -XX:Tier3CompileThreshold=256 -XX:Tier3LoadFeedback=1000 \
    -XX:TieredStopAtLevel=2 \
    -cp "$2/lib/keel-cli.jar" keel.cli.TrainingRun "$3" >/dev/null
}
