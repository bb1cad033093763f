/** What an approval of a section covers, and the defects that a release would print. */
package keel.formats.approval;
