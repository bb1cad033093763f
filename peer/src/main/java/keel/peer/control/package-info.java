/** Comments and approvals, which are annotations of the nodes that they concern. */
package keel.peer.control;
