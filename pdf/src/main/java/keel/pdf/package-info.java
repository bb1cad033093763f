/**
 * The process that typesets the elements of the HTML export as PDF, through XSL-FO and Apache FOP.
 * Lengths are in points. See journal/pdf-export.md.
 */
package keel.pdf;
