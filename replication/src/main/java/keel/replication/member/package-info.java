/** What a peer knows about the addresses of the others. */
package keel.replication.member;
