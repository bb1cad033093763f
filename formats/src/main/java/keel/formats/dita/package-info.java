/** The repair that makes any edited tree a set of valid DITA maps and topics. */
package keel.formats.dita;
