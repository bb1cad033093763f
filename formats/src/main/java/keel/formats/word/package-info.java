/** Converts a Word document to DocBook 5. Apache POI is loaded only when one is read. */
package keel.formats.word;
