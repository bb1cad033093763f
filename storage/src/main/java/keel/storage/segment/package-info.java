/** Sets and runs of stored edits, which the log and the archive have in common. Internal. */
package keel.storage.segment;
