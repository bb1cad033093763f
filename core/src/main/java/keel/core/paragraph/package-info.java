/** Derives the text that a paragraph shows from its concurrent versions. Internal. */
package keel.core.paragraph;
