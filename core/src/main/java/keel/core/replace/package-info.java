/** Finds and replaces text without breaking a number. */
package keel.core.replace;
