package keel.formats.xml;

import keel.core.Mark;

/** The attributes in which Keel keeps what a node's type, label and text cannot hold. */
public final class Reserved {
  public static final String PREFIX = "keel-";

  /** Prefixes a source attribute whose own name starts with {@link #PREFIX}. */
  public static final String ESCAPE_PREFIX = PREFIX + "source-";

  /** On a mark: the mark is an object, and the value is its content as XML. */
  public static final String OBJECT = Mark.OBJECT_ATTRIBUTE;

  /** On a title node: it stands for the label of the node that it is the title of. */
  public static final String LABEL = PREFIX + "label";

  /** During an export: the hash of the picture whose URI the element is to get. */
  public static final String BLOB = PREFIX + "blob";

  /** On a DITA image with a key: the hash of the picture that only stands in for that key. */
  public static final String FALLBACK_BLOB = PREFIX + "fallback-blob";

  /** On a cross-reference: the id or the {@link #ALIAS} of the target node. */
  public static final String TARGET = PREFIX + "target";

  /**
   * On a node from JSON Lines, whose id has changed: the name that cross-references have for it.
   */
  public static final String ALIAS = PREFIX + "alias";

  /** The scope of an imported element's ids, keys and paths, which a move does not change. */
  public static final String SCOPE = PREFIX + "scope";

  /** On the S1000D reference or DITA map entry at which an import put the file that it names. */
  public static final String FILE_REFERENCE = PREFIX + "file-reference";

  /**
   * The element's content did not conform to its vocabulary in the source, so an export in that
   * vocabulary, which is the value, leaves it as it is.
   */
  public static final String UNCHECKED_CONTENT = PREFIX + "unchecked-content";

  /** As {@link #UNCHECKED_CONTENT}, for the element's name and attributes. */
  public static final String UNCHECKED_TAG = PREFIX + "unchecked-tag";

  /** On an S1000D module: a hash of its content at its import. */
  public static final String DIGEST = PREFIX + "digest";

  /** On an import's root: the ids that the source repeats, or references without defining. */
  public static final String UNCHECKED_IDS = PREFIX + "unchecked-ids";

  /** On an import's root: the lower-case name of its {@link Vocabulary}. */
  public static final String VOCABULARY = PREFIX + "vocabulary";

  /**
   * On the root of a DITA file, or a module of an S1000D publication: its path within the source
   * tree.
   */
  public static final String FILE = PREFIX + "file";

  /** On the root of a DITA file that only content references reach. */
  public static final String RESOURCE = PREFIX + "resource";

  /**
   * On the content of a DITA file outside the topic that its map entry names. It is not printed.
   */
  public static final String UNSELECTED = PREFIX + "unselected";

  /** On a file's root: the external identifier of its DOCTYPE, which may be empty. */
  public static final String DOCTYPE = PREFIX + "doctype";

  /** On a file's root: its notation and unparsed entity declarations, one a line. */
  public static final String DECLARATIONS = PREFIX + "declarations";

  /** On a file's root: the comments and processing instructions before it, as XML. */
  public static final String PROLOG = PREFIX + "prolog";

  /** On a file's root: the comments and processing instructions after it, as XML. */
  public static final String EPILOG = PREFIX + "epilog";

  /** The target of the processing instruction that names an export's version. */
  public static final String EXPORT_INSTRUCTION = PREFIX + "export";

  /**
   * In that instruction, the vocabulary of a document that holds several files, as no schema
   * allows.
   */
  public static final String SINGLE_FILE = "single-file";

  /** The target of the processing instruction that marks a node with an open conflict. */
  public static final String CONFLICT_INSTRUCTION = PREFIX + "conflict";

  /** On a mark: its text lists the hidden sides of a conflict. */
  public static final String CONFLICT = PREFIX + "conflict";

  /** The target of the processing instruction that holds an attribute which a schema lacks. */
  public static final String ATTRIBUTE_INSTRUCTION = PREFIX + "attribute";

  private Reserved() {}
}
