/**
 * The ports of replication: scheduler, transport and replica. {@link
 * keel.replication.engine.Replicator} is a single-threaded state machine over them; the module
 * starts no thread and opens no socket or file. Unless a class says otherwise, the scheduler's
 * thread owns it.
 *
 * <p>A package uses only this one and those before it: {@code version}, {@code member}, {@code
 * wire}, {@code overlay}, {@code stream}, {@code transfer}, {@code catchup}, {@code engine}.
 */
package keel.replication;
