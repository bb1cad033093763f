/**
 * The HTTP interface. {@link keel.peer.api.Api} lists the routes, and the subpackages hold one
 * class for each resource. Handlers start on the event loop, which owns the document, and move long
 * work to a worker.
 */
package keel.peer.api;
