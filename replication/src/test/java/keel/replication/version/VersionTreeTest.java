package keel.replication.version;

import static keel.replication.version.VersionTree.DIGIT_BITS;
import static keel.replication.version.VersionTree.FANOUT;
import static keel.replication.version.VersionTree.MAX_DEPTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.Hashes;
import keel.core.Version;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionTreeTest {
  /** Small tables are repeated, so that some have a run of slots that wraps around the end. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12, 13, 100, 5000})
  void everyPrefixHasExactlyItsSites(int siteCount) {
    for (int seed = 0; seed <= 1000 / siteCount; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Counters expected = new Counters();
      VersionTree tree = new VersionTree();
      long[] sites = random.longs(siteCount, 1, Long.MAX_VALUE).toArray();
      for (int index = 0; index < 2 * siteCount; index++) {
        int counter = random.nextInt(1, 1000);
        expected.raiseCounter(sites[index % siteCount], counter);
        tree.raiseCounter(sites[index % siteCount], counter);
      }
      VersionTree copy = new VersionTree();
      copy.raiseCounters(tree);
      for (VersionTree actual : List.of(tree, copy)) {
        assertThat(actual.getDigest()).isEqualTo(expected.getDigest());
        assertThat(actual.getIdCount())
            .isEqualTo(EditRanges.countIds(EditRanges.subtract(expected)));
        for (int index = 0; index < Math.min(siteCount, 13); index++) {
          assertThat(actual.getCounter(sites[index])).isEqualTo(expected.getCounter(sites[index]));
          for (int depth = 0; depth < MAX_DEPTH; depth++) {
            checkPrefix(actual, expected, depth, getPrefix(sites[index], depth));
          }
        }
      }
    }
  }

  private static void checkPrefix(VersionTree tree, Counters counters, int depth, int prefix) {
    List<Long> expectedSites = new ArrayList<>();
    long[] expectedDigests = new long[FANOUT];
    counters.forEachSite(
        (site, counter) -> {
          if (getPrefix(site, depth) == prefix) {
            expectedSites.add(site);
            expectedDigests[getPrefix(site, depth + 1) % FANOUT] +=
                Version.hashComponent(site, counter);
          }
        });
    List<Long> sites = new ArrayList<>();
    tree.forEachSite(depth, prefix, (site, _) -> sites.add(site));
    sites.sort(null);
    expectedSites.sort(null);
    assertThat(sites).isEqualTo(expectedSites);
    assertThat(tree.countSites(depth, prefix)).isEqualTo(expectedSites.size());
    assertThat(tree.getChildDigests(depth, prefix)).isEqualTo(expectedDigests);
  }

  private static int getPrefix(long site, int depth) {
    return depth == 0 ? 0 : (int) (Hashes.mix(site) >>> (Long.SIZE - depth * DIGIT_BITS));
  }
}
