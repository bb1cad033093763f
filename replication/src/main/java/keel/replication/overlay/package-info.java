/** Which links a peer keeps, and which of them form the tree for live edits. */
package keel.replication.overlay;
