package keel.peer.exchangefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import keel.core.Edit;
import keel.replication.holding.Receipt;
import keel.replication.holding.SiteBuckets;
import keel.replication.version.Counters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OmittedSitesTest {
  private static final int OLD_SITE_COUNT = 300;
  private static final int LISTED_SITE_COUNT = 20;

  private final Counters writer = new Counters();
  private final Counters recipient = new Counters();
  private final List<Edit> history = new ArrayList<>();
  private int scannedCount;

  static LongStream listSeeds() {
    return LongStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversTheExactVersionFromTheEditsSinceTheReceipt(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    addSharedEdits(random);
    int sharedCount = history.size();
    addLaterEdits(random);

    assertThat(recoverCounters().getDigest()).isEqualTo(recipient.getDigest());
    assertThat(scannedCount).isLessThanOrEqualTo(history.size() - sharedCount);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neverAssumesAnEditThatTheRecipientLacks(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    addSharedEdits(random);
    addLaterEdits(random);
    for (int count = 0; count < 3; count++) {
      long site = 1L + random.nextInt(OLD_SITE_COUNT);
      recipient.setCounter(site, Math.max(0, recipient.getCounter(site) + random.nextInt(-9, 9)));
    }
    int gapStart = random.nextInt(history.size() - 10);
    history.subList(gapStart, gapStart + random.nextInt(10)).clear();

    Counters recovered = recoverCounters();
    assertThat(recovered.isCoveredBy(recipient)).isTrue();
    assertThat(recovered.size()).isGreaterThan(OLD_SITE_COUNT / 3);
  }

  private void addSharedEdits(SplittableRandom random) {
    for (int count = 0; count < 3000; count++) {
      addEdit(1 + random.nextInt(OLD_SITE_COUNT + LISTED_SITE_COUNT), random);
    }
    writer.forEachSite(recipient::setCounter);
    recipient.setCounter(OLD_SITE_COUNT + 1, 9999);
  }

  /** Of omitted, listed and new sites. */
  private void addLaterEdits(SplittableRandom random) {
    for (int count = random.nextInt(500); count > 0; count--) {
      addEdit(1 + random.nextInt(2 * OLD_SITE_COUNT), random);
    }
  }

  private void addEdit(long site, SplittableRandom random) {
    int first = writer.getCounter(site) + 1;
    int last = first + random.nextInt(4);
    writer.setCounter(site, last);
    history.add(new Edit(new byte[0], site, first, last, 0, 0, 0, 0));
  }

  private Counters recoverCounters() {
    Counters listed = new Counters();
    for (long site = OLD_SITE_COUNT + 1; site <= OLD_SITE_COUNT + LISTED_SITE_COUNT; site++) {
      listed.setCounter(site, recipient.getCounter(site));
    }
    Receipt receipt = new Receipt(1, 1, false, listed, SiteBuckets.computeDigests(recipient));
    return OmittedSites.recoverCounters(
        receipt,
        writer,
        consumer -> {
          for (Edit edit : history.reversed()) {
            scannedCount++;
            if (!consumer.test(edit)) {
              return;
            }
          }
        });
  }
}
