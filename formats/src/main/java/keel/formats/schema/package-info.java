/** The content models and attributes of DocBook and DITA, as automata. */
package keel.formats.schema;
