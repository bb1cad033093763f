/** Composed operations: the net steps of many edits, sorted by node. Internal to the core. */
package keel.core.composition;
