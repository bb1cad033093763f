package keel.core.document;

import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.view.Header;

/** Chooses the site under which a document makes its own edits. */
public final class LocalSite {
  /** A site is replaced at this counter, which leaves the other half for a single edit. */
  private static final int RENEWAL_COUNTER = Edit.MAX_COUNTER / 2;

  private static final int NO_SITE = -1;

  private final Header header;
  private final int deviceId;
  private final RandomGenerator random;
  private int siteIndex = NO_SITE;

  LocalSite(Header header, int deviceId, RandomGenerator random) {
    if (deviceId < 0) {
      throw new IllegalArgumentException(
          "deviceId=" + deviceId + ", expected a non-negative value");
    }
    this.header = header;
    this.deviceId = deviceId;
    this.random = random;
  }

  /**
   * Returns the index of the site for an edit at {@code timestamp}. The first edit takes a site,
   * and until an edit is committed, its declaration is renewed.
   */
  int prepareSite(long timestamp) {
    if (siteIndex == NO_SITE || header.version.getCounterAt(siteIndex) > RENEWAL_COUNTER) {
      long site;
      do {
        site = random.nextLong() >>> 1;
      } while (site == 0 || header.sites.findIndex(site) >= 0);
      siteIndex = header.sites.defineSite(site, deviceId, timestamp);
    } else if (header.version.getCounterAt(siteIndex) == 0) {
      header.sites.defineSite(header.sites.getSite(siteIndex), deviceId, timestamp);
    }
    return siteIndex;
  }

  /** Returns the index of a new site for one edit. The next edit takes a later site. */
  int takeSingleUseSite(long timestamp) {
    siteIndex = NO_SITE;
    int index = prepareSite(timestamp);
    siteIndex = NO_SITE;
    return index;
  }
}
