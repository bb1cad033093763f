/** Versions, and how two peers find the sites on which theirs differ. */
package keel.replication.version;
