/** Compares the peer's search with a word index. See journal/editor-search.md. */
package keel.benchmarks.search;
