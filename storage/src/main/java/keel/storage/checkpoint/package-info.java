/** The manifest, the checkpoint, and the writing of the tables that it names. Internal. */
package keel.storage.checkpoint;
