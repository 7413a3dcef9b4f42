package dev.baton.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.util.List;

/** Parses Protobuf messages that consist mostly of payloads. */
public final class Messages {
  /** 2^64 divided by the golden ratio, which puts the stamps of any two terms far apart. */
  private static final long TERM_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private Messages() {}

  /** Returns whether {@code execution} replays a task that its worker does not own. */
  public static boolean isSample(ExecutionId execution) {
    return execution.getEpoch() == 0;
  }

  /**
   * Returns the {@code update_stamp} of a {@link Checkpoint} after an update of {@code execution}.
   */
  public static long computeUpdateStamp(ExecutionId execution) {
    return computeUpdateStamp(execution.getTerm(), execution.getEpoch());
  }

  public static long computeUpdateStamp(long term, long epoch) {
    return term * TERM_MULTIPLIER + epoch;
  }

  /**
   * Returns a message whose byte fields share the memory of {@code bytes}, and so retain all of it.
   *
   * @throws UncheckedIOException if {@code bytes} is malformed
   */
  public static <M> M parseWithoutCopy(Parser<M> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses each event with {@link #parseWithoutCopy}. */
  public static List<HistoryEvent> parseEvents(TaskHistory history) {
    return history.getEventsList().stream()
        .map(event -> parseWithoutCopy(HistoryEvent.parser(), event))
        .toList();
  }
}
