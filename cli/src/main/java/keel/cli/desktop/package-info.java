/** The logon entry, shortcut and browser of the current user, on each operating system. */
package keel.cli.desktop;
