/** Generates long histories faster than a peer's HTTP API can. See docs/history.md. */
package keel.benchmarks.history;
