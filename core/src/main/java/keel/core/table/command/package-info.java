/** Plans the operations of row, column and cell commands. */
package keel.core.table.command;
