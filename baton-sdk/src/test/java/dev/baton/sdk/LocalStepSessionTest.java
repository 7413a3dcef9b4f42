package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.LocalPermit;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.Welcome;
import dev.baton.protocol.WorkerMessage;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.vertx.core.internal.http.WebSocketInternal;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Local steps at the end of their worker's session. */
class LocalStepSessionTest extends WorkerFixture {
  private static final int EXIT_CODE = 7;
  private static final ServerMessage.Builder START =
      ServerMessage.newBuilder()
          .setNotification(
              TaskNotification.newBuilder()
                  .setExecution(ExecutionId.newBuilder().setEpoch(1))
                  .setStarted(TaskSpecification.newBuilder().setType("test").setTypeVersion(1)));

  private static final ServerMessage.Builder PERMIT =
      ServerMessage.newBuilder()
          .setNotification(
              TaskNotification.newBuilder()
                  .setExecution(ExecutionId.newBuilder().setEpoch(1))
                  .setLocalPermit(LocalPermit.newBuilder().setGranted(true)));

  /** A worker process whose only task type ends it. */
  static final class ExitingWorker {
    public static void main(String[] arguments) throws InterruptedException {
      startWorker(
              arguments[0],
              () -> {
                System.exit(EXIT_CODE);
                return 0;
              })
          .runUntilShutdown();
    }
  }

  private static BatonWorker startWorker(String url, Callable<Integer> localCode) {
    return startWorker(
        url, (context, input) -> context.runLocalStep("local", Integer.class, localCode));
  }

  private static BatonWorker startWorker(String url, TaskDefinition<Void, ?> code) {
    return BatonWorker.builder(ClusterEndpoint.of(url), "a")
        .registerTaskType("test", 1, Void.class, code)
        .start();
  }

  private Session startTask() throws InterruptedException {
    Session session = sessions.take();
    session.sendWelcome("a1", Map.of(), 60_000);
    session.sendMessage(START);
    assertThat(session.messages().take().getUpdate().getSteps(0).getLocal()).isTrue();
    session.sendMessage(PERMIT);
    return session;
  }

  /** Drops all further bytes from the worker. The latch opens at the first of them. */
  private static CountDownLatch discardInput(Session session) {
    var discardedInput = new CountDownLatch(1);
    ((WebSocketInternal) session.socket())
        .channelHandlerContext()
        .pipeline()
        .addFirst(
            new SimpleChannelInboundHandler<Object>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, Object bytes) {
                discardedInput.countDown();
              }
            });
    return discardedInput;
  }

  /** The worker has a notification, but has not yet seen that its session has ended. */
  @Test
  void startsNoLocalStepInASessionThatTheServerNoLongerAnswers() throws Exception {
    var runCount = new AtomicInteger();
    var codeEnded = new CountDownLatch(1);
    TaskDefinition<Void, ?> code =
        (context, input) -> {
          try {
            return context.runLocalStep("local", Integer.class, runCount::incrementAndGet);
          } finally {
            codeEnded.countDown();
          }
        };
    try (BatonWorker worker = startWorker(startWorkerEndpoint(), code)) {
      Session session = sessions.take();
      session.sendWelcome("a1", Map.of(), 60_000);
      await().forever().until(() -> worker.getSessionCount() == 1);
      session.sendMessage(START);
      session.messages().take();
      CountDownLatch discardedInput = discardInput(session);
      session.sendMessage(PERMIT);
      // Either the local step's result or the worker's probe.
      discardedInput.await();
      session.socket().close();

      codeEnded.await();
      assertThat(runCount).hasValue(0);
    }
  }

  /** The replay's load shows that the interrupt preceded the end of the session. */
  @Test
  void interruptsALocalStepOnceTheLeaseMayHaveExpired() throws Exception {
    var stepStarted = new CountDownLatch(1);
    var stepEnded = new CountDownLatch(1);
    Callable<Integer> blockingCode =
        () -> {
          stepStarted.countDown();
          try {
            return new CompletableFuture<Integer>().get();
          } finally {
            stepEnded.countDown();
          }
        };
    try (BatonWorker worker = startWorker(startWorkerEndpoint(), blockingCode)) {
      Session session = startTask();
      stepStarted.await();

      session.sendMessage(
          ServerMessage.newBuilder()
              .setWelcome(Welcome.newBuilder().setNodeName("a1").setIdleTimeoutMillis(6_000)));

      stepEnded.await();
      assertThat(session.messages().take().hasLoad()).isTrue();
      assertThat(worker.getSessionCount()).isEqualTo(1);
    }
  }

  @Test
  void drainReportsThatARunningLocalStepHasNotCrashedTheWorker() throws Exception {
    var stepStarted = new CountDownLatch(1);
    var stepResult = new CompletableFuture<Integer>();
    Session session;
    try (BatonWorker worker =
        startWorker(
            startWorkerEndpoint(),
            () -> {
              stepStarted.countDown();
              return stepResult.get();
            })) {
      session = startTask();
      stepStarted.await();
      assertThat(worker.getSessionCount()).isEqualTo(1);
    } finally {
      stepResult.complete(0);
    }

    assertThat(session.messages())
        .extracting(WorkerMessage::getKindCase)
        .containsExactly(WorkerMessage.KindCase.UPDATE, WorkerMessage.KindCase.DRAIN);
  }

  @Test
  void drainDoesNotReportALocalStepThatExitsTheProcess() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                ExitingWorker.class.getName(),
                startWorkerEndpoint())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      Session session = startTask();

      assertThat(process.waitFor()).isEqualTo(EXIT_CODE);
      assertThat(session.messages()).singleElement().matches(WorkerMessage::hasDrain);
    } finally {
      process.destroyForcibly();
    }
  }
}
