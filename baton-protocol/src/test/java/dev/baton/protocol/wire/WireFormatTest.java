package dev.baton.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Command;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.TaskProgress;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WireFormatTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 127, 128, 1L << 35, -1, Long.MIN_VALUE, Long.MAX_VALUE})
  void writesAndReadsNumbersAsTheGeneratedClassesDo(long value) {
    TaskProgress message =
        TaskProgress.newBuilder()
            .setGeneration((int) value)
            .setBlocked(value != 0)
            .setFinishedAtMillis(value)
            .setCalendarOffsetMillis(value)
            .build();
    Slice bytes =
        new WireWriter()
            .writeInt(TaskProgress.GENERATION_FIELD_NUMBER, (int) value)
            .writeBoolean(TaskProgress.BLOCKED_FIELD_NUMBER, value != 0)
            .writeLong(TaskProgress.FINISHED_AT_MILLIS_FIELD_NUMBER, value)
            .writeSignedLong(TaskProgress.CALENDAR_OFFSET_MILLIS_FIELD_NUMBER, value)
            .getSlice();

    assertThat(bytes.copyBytes()).isEqualTo(message.toByteArray());
    assertThat(WireReader.findField(bytes, TaskProgress.GENERATION_FIELD_NUMBER).getInt())
        .isEqualTo((int) value);
    assertThat(WireReader.findField(bytes, TaskProgress.FINISHED_AT_MILLIS_FIELD_NUMBER).getLong())
        .isEqualTo(value);
    assertThat(
            WireReader.findField(bytes, TaskProgress.CALENDAR_OFFSET_MILLIS_FIELD_NUMBER)
                .getSignedLong())
        .isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 125, 126, 128, 16_380, 16_381, 16_384, 3 << 20})
  void writesAndReadsNestedMessagesAsTheGeneratedClassesDo(int valueBytes) {
    byte[] value = new byte[valueBytes];
    Arrays.fill(value, (byte) 'v');
    Command message =
        Command.newBuilder()
            .setSignalTask(SignalTask.newBuilder().setValue(ByteString.copyFrom(value)))
            .build();
    var writer = new WireWriter();
    int startOffset = writer.startMessage(Command.SIGNAL_TASK_FIELD_NUMBER);
    writer
        .writeBytes(SignalTask.VALUE_FIELD_NUMBER, Slice.wrapArray(value))
        .finishMessage(startOffset);

    assertThat(writer.getSlice().copyBytes()).isEqualTo(message.toByteArray());
    Slice signal =
        WireReader.findField(writer.getSlice(), Command.SIGNAL_TASK_FIELD_NUMBER).getSlice();
    assertThat(WireReader.findField(signal, SignalTask.VALUE_FIELD_NUMBER).getSlice().copyBytes())
        .isEqualTo(value);
  }

  @Test
  void rejectsEveryTruncationOfAField() {
    for (Command message :
        List.of(
            Command.newBuilder().setRequestId(1).build(),
            Command.newBuilder()
                .setSignalTask(SignalTask.newBuilder().setName("n".repeat(200)))
                .build())) {
      byte[] bytes = message.toByteArray();
      for (int length = 1; length < bytes.length; length++) {
        var reader = new WireReader(new Slice(bytes, 0, length));
        assertThatThrownBy(reader::readField).isInstanceOf(UncheckedIOException.class);
      }
    }
  }
}
