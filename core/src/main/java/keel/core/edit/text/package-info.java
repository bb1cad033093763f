/** Builds splices, mark changes and choices of a side, against revisions. Internal. */
package keel.core.edit.text;
