/** The resources about the peer itself: status, metrics, devices, invitation and network switch. */
package keel.peer.api.admin;
