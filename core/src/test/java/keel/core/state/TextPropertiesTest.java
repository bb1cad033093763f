package keel.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import keel.core.edit.context.KeyFactory;
import keel.core.paragraph.TextDifference;
import org.junit.jupiter.api.Test;

/** Both representations of a text behave as a list of keyed characters, in all their versions. */
class TextPropertiesTest {
  private static final int SITE_COUNT = 3;

  private record KeyedCharacter(int[] key, char value) {}

  private record Version(Text text, List<KeyedCharacter> expected) {}

  private final SiteTable sites = new SiteTable();
  private final int[] nextCounters = {1, 1, 1, 1};

  TextPropertiesTest() {
    for (int site = 1; site <= SITE_COUNT; site++) {
      sites.defineSite(100 + site, site, site);
    }
  }

  @Test
  void shortTextMatchesListOfCharacters() {
    for (int seed = 0; seed < 40; seed++) {
      assertThat(checkRandomSplices(new Random(seed), seed, 25)).isInstanceOf(FlatText.class);
    }
  }

  @Test
  void textWithManyRunsMatchesListOfCharacters() {
    assertThat(checkRandomSplices(new Random(1), 200, 900)).isInstanceOf(TreeText.class);
  }

  @Test
  void longTextMatchesListOfCharacters() {
    assertThat(checkRandomSplices(new Random(2), 3 * FlatText.MAX_LENGTH, 60))
        .isInstanceOf(TreeText.class);
  }

  @Test
  void longTextCanBeEmptiedAndFilledAgain() {
    int length = 2 * FlatText.MAX_LENGTH;
    Text emptied = Text.createInitial("a".repeat(length)).replace(0, length, null, "");
    assertMatches(emptied, List.of());
    Version filled = insertRandomRun(new Version(emptied, List.of()), new Random(1));
    assertMatches(filled.text(), filled.expected());
  }

  /** Returns the last version. Some splices start from an old version, as after a rollback. */
  private Text checkRandomSplices(Random random, int initialLength, int spliceCount) {
    List<KeyedCharacter> initial = new ArrayList<>();
    for (int index = 0; index < initialLength; index++) {
      initial.add(new KeyedCharacter(OrderKeys.getInitialKey(index), createCharacter(random)));
    }
    List<Version> versions = new ArrayList<>();
    versions.add(new Version(Text.createInitial(joinCharacters(initial)), initial));
    for (int count = 0; count < spliceCount; count++) {
      int age = random.nextInt(20) == 0 ? random.nextInt(Math.min(5, versions.size())) : 0;
      Version base = versions.get(versions.size() - 1 - age);
      Version next =
          random.nextInt(3) > 0 || base.expected().isEmpty()
              ? insertRandomRun(base, random)
              : removeRandomRange(base, random);
      assertMatches(next.text(), next.expected());
      checkLookups(next, random);
      checkDifference(versions.get(random.nextInt(versions.size())), next);
      checkDifference(base, next);
      versions.add(next);
    }
    return versions.getLast().text();
  }

  private Version insertRandomRun(Version base, Random random) {
    List<KeyedCharacter> expected = new ArrayList<>(base.expected());
    int index = random.nextInt(4) == 0 ? expected.size() : random.nextInt(expected.size() + 1);
    int site = 1 + random.nextInt(SITE_COUNT);
    int length = 1 + random.nextInt(random.nextInt(100) == 0 ? 300 : 6);
    int[] key =
        new KeyFactory(sites, site)
            .createKey(
                index == 0 ? null : expected.get(index - 1).key(),
                index == expected.size() ? null : expected.get(index).key(),
                nextCounters[site],
                length,
                _ -> false);
    nextCounters[site] += length;
    Run run = new Run(key, length, Run.ORIGINAL_ONLY);
    for (int inRun = 0; inRun < length; inRun++) {
      expected.add(index + inRun, new KeyedCharacter(run.getKey(inRun), createCharacter(random)));
    }
    String inserted = joinCharacters(expected.subList(index, index + length));
    return new Version(base.text().replace(index, 0, run, inserted), expected);
  }

  private static Version removeRandomRange(Version base, Random random) {
    List<KeyedCharacter> expected = new ArrayList<>(base.expected());
    int from = random.nextInt(expected.size());
    int to =
        Math.min(expected.size(), from + 1 + random.nextInt(random.nextInt(100) == 0 ? 300 : 6));
    expected.subList(from, to).clear();
    return new Version(base.text().replace(from, to - from, null, ""), expected);
  }

  private void assertMatches(Text text, List<KeyedCharacter> expected) {
    String characters = joinCharacters(expected);
    assertThat(text.getCharacters()).isEqualTo(characters);
    assertThat(text.length()).isEqualTo(characters.length());
    assertThat(text.hashCharacters()).isEqualTo(characters.hashCode());
    List<int[]> keys = new ArrayList<>();
    Run[] runs = text.getRuns();
    int continuedCount = 0;
    for (int index = 0; index < runs.length; index++) {
      continuedCount += index > 0 && runs[index - 1].isContinuedBy(runs[index]) ? 1 : 0;
      for (int inRun = 0; inRun < runs[index].length(); inRun++) {
        keys.add(runs[index].getKey(inRun));
      }
    }
    assertThat(continuedCount).isZero();
    assertThat(
            Arrays.deepEquals(keys.toArray(), expected.stream().map(KeyedCharacter::key).toArray()))
        .isTrue();
    assertThat(text.hashIdentities(sites))
        .isEqualTo(
            keys.stream()
                .mapToLong(
                    key ->
                        Text.hashRun(
                            OrderKeys.getSiteIndex(key), OrderKeys.getOffset(key), 1, sites))
                .sum());
  }

  private void checkLookups(Version version, Random random) {
    Text text = version.text();
    List<KeyedCharacter> expected = version.expected();
    if (expected.isEmpty()) {
      return;
    }
    int index = random.nextInt(expected.size());
    int[] key = expected.get(index).key();
    assertThat(text.getKey(index)).isEqualTo(key);
    assertThat(text.charAt(index)).isEqualTo(expected.get(index).value());
    assertThat(text.getRank(key, sites)).isEqualTo(index);
    assertThat(text.getRank(OrderKeys.getBoundAfter(key), sites)).isEqualTo(index + 1);
    assertThat(text.getRankAfter(key, sites)).isEqualTo(index + 1);
    int end = random.nextInt(index, expected.size() + 1);
    assertMatches(text.slice(index, end), expected.subList(index, end));
    checkPiece(
        version, OrderKeys.getSiteIndex(key), OrderKeys.getOffset(key) - 2 * random.nextInt(9));
    checkRecentIds(text, 1 + random.nextInt(SITE_COUNT));
    int minCounter = random.nextInt(nextCounters[1]);
    LongPredicate isOld = id -> PackedIds.getCounter(id) < minCounter;
    assertThat(listNewIds(text.listRecentRuns(isOld), isOld))
        .isEqualTo(listNewIds(List.of(text.getRuns()), isOld));
  }

  private static long[] listNewIds(List<Run> runs, LongPredicate isOld) {
    return runs.stream().mapToLong(Run::getNewestId).filter(isOld.negate()).sorted().toArray();
  }

  private void checkPiece(Version version, int site, int start) {
    int end = start + 5 * OrderKeys.OFFSET_STEP;
    int expectedIndex = -1;
    int lowestOffset = end;
    for (int index = 0; index < version.expected().size(); index++) {
      int[] key = version.expected().get(index).key();
      int offset = OrderKeys.getOffset(key);
      if (OrderKeys.getSiteIndex(key) == site && start <= offset && offset < lowestOffset) {
        expectedIndex = index;
        lowestOffset = offset;
      }
    }
    Text.Piece piece = version.text().findPiece(site, start, end, sites);
    assertThat(piece == null ? -1 : piece.index()).isEqualTo(expectedIndex);
    if (piece != null) {
      assertThat(piece.run().key()).isEqualTo(version.expected().get(expectedIndex).key());
      assertThat(piece.run().getEndOffset()).isLessThanOrEqualTo(end);
    }
  }

  private static void checkRecentIds(Text text, int site) {
    List<Long> visited = new ArrayList<>();
    text.hasRecentId(index -> index == site, 4, id -> !visited.add(id));
    assertThat(visited)
        .containsAll(
            Arrays.stream(text.getRuns())
                .filter(run -> run.getSiteIndex() == site)
                .map(Run::getNewestId)
                .sorted(Comparator.reverseOrder())
                .limit(4)
                .toList());
  }

  /** The splices lead from one version to the other, and leave every common character alone. */
  private void checkDifference(Version before, Version after) {
    List<KeyedCharacter> result = new ArrayList<>(before.expected());
    for (TextDifference splice : TextDifference.compute(before.text(), after.text(), sites)) {
      int index = splice.newIndex();
      List<KeyedCharacter> removed = result.subList(index, index + splice.deleteCount());
      List<KeyedCharacter> inserted = after.expected().subList(index, index + splice.insertCount());
      assertThat(Collections.disjoint(new HashSet<>(removed), inserted)).isTrue();
      removed.clear();
      result.addAll(index, inserted);
    }
    assertThat(result.equals(after.expected())).isTrue();
  }

  private static char createCharacter(Random random) {
    return random.nextInt(50) == 0 ? '\u3042' : (char) random.nextInt('a', 'z' + 1);
  }

  private static String joinCharacters(List<KeyedCharacter> characters) {
    StringBuilder joined = new StringBuilder();
    characters.forEach(character -> joined.append(character.value()));
    return joined.toString();
  }
}
