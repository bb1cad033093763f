/** The export as a static web site, which a browser reads from {@code file:} URLs. */
package keel.formats.site;
