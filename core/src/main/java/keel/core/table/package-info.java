/** The read model of tables whose columns have identities. */
package keel.core.table;
