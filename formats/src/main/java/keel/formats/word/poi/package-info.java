/** The only code that uses Apache POI. It has its own class loader, so nothing may name it. */
package keel.formats.word.poi;
