package dev.baton.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Effect keys: 20 base32 characters that hold the task's 32-bit slot and 68 bits of SHA-256. The
 * slot locates the task, so effects need no index by key.
 */
public final class EffectKeys {
  private static final int KEY_LENGTH = 20;
  private static final int ENCODED_BYTE_COUNT = 13;
  private static final int BASE32_BLOCK_LENGTH = 8;
  private static final int MAX_UTF8_BYTES_PER_CHARACTER = 3;
  private static final BaseEncoding BASE32 = BaseEncoding.base32().lowerCase().omitPadding();
  private static final Pattern KEY_PATTERN = Pattern.compile("[a-z2-7]{" + KEY_LENGTH + "}");

  private EffectKeys() {}

  /**
   * Derives the key of a step. {@code startedAtMillis} separates the keys of a cluster that was
   * created again under the same name, whose instance numbers repeat.
   */
  public static String deriveKey(
      String clusterName, StepId step, long startedAtMillis, String stepName) {
    List<String> texts = List.of(clusterName, step.getTaskId(), stepName);
    int characterCount = clusterName.length() + step.getTaskId().length() + stepName.length();
    // One update of the digest costs far less than one for each field.
    ByteBuffer input =
        ByteBuffer.allocate(
                2 * Long.BYTES + 4 * Integer.BYTES + MAX_UTF8_BYTES_PER_CHARACTER * characterCount)
            .order(ByteOrder.LITTLE_ENDIAN);
    input.putLong(step.getInstance()).putLong(startedAtMillis).putInt(step.getStepIndex());
    for (String text : texts) {
      input.putInt(text.length()).put(text.getBytes(UTF_8));
    }
    byte[] bytes = Hashing.sha256().hashBytes(input.array(), 0, input.position()).asBytes();
    ByteBuffer.wrap(bytes).putInt(TaskHash.computeSlot(step.getTaskId()));
    return BASE32.encode(bytes, 0, ENCODED_BYTE_COUNT).substring(0, KEY_LENGTH);
  }

  /**
   * Derives the key of a local effect, which its worker knows without the server. It depends on
   * names instead of the step's index, which a reset changes. All steps that compensate one step
   * share a key.
   */
  public static String deriveLocalKey(
      String taskId, long instance, long startedAtMillis, StepDefinition definition) {
    return deriveKey(
        // No cluster has these names, so no other effect has the same key.
        definition.getCompensation() ? "\0compensation" : "\0local",
        StepId.newBuilder().setTaskId(taskId).setInstance(instance).build(),
        startedAtMillis,
        definition.getCompensation() ? definition.getCompensatedStepName() : definition.getName());
  }

  public static boolean isWellFormed(String effectKey) {
    return KEY_PATTERN.matcher(effectKey).matches();
  }

  /** Returns the slot of the task that a well-formed {@code effectKey} belongs to. */
  public static int getSlot(String effectKey) {
    return ByteBuffer.wrap(BASE32.decode(effectKey.substring(0, BASE32_BLOCK_LENGTH))).getInt();
  }
}
