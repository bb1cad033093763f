/** The counters of a running peer, and their text format. */
package keel.peer.api.metrics;
