/** Connections, messages and their encodings. */
package keel.replication.wire;
