/** Derives the operations that tell a client what an edit changed. Internal. */
package keel.core.event;
