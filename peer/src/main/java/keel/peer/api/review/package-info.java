/** The HTTP resources that review work: conflicts, changes, edits, reverts and replacements. */
package keel.peer.api.review;
