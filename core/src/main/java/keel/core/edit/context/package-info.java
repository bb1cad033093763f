/** The state of an edit under construction: its base, keys and text records. Internal. */
package keel.core.edit.context;
