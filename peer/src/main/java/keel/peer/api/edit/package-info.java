/** The resources that parse and submit edits, and report when an edit is visible. */
package keel.peer.api.edit;
