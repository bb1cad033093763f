/** The browser editor's files, and the resources that serve its outline, search and review. */
@NullMarked
package keel.peer.api.editor;

import org.jspecify.annotations.NullMarked;
