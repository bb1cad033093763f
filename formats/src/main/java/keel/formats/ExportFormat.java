package keel.formats;

/** A canonical serialization. The lower-case name is the name in the public interfaces. */
public enum ExportFormat {
  JSONL("application/x-ndjson; charset=utf-8"),
  /** One document in the vocabulary that was imported, else in DocBook 5. */
  XML("application/xml; charset=utf-8"),
  /** One printable page. */
  HTML("text/html; charset=utf-8"),
  /** As {@link #XML}, with each DITA map and topic in a file of its own. */
  ZIP("application/zip"),
  /** A static web site with an outline and a search index. */
  SITE("application/zip"),
  /** A4 sheets. Unlike the others, two exports of one state differ, in their creation time. */
  PDF("application/pdf");

  private final String mediaType;

  ExportFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public String getMediaType() {
    return mediaType;
  }

  /** Returns whether the format is for readers, and so has change bars and approval statuses. */
  public boolean isRendered() {
    return this == HTML || this == SITE || this == PDF;
  }
}
