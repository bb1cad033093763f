package keel.simulator.network;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.PeerAddress;
import keel.replication.Scheduler;
import keel.replication.Transport;
import org.jspecify.annotations.Nullable;

/** One process on a {@link SimulatedNetwork}: its task queue, clocks and sockets. */
public abstract class SimulatedProcess implements Scheduler, Transport {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  public final SimulatedNetwork network;
  public final PeerAddress address;

  /** Packets pass only between processes on the same side of a partition. */
  public int side;

  /** The site of this process; see {@link SimulatedNetwork#connectZones}. */
  public int zone;

  /** The slow link behind which this process is, or null on the wired network. */
  public @Nullable AccessLink accessLink;

  /** Whether a firewall drops the connection attempts of other processes. */
  public boolean isInboundBlocked;

  /**
   * Whether its connection attempts to other zones are dropped, by their NAT or for lack of a
   * route.
   */
  public boolean dialsOnlyOwnZone;

  /** The error of the wall clock. */
  public long clockOffsetMillis;

  final List<SimulatedLink> links = new ArrayList<>();

  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final Runnable dispatcher = this::runNextTask;
  private boolean isPaused;
  private boolean isAsleep;
  private boolean isStopped;
  private long sleepStartMicros;
  private long sleptMicros;
  private long busyUntilMicros;

  @SuppressWarnings("this-escape") // The network calls the process only from later events.
  protected SimulatedProcess(SimulatedNetwork network, PeerAddress address) {
    this.network = network;
    this.address = address;
    network.addProcess(this);
  }

  protected abstract LinkListener getLinkListener();

  /** Runs one task of this process. */
  protected void runTask(Runnable task) {
    task.run();
  }

  protected void receiveFrame(Link link, byte[] frame) {
    getLinkListener().onFrameReceived(link, frame);
  }

  public final List<SimulatedLink> listOpenLinks() {
    return links.stream().filter(SimulatedLink::isOpen).toList();
  }

  public final boolean isRunning() {
    return !isPaused && !isAsleep && !isStopped;
  }

  public final boolean isAsleep() {
    return isAsleep;
  }

  public final boolean isStopped() {
    return isStopped;
  }

  /** While paused, no task runs, but the machine still accepts packets. */
  public final void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    dispatchReadyTasks();
  }

  /** While asleep, no task runs, no packet passes and the monotonic clock stands still. */
  public final void setAsleep(boolean isAsleep) {
    if (isAsleep && !this.isAsleep) {
      sleepStartMicros = network.getMicros();
    } else if (!isAsleep && this.isAsleep) {
      sleptMicros += network.getMicros() - sleepStartMicros;
    }
    this.isAsleep = isAsleep;
    dispatchReadyTasks();
  }

  /** Makes the running task take {@code micros} longer, which delays the later tasks. */
  public final void consumeCpuTime(long micros) {
    busyUntilMicros = Math.max(busyUntilMicros, network.getMicros()) + micros;
  }

  /** Ends the process. Its machine closes its links, unless it has lost power. */
  public final void stop(boolean isPowerLoss) {
    isStopped = true;
    isAsleep = false;
    readyTasks.clear();
    for (SimulatedLink link : List.copyOf(links)) {
      if (isPowerLoss) {
        link.discardPackets();
      } else {
        link.close();
      }
    }
    if (isPowerLoss) {
      network.removeProcess(this);
    }
  }

  @Override
  public final void execute(Runnable task) {
    if (!isStopped) {
      readyTasks.add(task);
      network.schedule(0, dispatcher);
    }
  }

  @Override
  public final void schedule(Runnable task, long delayMillis) {
    scheduleMicros(task, delayMillis * 1000);
  }

  public final void scheduleMicros(Runnable task, long delayMicros) {
    long dueMicros = getMonotonicMicros() + delayMicros;
    network.schedule(delayMicros, () -> expireTimer(task, dueMicros));
  }

  @Override
  public final long getNanoTime() {
    return getMonotonicMicros() * 1000;
  }

  @Override
  public final long getWallClockMillis() {
    return EPOCH_MILLIS + clockOffsetMillis + network.getMicros() / 1000;
  }

  @Override
  public final Link connect(PeerAddress target, int timeoutMillis) {
    return network.connect(this, target, timeoutMillis);
  }

  private long getMonotonicMicros() {
    return (isAsleep ? sleepStartMicros : Math.max(busyUntilMicros, network.getMicros()))
        - sleptMicros;
  }

  private void expireTimer(Runnable task, long dueMicros) {
    if (isStopped) {
      return;
    }
    long remainingMicros = dueMicros - getMonotonicMicros();
    if (remainingMicros <= 0) {
      readyTasks.add(task);
      runNextTask();
    } else if (isAsleep) {
      readyTasks.add(() -> expireTimer(task, dueMicros));
    } else {
      scheduleMicros(task, remainingMicros);
    }
  }

  private void dispatchReadyTasks() {
    for (int count = isRunning() ? readyTasks.size() : 0; count > 0; count--) {
      network.schedule(0, dispatcher);
    }
  }

  private void runNextTask() {
    if (network.getMicros() < busyUntilMicros) {
      network.schedule(busyUntilMicros - network.getMicros(), dispatcher);
    } else if (isRunning() && !readyTasks.isEmpty()) {
      runTask(readyTasks.remove());
    }
  }
}
