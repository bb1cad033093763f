package keel.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import keel.core.EditRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedRangesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 100, 5000})
  void agreesWithDecodedRanges(int siteCount) {
    Random random = new Random(siteCount);
    SiteRanges ranges = createRanges(random, siteCount);
    SiteRanges prefixes = createRanges(random, siteCount);
    EncodedRanges encoded = new EncodedRanges(ranges.encode());

    EditRange expected = ranges.toEditRange();
    EditRange actual = encoded.toEditRange();
    for (long site = 0; site <= siteCount; site++) {
      assertThat(actual.from().getCounter(site)).isEqualTo(expected.from().getCounter(site));
      assertThat(actual.to().getCounter(site)).isEqualTo(expected.to().getCounter(site));
    }
    assertThat(actual.from().getDigest()).isEqualTo(expected.from().getDigest());
    assertThat(actual.to().getDigest()).isEqualTo(expected.to().getDigest());
    assertThat(actual.from().countSites()).isEqualTo(expected.from().countSites());
    Map<Long, String> evenSites = formatRanges(ranges);
    evenSites.keySet().removeIf(site -> site % 2 != 0);
    assertThat(formatRanges(encoded.selectSites(site -> site % 2 == 0))).isEqualTo(evenSites);
    ranges.removePrefixes(prefixes);
    assertThat(formatRanges(SiteRanges.decode(encoded.encodeWithoutPrefixes(prefixes))))
        .isEqualTo(formatRanges(ranges));
  }

  private static SiteRanges createRanges(Random random, int siteCount) {
    SiteRanges ranges = new SiteRanges();
    for (long site = 0; site < siteCount; site++) {
      int from = random.nextInt(3) * 100;
      ranges.addRange(site, from, from + random.nextInt(4) * 100);
    }
    return ranges;
  }

  private static Map<Long, String> formatRanges(SiteRanges ranges) {
    Map<Long, String> rangesBySite = new TreeMap<>();
    ranges.forEachRange((site, from, to) -> rangesBySite.put(site, from + ".." + to));
    return rangesBySite;
  }
}
