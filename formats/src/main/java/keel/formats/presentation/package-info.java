/**
 * How a node reads: its text, title, number and resolved references. The editor's page, the
 * outline, search and the HTML export all show what {@link keel.formats.presentation.Presenter}
 * returns.
 */
package keel.formats.presentation;
