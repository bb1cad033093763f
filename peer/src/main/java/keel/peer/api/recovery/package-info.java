/** The resources that list the memory area and the history of a node, and revert a node. */
package keel.peer.api.recovery;
