/** Reads the files of earlier releases, and converts them. No other package knows an old format. */
package keel.storage.migration;
