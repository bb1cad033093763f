/** The routes that issue, list, show and compare releases. */
package keel.peer.api.release;
