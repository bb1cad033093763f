/** The resources of comments, approvals and the checks before a release. */
package keel.peer.api.control;
