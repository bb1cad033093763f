/** The entry point: creates, joins, opens, verifies and copies a data directory. */
package keel.storage.directory;
