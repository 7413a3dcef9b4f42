import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** The processes of the drill beside the servers. See the script {@code run}. */
final class Drill {
  private static final String TASK_TYPE = "booking";
  private static final int DEFECTIVE_VERSION = 2;
  private static final int CLIENT_THREAD_COUNT = 128;
  private static final int ACCEPT_BACKLOG = 4_096;

  private Drill() {}

  public static void main(String[] arguments) throws Exception {
    int number = Integer.parseInt(arguments[1]);
    switch (arguments[0]) {
      case "provider" -> startProvider(number);
      case "worker" -> runWorker(number);
      case "start" -> startTasks(number);
      default -> throw new IllegalArgumentException("Unknown command=" + arguments[0]);
    }
  }

  /** The provider does not deduplicate. It prints the path and body of each request. */
  private static void startProvider(int port) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    HttpServer server = HttpServer.create(address, ACCEPT_BACKLOG);
    server.createContext("/", Drill::echoRequest);
    server.start();
  }

  private static void echoRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      System.out.println(exchange.getRequestURI() + " " + new String(body, StandardCharsets.UTF_8));
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static void runWorker(int version) throws InterruptedException {
    BatonWorker worker =
        BatonWorker.builder(createEndpoint(), "a")
            .registerTaskType(
                TASK_TYPE, version, Integer.class, (context, id) -> bookTrip(context, id, version))
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    Thread.currentThread().join();
  }

  private static Integer bookTrip(TaskContext context, Integer id, int version) {
    context.runEffect("hold", EffectRequest.post("card", "/holds", id, Integer.class));
    if (version == DEFECTIVE_VERSION) {
      throw new IllegalStateException("Defect of version=" + version);
    }
    return context.runEffect("capture", EffectRequest.post("card", "/captures", id, Integer.class));
  }

  private static void startTasks(int taskCount) throws Exception {
    try (var client = new BatonClient(createEndpoint(), Duration.ofMinutes(2));
        var executor = Executors.newFixedThreadPool(CLIENT_THREAD_COUNT)) {
      var starts = IntStream.range(0, taskCount).mapToObj(id -> createStart(client, id)).toList();
      for (Future<?> result : executor.invokeAll(starts)) {
        result.get();
      }
    }
  }

  private static Callable<Void> createStart(BatonClient client, int id) {
    return () -> {
      client.startTask("trip-" + id, TASK_TYPE, id);
      return null;
    };
  }

  private static ClusterEndpoint createEndpoint() {
    return ClusterEndpoint.of(System.getenv("BATON_SERVER").split(","));
  }
}
