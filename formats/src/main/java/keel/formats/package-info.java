/** The entry point for the import and export of manuals. */
package keel.formats;
