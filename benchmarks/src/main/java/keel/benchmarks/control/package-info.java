/**
 * Control experiments: the system calls of a peer without its code, which give the floor of a
 * figure on the same machine. They need only the JDK, so {@code java FILE} runs each one. See
 * journal/save-latency.md and journal/receiver-cpu.md.
 */
package keel.benchmarks.control;
