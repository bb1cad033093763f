/** The state machine that joins the other packages, with its heartbeats and stored state. */
package keel.replication.engine;
