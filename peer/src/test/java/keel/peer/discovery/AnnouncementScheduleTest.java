package keel.peer.discovery;

import static keel.peer.discovery.AnnouncementSchedule.MAX_ANSWER_DELAY_MILLIS;
import static keel.peer.discovery.AnnouncementSchedule.MAX_INTERVAL_MILLIS;
import static keel.peer.discovery.AnnouncementSchedule.MAX_SILENCE_MILLIS;
import static keel.peer.discovery.AnnouncementSchedule.MIN_INTERVAL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keel.replication.PeerAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnnouncementScheduleTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 150, 1_000})
  void trafficDoesNotGrowWithThePeerCount(int peerCount) {
    List<AnnouncementSchedule> schedules =
        Stream.generate(() -> new AnnouncementSchedule(random, 0)).limit(peerCount).toList();
    long previousMillis = 0;
    for (int round = 0; round < 100; round++) {
      AnnouncementSchedule sender =
          Collections.min(schedules, Comparator.comparingLong(AnnouncementSchedule::getDueMillis));
      long nowMillis = sender.getDueMillis();
      assertThat(nowMillis - previousMillis).isBetween(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
      schedules.forEach(schedule -> schedule.recordOtherAnnouncement(nowMillis));
      sender.recordOwnAnnouncement(nowMillis);
      previousMillis = nowMillis;
    }
  }

  @Test
  void queriesAreAnsweredPromptlyButAtMostOnceASecond() {
    AnnouncementSchedule schedule = new AnnouncementSchedule(random, 0);
    schedule.recordQuery("first", 1_500);
    assertThat(schedule.getDueMillis()).isBetween(1_520L, 1_500 + MAX_ANSWER_DELAY_MILLIS);
    schedule.recordOwnAnnouncement(1_700);
    schedule.recordQuery("second", 1_701);
    assertThat(schedule.getDueMillis()).isEqualTo(2_700);
  }

  @Test
  void onlyARepeatedQueryIsAnsweredAfterAnotherPeer() {
    AnnouncementSchedule schedule = new AnnouncementSchedule(random, 0);
    schedule.recordQuery("first", 1_500);
    schedule.recordQuery("second", 1_500);
    schedule.recordOtherAnnouncement(1_501);
    assertThat(schedule.getDueMillis()).isGreaterThan(1_500 + MIN_INTERVAL_MILLIS);

    schedule.recordQuery("second", 1_502);
    schedule.recordOtherAnnouncement(1_503);

    assertThat(schedule.getDueMillis()).isLessThan(1_502 + MAX_ANSWER_DELAY_MILLIS);
  }

  @Test
  void isolatedPeerRepeatsItsQueryAtDoublingIntervals() {
    AnnouncementSchedule schedule = new AnnouncementSchedule(random, 0);

    assertThat(
            LongStream.range(0, 100)
                .filter(second -> schedule.shouldRepeatQuery(second < 20, second * 1_000)))
        .containsExactly(2L, 4L, 8L, 16L);
  }

  @Test
  void unconfirmedAddressIsAnsweredOnceAlthoughAnotherPeerAnswers() {
    AnnouncementSchedule schedule = new AnnouncementSchedule(random, 0);

    assertThat(answersAddress(schedule, 5, 5, 2_000)).isFalse();
    assertThat(answersAddress(schedule, 6, 5, 3_000)).isTrue();
    schedule.recordOwnAnnouncement(3_300);
    assertThat(answersAddress(schedule, 6, 5, 5_000)).isFalse();
  }

  @Test
  void answersToAnUnconfirmedAddressDoNotGrowWithThePeerCount() {
    assertThat(
            IntStream.range(0, 1_000)
                .filter(
                    _ -> answersAddress(new AnnouncementSchedule(random, 0), 1_001, 1_000, 1_500)))
        .hasSizeBetween(
            AnnouncementSchedule.ANSWER_COUNT / 2, AnnouncementSchedule.ANSWER_COUNT * 2);
  }

  /** The confirmed addresses have the ports 1 to {@code memberCount}. */
  private static boolean answersAddress(
      AnnouncementSchedule schedule, int port, int memberCount, long nowMillis) {
    schedule.answerUnconfirmedAddresses(
        Set.of(new PeerAddress("host", port)),
        IntStream.rangeClosed(1, memberCount)
            .mapToObj(memberPort -> new PeerAddress("host", memberPort))
            .collect(Collectors.toSet()),
        nowMillis);
    schedule.recordOtherAnnouncement(nowMillis + 1);
    return schedule.getDueMillis() <= nowMillis + MAX_ANSWER_DELAY_MILLIS;
  }

  @Test
  void constantAnnouncementsByOthersDoNotSilenceAPeer() {
    AnnouncementSchedule schedule = new AnnouncementSchedule(random, 0);
    schedule.recordOtherAnnouncement(MAX_SILENCE_MILLIS - 1);
    assertThat(schedule.getDueMillis()).isEqualTo(MAX_SILENCE_MILLIS);
  }
}
