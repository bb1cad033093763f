/** Replaces text as the manual prints it. */
package keel.formats.replacement;
