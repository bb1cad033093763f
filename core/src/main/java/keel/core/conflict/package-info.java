/** Derives the conflicts of a node from the state. Internal. */
package keel.core.conflict;
