/** Sends a checkpoint as chunks, and stores received ones. Internal. */
package keel.storage.transfer;
