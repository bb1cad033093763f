/** Immutable sorted tables of records, and the merge tree that they form. Internal. */
package keel.storage.table;
