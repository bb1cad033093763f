/** JSON Lines, and the JSON form of a node that the HTTP interface shares. */
package keel.formats.jsonl;
