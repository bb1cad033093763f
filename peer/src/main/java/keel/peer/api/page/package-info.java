/** Reads the part of the manual that the editor's page shows. */
package keel.peer.api.page;
