/** Carries edits between peers that have no network. See docs/exchange-files.md. */
package keel.peer.exchangefile;
