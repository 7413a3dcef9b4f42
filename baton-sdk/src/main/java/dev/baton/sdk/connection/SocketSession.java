package dev.baton.sdk.connection;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.Welcome;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.runtime.RuntimeSession;
import dev.baton.sdk.runtime.TaskRuntime;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket connection. Its reader and its writer are platform threads, so that pings are
 * answered however busy the virtual threads are.
 */
final class SocketSession implements WebSocket.Listener, AutoCloseable {
  private static final Duration WELCOME_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(300);

  /** Each fragment renews the lease, which a large frame would outlast on a slow link. */
  private static final int MAX_FRAGMENT_BYTES = 64 << 10;

  private final AtomicBoolean hasUnreportedInput = new AtomicBoolean();
  private final Outbox outbox = new Outbox();
  private final SessionProbe probe = new SessionProbe(outbox::wakeWriter);
  private final RuntimeSession runtimeSession;
  private final Consumer<Welcome> welcomeListener;
  private final FrameAssembler frames = new FrameAssembler();
  private volatile long receivedAtNanos = System.nanoTime();
  private volatile Duration idleTimeout = WELCOME_TIMEOUT;
  private volatile @Nullable String closeCause;

  SocketSession(Hello hello, TaskRuntime runtime, Consumer<Welcome> welcomeListener) {
    this.welcomeListener = welcomeListener;
    runtimeSession = runtime.openSession(outbox::addMessage, probe::awaitConfirmation);
    outbox.addMessage(WorkerMessage.newBuilder().setHello(hello).build());
  }

  /** Writes frames until the connection ends, and returns the cause. */
  String runWriter(WebSocket socket) throws ExecutionException, InterruptedException {
    while (isAlive()) {
      byte[] frame = outbox.takeFrame(computeCheckDelay());
      ByteBuffer ping = probe.takePing();
      if (ping != null) {
        awaitWrite(socket.sendPing(ping));
      }
      boolean isHeartbeatDue = hasUnreportedInput.getAndSet(false);
      if (frame.length > 0) {
        writeFragments(socket, frame);
      } else if (isHeartbeatDue) {
        // Renews the lease while the server's pings are queued behind other input.
        awaitWrite(socket.sendPong(ByteBuffer.allocate(0)));
      }
    }
    return requireNonNull(closeCause);
  }

  void requestDrain() {
    runtimeSession.answerLoads();
    outbox.addMessage(WorkerMessage.newBuilder().setDrain(true).build());
  }

  @Override
  public void close() {
    runtimeSession.close();
    probe.close();
  }

  @Override
  public @Nullable CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean last) {
    hasUnreportedInput.set(true);
    frames.addPart(data);
    if (last) {
      // An exception is reported to onError.
      frames.takeFrame().getMessagesList().forEach(this::handleMessage);
    }
    receivedAtNanos = System.nanoTime();
    socket.request(1);
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onPong(WebSocket socket, ByteBuffer payload) {
    probe.handlePong(payload);
    socket.request(1);
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket socket, int statusCode, String reason) {
    reportClose(("closed with status " + statusCode + " " + reason).strip());
    return null;
  }

  @Override
  public void onError(WebSocket socket, Throwable error) {
    reportClose(error.toString());
  }

  private void handleMessage(ServerMessage message) {
    switch (message.getKindCase()) {
      case PING ->
          outbox.setPong(message.getPing(), runtimeSession.measureQueueingDelay(System.nanoTime()));
      case WELCOME -> {
        welcomeListener.accept(message.getWelcome());
        receivedAtNanos = System.nanoTime();
        idleTimeout = Duration.ofMillis(message.getWelcome().getIdleTimeoutMillis());
      }
      default -> runtimeSession.handleMessage(message);
    }
  }

  private void writeFragments(WebSocket socket, byte[] frame)
      throws ExecutionException, InterruptedException {
    for (int offset = 0; offset < frame.length && isAlive(); offset += MAX_FRAGMENT_BYTES) {
      int length = Math.min(MAX_FRAGMENT_BYTES, frame.length - offset);
      awaitWrite(
          socket.sendBinary(
              ByteBuffer.wrap(frame, offset, length), offset + length == frame.length));
    }
  }

  private void awaitWrite(CompletableFuture<?> write)
      throws ExecutionException, InterruptedException {
    while (isAlive()) {
      try {
        write.get(computeCheckDelay().toNanos(), TimeUnit.NANOSECONDS);
        return;
      } catch (TimeoutException e) {
        // The socket buffer is full. Only the idle timeout decides that the server is lost.
      }
    }
  }

  private void reportClose(String cause) {
    closeCause = cause;
    outbox.wakeWriter();
  }

  /** The server's lease lasts for half of the idle timeout. */
  private long computeRemainingLeaseNanos() {
    return receivedAtNanos + idleTimeout.toNanos() / 2 - System.nanoTime();
  }

  private Duration computeCheckDelay() {
    long leaseNanos = computeRemainingLeaseNanos();
    return leaseNanos > 0 && leaseNanos < IDLE_CHECK_INTERVAL.toNanos()
        ? Duration.ofNanos(leaseNanos)
        : IDLE_CHECK_INTERVAL;
  }

  private boolean isAlive() {
    if (computeRemainingLeaseNanos() <= 0) {
      runtimeSession.interruptLocalCode();
    }
    if (idleTimeout.toNanos() < System.nanoTime() - receivedAtNanos) {
      reportClose("nothing received for " + idleTimeout.toMillis() + " ms");
    }
    return closeCause == null;
  }
}
