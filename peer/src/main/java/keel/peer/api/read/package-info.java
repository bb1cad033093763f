/** The resources that read the visible manual: nodes, pages, anchors, conflicts and exports. */
package keel.peer.api.read;
