package keel.storage.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.document.Document;
import keel.storage.disk.Disk;

/**
 * The device ids under which a directory has run. A backup that is copied over it replaces the id
 * in the manifest, so each id also names an empty marker file, which no copy removes.
 */
public final class DeviceIds {
  /** How an id relates to the directory. Of several markers of one id, the last constant counts. */
  public enum Relation {
    /** Every edit of this id is the directory's own, also one that returns from another peer. */
    OWN(""),
    /** Its stored idempotency keys stay valid, but a disk image may still make edits under it. */
    RETIRED(".retired"),
    /** It belongs to the directory from which this one was copied, and so do its keys. */
    ORIGINAL(".original");

    private final String suffix;

    Relation(String suffix) {
      this.suffix = suffix;
    }
  }

  public static final Pattern MARKER_PATTERN =
      Pattern.compile("device-([0-9a-f]{8})(|\\.retired|\\.original)");

  /** The id of the manifest is the first. */
  private final Map<Integer, Relation> relations = new LinkedHashMap<>();

  /** {@code currentId} is that of the manifest, and {@code fileNames} include the markers. */
  public DeviceIds(int currentId, List<String> fileNames) {
    relations.put(currentId, Relation.OWN);
    for (Relation relation : Relation.values()) {
      for (String name : fileNames) {
        Matcher marker = MARKER_PATTERN.matcher(name);
        if (marker.matches() && marker.group(2).equals(relation.suffix)) {
          relations.put(HexFormat.fromHexDigits(marker.group(1)), relation);
        }
      }
    }
    relations.put(currentId, Relation.OWN);
  }

  public static String formatMarkerName(int deviceId, Relation relation) {
    return "device-" + HexFormat.of().toHexDigits(deviceId) + relation.suffix;
  }

  /** Returns the ids with one of {@code expected}, the current one first. */
  public List<Integer> listIds(Relation... expected) {
    List<Integer> ids = new ArrayList<>(relations.keySet());
    ids.removeIf(id -> !List.of(expected).contains(relations.get(id)));
    return ids;
  }

  public boolean hasSite(Document document, long site, Relation relation) {
    for (Map.Entry<Integer, Relation> entry : relations.entrySet()) {
      if (entry.getValue() == relation && document.isSiteOfDevice(site, entry.getKey())) {
        return true;
      }
    }
    return false;
  }

  /** Durably gives each own id the relation {@code next}, before the manifest gets a new one. */
  public void retireOwnIds(Disk disk, Relation next) throws IOException {
    for (int id : next == Relation.ORIGINAL ? relations.keySet() : listIds(Relation.OWN)) {
      DiskFiles.writeFile(disk, formatMarkerName(id, next), new byte[0]);
    }
    disk.syncDirectory();
  }
}
