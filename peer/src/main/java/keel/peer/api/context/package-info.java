/** What the resources share: access to the running peer, id parsing and paged listings. */
package keel.peer.api.context;
