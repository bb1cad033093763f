package keel.replication.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionExchangeTest {
  @ParameterizedTest
  @CsvSource({"150, 150, 2000", "500000, 0, 200", "500000, 1, 1000", "500000, 150, 60000"})
  void findsExactlyTheSitesOnWhichTheNeighborIsAhead(
      int siteCount, int differingCount, int maxByteCount) {
    SplittableRandom random = new SplittableRandom(siteCount);
    VersionTree local = new VersionTree();
    VersionTree remote = new VersionTree();
    Counters expected = new Counters();
    for (int index = 0; index < siteCount; index++) {
      long site = random.nextLong(1, Long.MAX_VALUE);
      int localCounter = index < differingCount ? random.nextInt(3) : 1000;
      remote.raiseCounter(site, 1000);
      local.raiseCounter(site, localCounter);
      if (index < differingCount) {
        expected.setCounter(site, 1000);
      }
    }
    VersionExchange exchange = new VersionExchange(local);
    Counters listed = new Counters();
    int byteCount = 0;
    while (!exchange.isComplete()) {
      ByteWriter query = new ByteWriter(16);
      exchange.writeQuery(query);
      ByteWriter summary = new ByteWriter(16);
      VersionExchange.writeSummary(remote, new ByteReader(query.toByteArray()), summary);
      exchange.readSummary(new ByteReader(summary.toByteArray()), listed);
      byteCount += query.size() + summary.size();
    }
    assertThat(byteCount).isLessThan(maxByteCount);

    assertThat(EditRanges.subtract(listed, local).to().getDigest()).isEqualTo(expected.getDigest());
  }
}
