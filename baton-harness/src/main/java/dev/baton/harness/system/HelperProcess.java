package dev.baton.harness.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/** A child JVM that answers each line of its standard input with one line, until that closes. */
public final class HelperProcess implements AutoCloseable {
  private final String name;
  private final Process process;
  private final String readyMessage;

  /** The child's side of the protocol. */
  public interface RequestHandler {
    String handleRequest(String request) throws IOException;
  }

  /** Starts the child, and waits until it calls {@link #serveRequests}. */
  public HelperProcess(Class<?> mainClass, List<String> javaOptions, List<String> arguments)
      throws IOException {
    name = mainClass.getSimpleName();
    process =
        new ProcessBuilder(JavaCommand.buildCommand(javaOptions, mainClass.getName(), arguments))
            .redirectError(Redirect.INHERIT)
            .start();
    readyMessage = readLine();
  }

  /** Called by the child once it is ready. */
  public static void serveRequests(String readyMessage, RequestHandler handler) throws IOException {
    // A child that kept running with a dead thread would look like an injected fault.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    System.out.println(readyMessage);
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      System.out.println(handler.handleRequest(line));
    }
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public String getReadyMessage() {
    return readyMessage;
  }

  /**
   * Sends the requests in one write, so that they take effect together, and returns the replies.
   */
  public synchronized List<String> sendRequests(List<String> requests) {
    try {
      process.outputWriter(UTF_8).append(String.join("\n", requests)).append('\n').flush();
      var replies = new ArrayList<String>();
      while (replies.size() < requests.size()) {
        replies.add(readLine());
      }
      return replies;
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot reach " + name, failure);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private String readLine() throws IOException {
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw new EOFException(name + " has exited; its error is printed above");
    }
    return line;
  }
}
