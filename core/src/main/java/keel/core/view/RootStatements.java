package keel.core.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.StatementRecorders;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/** The sites that have recorded each statement of one state. Immutable. */
public final class RootStatements implements StatementRecorders {
  private final SiteTable sites;
  private final Map<String, List<Integer>> siteIndexesByStatement = new HashMap<>();

  RootStatements(List<Entry.Statement> entries, SiteTable sites) {
    this.sites = sites.createView();
    for (Entry.Statement entry : entries) {
      siteIndexesByStatement
          .computeIfAbsent(entry.content(), _ -> new ArrayList<>())
          .add(PackedIds.getSiteIndex(entry.id()));
    }
  }

  @Override
  public boolean hasRecorded(long site, String statement) {
    int index = sites.findIndex(site);
    return index >= 0
        && wasRecordedUntil(sites.getDeviceId(index), sites.getStartTimestamp(index), statement);
  }

  /** Returns whether any site of the device {@code deviceId} has recorded {@code statement}. */
  public boolean hasDeviceRecorded(int deviceId, String statement) {
    return wasRecordedUntil(deviceId, Long.MAX_VALUE, statement);
  }

  private boolean wasRecordedUntil(int deviceId, long maxStartTimestamp, String statement) {
    return siteIndexesByStatement.getOrDefault(statement, List.of()).stream()
        .anyMatch(
            index ->
                sites.getDeviceId(index) == deviceId
                    && sites.getStartTimestamp(index) <= maxStartTimestamp);
  }
}
