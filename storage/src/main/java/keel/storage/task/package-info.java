/** Hands work to the injected executors, and orders asynchronous jobs. Internal. */
package keel.storage.task;
