/** A seeded network and processes in virtual time, for replication's tests and the simulator. */
package keel.simulator.network;
