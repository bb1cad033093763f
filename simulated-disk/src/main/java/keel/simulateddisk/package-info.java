/** A disk with injectable faults, for tests and the simulator. Not part of the product. */
package keel.simulateddisk;
