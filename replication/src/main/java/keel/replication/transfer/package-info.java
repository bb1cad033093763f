/** Resumable transfers of opaque parts, at the rate that their receiver allows. */
package keel.replication.transfer;
