/** The stream of server-sent events that carries the executed form of each edit. */
package keel.peer.api.events;
