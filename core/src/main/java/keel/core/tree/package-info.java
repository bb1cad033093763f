/** Derives placements, cycles, liveness, parts and joins from the state. Internal. */
package keel.core.tree;
