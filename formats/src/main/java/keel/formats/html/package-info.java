/** Writes the presentation of a subtree as one printable HTML page. */
package keel.formats.html;
