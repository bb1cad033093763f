/** Runs the real core, storage and replication code under seeded faults, on one thread. */
package keel.simulator;
