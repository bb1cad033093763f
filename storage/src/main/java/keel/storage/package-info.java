/**
 * Durable storage of one manual. {@link keel.storage.directory.DataDirectory} is the entry point,
 * and {@link keel.storage.Replica} joins a document to its files.
 */
package keel.storage;
