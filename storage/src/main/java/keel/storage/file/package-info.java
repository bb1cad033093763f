/**
 * Names, headers, checksummed blocks and whole-file operations, which every format shares.
 * Internal.
 */
package keel.storage.file;
