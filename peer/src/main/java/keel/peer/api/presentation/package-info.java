/** Answers the requests that present nodes, and keeps the indexes that they need. */
package keel.peer.api.presentation;
