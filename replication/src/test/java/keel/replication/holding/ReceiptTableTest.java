package keel.replication.holding;

import static org.assertj.core.api.Assertions.assertThat;

import keel.replication.version.Counters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptTableTest {
  private static final long NOW_MILLIS = 1000;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "later receipt of a fast clock, 2000, 2001, 6, true",
    "earlier receipt of a fast clock, 2000, 1999, 4, false",
    "earlier receipt of a fast clock whose time has passed, 2000, 999, 4, false",
    "receipt after the correction of a fast clock, 2000, 999, 6, true",
    "receipt from an older disk, 900, 901, 4, true",
    "receipt from before an older disk, 900, 899, 6, false"
  })
  void keepsTheLatestReceipt(
      String name, long knownMillis, long millis, int counter, boolean isLatest) {
    ReceiptTable table = new ReceiptTable();
    CopyKey copy = new CopyKey(1, 2);
    Receipt known = createReceipt(knownMillis, 5);
    Receipt added = createReceipt(millis, counter);
    table.addReceipt(copy, known, NOW_MILLIS);

    assertThat(table.addReceipt(copy, added, NOW_MILLIS)).as(name).isEqualTo(isLatest);
    assertThat(table.getReceipts().get(copy)).isSameAs(isLatest ? added : known);
  }

  private static Receipt createReceipt(long millis, int counter) {
    Counters counters = new Counters();
    counters.setCounter(7, counter);
    return new Receipt(1, millis, false, counters);
  }
}
