/**
 * The merge of concurrent versions of a text: a three-way merge by words. It reads no tree; {@link
 * keel.core.tree.TextResolution} supplies the paragraphs. See journal/text-rule.md.
 */
package keel.core.text;
