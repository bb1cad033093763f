/** The PDF export, which the process of the module {@code pdf} typesets. */
package keel.formats.pdf;
