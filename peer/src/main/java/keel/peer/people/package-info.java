/** People, roles and sign-in, as a function of the manual's signed statements. */
package keel.peer.people;
