package keel.replication.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.Link;
import keel.replication.Replica;
import keel.replication.ReplicationListener;
import keel.replication.Scheduler;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.NeighborState;
import keel.replication.wire.Timer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The choice of a parent by one peer, whose neighbours offer given routes. */
class SpanningTreeTest {
  private static final Route.Claim ROOT = new Route.Claim(2, 1, false, 0);

  /** Runs its tasks only when a test does. */
  private static final class ManualScheduler implements Scheduler {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    long millis = 1_000_000;

    @Override
    public long getNanoTime() {
      return millis * 1_000_000;
    }

    @Override
    public long getWallClockMillis() {
      return millis;
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
      tasks.add(task);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }
  }

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Context context =
      new Context(
          createStub(Replica.class),
          scheduler,
          new SplittableRandom(1),
          createStub(ReplicationListener.class));
  private final SpanningTree tree = new SpanningTree(context);

  @ParameterizedTest
  @CsvSource({"0, true", "2500, true", "3500, false"})
  void claimIsNoNewerThanAtTheNeighborThatNamesItFirst(int ageMillis, boolean isAdopted) {
    Connection neighbor = addNeighbor(0, ageMillis);

    tree.updateParent();

    assertThat(neighbor.isParent).isEqualTo(isAdopted);
  }

  @Test
  void offeredRouteTellsTheAgeOfItsClaim() {
    Connection parent = addNeighbor(0, 1000);
    tree.updateParent();
    advanceTime(700);

    ByteWriter encoded = new ByteWriter(64);
    tree.getOfferedRoute(parent).writeTo(encoded);

    assertThat(Route.readFrom(new ByteReader(encoded.toByteArray())).claimAgeMillis())
        .isEqualTo(1700);
  }

  /** A stall of 500 ms gives an allowance of 1 s. */
  @ParameterizedTest
  @CsvSource({"0, 100, true", "500, 1900, false", "500, 2100, true"})
  void cheaperParentIsTakenTwoAllowancesAfterTheLastChange(
      int stallMillis, int elapsedMillis, boolean isTaken) {
    new Timer(context, () -> {}).scheduleAt(context.getMillis() + 1);
    advanceTime(1 + stallMillis);
    scheduler.tasks.remove().run();
    Connection costly = addNeighbor(20, 0);
    tree.updateParent();
    assertThat(costly.isParent).isTrue();
    advanceTime(elapsedMillis);
    Connection cheap = addNeighbor(0, 0);

    tree.updateParent();

    assertThat(cheap.isParent).isEqualTo(isTaken);
    assertThat(costly.isParent).isEqualTo(!isTaken);
  }

  private Connection addNeighbor(int cost, int claimAgeMillis) {
    Connection connection = new Connection(context, createStub(Link.class), null, _ -> {});
    connection.setState(Connection.State.ESTABLISHED);
    connection.instanceId = 4 + 2L * context.neighbors.size();
    connection.remote = new NeighborState(true, true, 1, false, false, true, true, false, 0, 0);
    context.neighbors.add(connection);
    List<Long> path = List.of(ROOT.instanceId(), connection.instanceId);
    tree.onRoute(
        connection,
        new Route(ROOT, 0, ROOT, false, false, 0, claimAgeMillis, claimAgeMillis, cost, path));
    return connection;
  }

  private void advanceTime(long millis) {
    scheduler.millis += millis;
    context.neighbors.forEach(Connection::recordActivity);
  }

  /** Returns an object whose boolean methods return true, and whose others do nothing. */
  private static <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> method.getReturnType() == boolean.class ? true : null));
  }
}
