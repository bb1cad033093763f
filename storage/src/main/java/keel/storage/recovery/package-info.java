/** Rebuilds the state of a peer from its checkpoint and logs at a start. Internal. */
package keel.storage.recovery;
