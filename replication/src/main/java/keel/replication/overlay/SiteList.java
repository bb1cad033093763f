package keel.replication.overlay;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.replication.ReplicationStatus.Site;
import keel.replication.member.Placement;
import keel.replication.member.Sighting;

/** Groups the sightings of devices by zone, for the status. */
public final class SiteList {
  private SiteList() {}

  /**
   * Returns the site of {@code own} first, then the others that have or serve a gateway; or nothing
   * if there is no other.
   *
   * @param others the latest sighting of each other device, the most recent first
   */
  public static List<Site> listSites(Sighting own, List<Sighting> others) {
    Map<Integer, List<Sighting>> sightingsByZone = new LinkedHashMap<>();
    sightingsByZone.put(own.placement().zoneId(), new ArrayList<>(List.of(own)));
    for (Sighting sighting : others) {
      if (sighting.placement().zoneId() != 0) {
        sightingsByZone
            .computeIfAbsent(sighting.placement().zoneId(), _ -> new ArrayList<>())
            .add(sighting);
      }
    }
    List<Site> sites = new ArrayList<>();
    sightingsByZone.values().forEach(sightings -> sites.add(describeSite(own, sightings)));
    List<Integer> uplinkDeviceIds =
        sites.stream().map(Site::uplinkDeviceId).filter(id -> id >= 0).toList();
    sites.removeIf(
        site ->
            !site.isOwn()
                && site.gatewayDeviceId() < 0
                && uplinkDeviceIds.stream().noneMatch(site.deviceIds()::contains));
    return sites.size() > 1 ? sites : List.of();
  }

  private static Site describeSite(Sighting own, List<Sighting> sightings) {
    Sighting gateway =
        sightings.stream()
            .filter(sighting -> sighting.placement().uplinkDeviceId() >= 0)
            .findFirst()
            .orElse(null);
    long idCount = sightings.stream().mapToLong(Sighting::idCount).max().orElse(0);
    return new Site(
        sightings.getFirst().equals(own),
        sightings.stream().map(Sighting::deviceId).sorted().toList(),
        gateway == null ? -1 : gateway.deviceId(),
        (gateway == null ? Placement.UNKNOWN : gateway.placement()).uplinkDeviceId(),
        sightings.getFirst().lastSeenMillis(),
        Math.max(0, own.idCount() - idCount));
  }
}
