/** The HTTP resources for people, roles and sign-in. */
package keel.peer.api.people;
