/** Read-only views of a state, and the indexes that they use. */
package keel.core.view;
