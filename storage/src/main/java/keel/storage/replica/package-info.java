/** The running replica: its edit path and its background jobs. Internal. */
package keel.storage.replica;
