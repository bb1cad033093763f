/** The interface through which storage reaches its files, and the operating system behind it. */
package keel.storage.disk;
