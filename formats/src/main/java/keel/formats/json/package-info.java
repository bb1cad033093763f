/** Reads and writes JSON values. */
package keel.formats.json;
