/** Text matching for the search of the visible manual. */
package keel.core.search;
