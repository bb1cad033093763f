/** Plans the revert of a past edit from its history. Internal. */
package keel.core.revert;
