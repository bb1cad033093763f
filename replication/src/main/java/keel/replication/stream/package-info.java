/** The causally ordered stream of edits and markers on each link, and their merge. */
package keel.replication.stream;
