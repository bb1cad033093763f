/** The write-ahead log and its mirror. Internal. */
package keel.storage.log;
