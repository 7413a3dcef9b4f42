package dev.baton.sdk.connection;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.Welcome;
import dev.baton.protocol.WorkerMessage;
import dev.baton.sdk.runtime.RuntimeSession;
import dev.baton.sdk.runtime.TaskRuntime;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket connection. Its reader and its writer are platform threads, so that pings are
 * answered however busy the virtual threads are.
 */
final class SocketSession implements AutoCloseable {
  private static final Duration WELCOME_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(300);

  private final AtomicBoolean hasUnreportedInput = new AtomicBoolean();
  private final Outbox outbox = new Outbox();
  private final SessionProbe probe = new SessionProbe(outbox::wakeWriter);
  private final TaskRuntime runtime;
  private final RuntimeSession runtimeSession;
  private final Consumer<Welcome> welcomeListener;
  private final WebSocketConnector connector;

  /** The payload of an unanswered WebSocket ping, which only a proxy sends. */
  private final AtomicReference<byte @Nullable []> pingPayload = new AtomicReference<>();

  private long receivedAtNanos;
  private Duration idleTimeout = WELCOME_TIMEOUT;

  SocketSession(
      WebSocketConnector connector,
      Hello hello,
      TaskRuntime runtime,
      Consumer<Welcome> welcomeListener) {
    this.connector = connector;
    this.runtime = runtime;
    this.welcomeListener = welcomeListener;
    runtimeSession = runtime.openSession(outbox::addMessage, probe::awaitConfirmation);
    outbox.addMessage(WorkerMessage.newBuilder().setHello(hello).build());
  }

  /** Connects, handles the server's messages until the connection ends, and returns the cause. */
  String runReader() {
    try {
      return readFrames(connector.connect());
    } catch (EOFException e) {
      return "the server closed the connection";
    } catch (IOException | RuntimeException e) {
      return e.toString();
    }
  }

  private String readFrames(Socket socket) throws IOException {
    receivedAtNanos = System.nanoTime();
    var reader = new WebSocketReader(new TimedInput(socket), this::handlePing, probe::handlePong);
    var writer = new WebSocketWriter(socket.getOutputStream());
    Thread writerThread =
        Thread.ofPlatform().daemon().name("baton-writer").start(() -> runWriter(writer));
    try {
      for (ServerFrame frame; (frame = reader.readFrame()) != null; ) {
        handleFrame(frame);
        receivedAtNanos = System.nanoTime();
      }
      return reader.getCloseCause();
    } finally {
      writerThread.interrupt();
    }
  }

  /** Ends {@link #runReader} from another thread. */
  void disconnect() {
    connector.disconnect();
  }

  private void runWriter(WebSocketWriter writer) {
    try {
      while (true) {
        ByteBuffer frame = outbox.takeFrame(IDLE_CHECK_INTERVAL);
        byte[] ping = probe.takePing();
        if (ping != null) {
          writer.writeMessage(Opcodes.PING, ByteBuffer.wrap(ping));
        }
        byte[] pong = pingPayload.getAndSet(null);
        if (pong != null) {
          writer.writeMessage(Opcodes.PONG, ByteBuffer.wrap(pong));
        }
        boolean isHeartbeatDue = hasUnreportedInput.getAndSet(false);
        if (frame.hasRemaining()) {
          writer.writeMessage(Opcodes.BINARY, frame);
        } else if (isHeartbeatDue) {
          // Renews the lease while the server's pings are queued behind other input.
          writer.writeMessage(Opcodes.PONG, frame);
        }
      }
    } catch (IOException | InterruptedException e) {
      // The reader reports the cause, which may be the server's reason for the close.
    }
  }

  void requestDrain() {
    runtimeSession.answerLoads();
    outbox.addMessage(WorkerMessage.newBuilder().setDrain(true).build());
  }

  @Override
  public void close() {
    connector.disconnect();
    runtimeSession.close();
    probe.close();
  }

  private void handleFrame(ServerFrame frame) {
    runtime.recordFrame(frame.getMessagesCount());
    if (frame.getMessagesCount() == 1) {
      handleMessage(frame.getMessages(0));
      return;
    }
    outbox.startBatch();
    frame.getMessagesList().forEach(this::handleMessage);
    // The scheduler runs it behind the tasks that the frame has resumed.
    Thread.startVirtualThread(outbox::finishBatch);
  }

  private void handlePing(byte[] payload) {
    pingPayload.set(payload);
    outbox.wakeWriter();
  }

  private void handleMessage(ServerMessage message) {
    switch (message.getKindCase()) {
      case PING ->
          outbox.setPong(message.getPing(), runtimeSession.measureQueueingDelay(System.nanoTime()));
      case WELCOME -> {
        welcomeListener.accept(message.getWelcome());
        idleTimeout = Duration.ofMillis(message.getWelcome().getIdleTimeoutMillis());
      }
      default -> runtimeSession.handleMessage(message);
    }
  }

  /** The socket's input. It enforces the lease and the idle timeout, also after a pause. */
  private final class TimedInput extends InputStream {
    private final Socket socket;
    private final InputStream input;

    TimedInput(Socket socket) throws IOException {
      this.socket = socket;
      input = socket.getInputStream();
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      while (true) {
        long leaseMillis = checkSilence().toMillis();
        long checkMillis = IDLE_CHECK_INTERVAL.toMillis();
        socket.setSoTimeout((int) (leaseMillis < 0 ? checkMillis : leaseMillis + 1));
        try {
          int byteCount = input.read(bytes, offset, length);
          checkSilence();
          receivedAtNanos = System.nanoTime();
          hasUnreportedInput.set(true);
          return byteCount;
        } catch (SocketTimeoutException e) {
          // Only the idle timeout decides that the server is lost.
        }
      }
    }

    /** Returns the rest of the server's lease, which lasts for half of the idle timeout. */
    @CanIgnoreReturnValue
    private Duration checkSilence() throws IOException {
      Duration silence = Duration.ofNanos(System.nanoTime() - receivedAtNanos);
      Duration remainingLease = Duration.ofNanos(idleTimeout.toNanos() / 2).minus(silence);
      if (!remainingLease.isPositive()) {
        runtimeSession.interruptLocalCode();
      }
      if (silence.compareTo(idleTimeout) > 0) {
        throw new SocketException("nothing received for " + idleTimeout.toMillis() + " ms");
      }
      return remainingLease;
    }
  }
}
