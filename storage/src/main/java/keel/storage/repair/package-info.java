/** Finds damaged files, and restores or salvages their content. Internal. */
package keel.storage.repair;
