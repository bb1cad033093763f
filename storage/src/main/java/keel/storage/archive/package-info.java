/** The compressed edit archive, and reads of the history across it and the logs. Internal. */
package keel.storage.archive;
