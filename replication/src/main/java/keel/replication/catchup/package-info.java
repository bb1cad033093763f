/** What a peer downloads and from whom: state, a checkpoint and history. Also their sources. */
package keel.replication.catchup;
