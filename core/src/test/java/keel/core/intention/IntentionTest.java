package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.Result;
import keel.core.intention.IntentionChecker.WorkloadType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A short run of the intention checker. */
class IntentionTest {
  private static final int HISTORY_COUNT = 1000;
  private static final int LONG_HISTORY_COUNT = 40;

  @ParameterizedTest
  @EnumSource
  void mergesShowWhatLiveAuthorsWrote(WorkloadType type) {
    checkWorkload(type, ClockMode.LIVE);
  }

  @ParameterizedTest
  @EnumSource
  void mergesShowWhatOfflineAuthorsWrote(WorkloadType type) {
    checkWorkload(type, ClockMode.OFFLINE);
  }

  private static void checkWorkload(WorkloadType type, ClockMode clockMode) {
    int historyCount = type == WorkloadType.HOT_PARAGRAPH ? LONG_HISTORY_COUNT : HISTORY_COUNT;
    Result result = IntentionChecker.checkHistories(type, clockMode, 0, historyCount);

    assertThat(result.failures()).isEmpty();
    assertThat(result.counters().get("actions")).isGreaterThan(HISTORY_COUNT);

    assertThat(result.counters().getOrDefault(IntentionChecker.NEEDLESS_CONFLICTS, 0L)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "STRUCTURE, 7001 64867 82191 136035 316977",
    "NESTING, 4424 5008 5528 8440 8555 22817 62468 83162 98736",
    "CHARACTERS, 4662 47186 89223 110032 117022 139494 430031 1370128",
    "TRACED_CHARACTERS, 2881 4956 5780 6290 8277 10476 12286 14349 14386 14486 21569 22851",
    "TRACED_CHARACTERS, 23788 30299 30979 32301 36883 41773 63370 95331 119258",
    "TRACED_WORDS, 14363 28621 69663 86622",
    "TRACED_CHARACTERS, 1866 3418 70435 117931",
    "TRACED_WORDS, 131685 3002119",
    "TRACED_CHARACTERS, 2131 6671 8000639 8001253 8004945 8005827 8006358 8008470 8010829",
    "TRACED_CHARACTERS, 8013955 8014922 8022810 8025027 8025448 8037976 8039972 8110947",
    "TRACED_CHARACTERS, 8115223 8121098 8124005 8128606 8214068 8219735 8224451 8312997",
    "TRACED_WORDS, 1960 8006843 8128667 8129982 8203251",
    "MARKS, 2255 5080 7156 8004267 8018548 8024127 8030138 8039062 8205095",
    "EXPONENTS, 1256 1273 2114 2979 7406 7705 8400433 8410650 9000641 9024072 9044288",
    "WORDS, 8003370 8213017",
    "TRACED_CHARACTERS, 120034 9014439 30001121",
    "TRACED_WORDS, 125266 9030390",
    "HOT_PARAGRAPH, 16000830 16003022",
    "HOT_PARAGRAPH, 69 8000571 8200317 8200966 8300201",
    "HOT_PARAGRAPH, 56 7000104 7001488 7001582",
    "STRUCTURE, 14973",
    "STRUCTURE, 5017105",
    "NESTING, 7744 14666 20135 27929 29222 32948 33427 3001082 3006219 3008321 3010465",
    "TABLES, 150650 5042543",
    "WORDS, 103190 103870",
    "TRACED_WORDS, 8210589 12002469",
    "CHARACTERS, 15000307 15009587",
    "TRACED_CHARACTERS, 15021016",
    "TRACED_WORDS, 40003393",
    "SENTENCES, 40000415 40000813 40002040 40004320 40004563",
    "QUANTITIES, 2111 2229 3235 3735 3890",
    "WORDS, 53815 102958 108910 113535 119443 141058 143645 143752 145553"
  })
  void historiesThatOnceFailedPass(WorkloadType type, String seeds) {
    for (String seed : seeds.split(" ", -1)) {
      assertThat(IntentionChecker.checkHistories(type, Long.parseLong(seed), 1).failures())
          .isEmpty();
    }
  }
}
