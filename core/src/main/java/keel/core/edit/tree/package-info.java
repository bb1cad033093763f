/** Builds inserts, moves, deletions, splits, joins and value changes. Internal. */
package keel.core.edit.tree;
