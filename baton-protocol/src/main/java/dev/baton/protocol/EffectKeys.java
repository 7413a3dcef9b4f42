package dev.baton.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import dev.baton.protocol.wire.Slice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.regex.Pattern;

/**
 * Effect keys: 20 base32 characters that hold the task's 32-bit slot and 68 bits of SHA-256. The
 * slot locates the task, so effects need no index by key.
 */
public final class EffectKeys {
  private static final int KEY_LENGTH = 20;
  private static final int BITS_PER_CHARACTER = 5;
  private static final int BASE32_BLOCK_LENGTH = 8;
  private static final byte[] ALPHABET = "abcdefghijklmnopqrstuvwxyz234567".getBytes(UTF_8);
  private static final BaseEncoding BASE32 = BaseEncoding.base32().lowerCase().omitPadding();
  private static final Pattern KEY_PATTERN = Pattern.compile("[a-z2-7]{" + KEY_LENGTH + "}");

  /** Derives the keys of one cluster in reused buffers. One thread at a time may use it. */
  public static final class Deriver {
    private static final int DIGEST_BYTES = 32;

    private final MessageDigest sha256;
    private final Slice clusterName;
    private final ByteBuffer digest = ByteBuffer.allocate(DIGEST_BYTES);
    private final Slice key = Slice.wrapArray(new byte[KEY_LENGTH]);
    private ByteBuffer input = ByteBuffer.allocate(0);

    public Deriver(String clusterName) {
      this.clusterName = Slice.encodeText(clusterName);
      try {
        sha256 = MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("Every Java platform has SHA-256", e);
      }
    }

    /**
     * See {@link EffectKeys#deriveKey}. The texts are in UTF-8, and {@code slot} is the {@link
     * TaskHash} of {@code taskId}. The next call overwrites the result.
     */
    public Slice deriveKey(
        Slice taskId,
        int slot,
        long instance,
        long startedAtMillis,
        int stepIndex,
        Slice stepName) {
      int inputBytes =
          2 * Long.BYTES
              + 4 * Integer.BYTES
              + clusterName.getLength()
              + taskId.getLength()
              + stepName.getLength();
      if (input.capacity() < inputBytes) {
        input = ByteBuffer.allocate(inputBytes).order(ByteOrder.LITTLE_ENDIAN);
      }
      input.clear().putLong(instance).putLong(startedAtMillis).putInt(stepIndex);
      putText(clusterName);
      putText(taskId);
      putText(stepName);
      // One update of the digest costs far less than one for each field.
      sha256.update(input.array(), 0, inputBytes);
      try {
        sha256.digest(digest.array(), 0, DIGEST_BYTES);
      } catch (DigestException e) {
        throw new AssertionError("The buffer has the length of a digest", e);
      }
      digest.putInt(0, slot);
      for (int index = 0; index < KEY_LENGTH; index++) {
        int bitOffset = BITS_PER_CHARACTER * index;
        int bits = digest.getInt(bitOffset / Byte.SIZE) << (bitOffset % Byte.SIZE);
        key.getArray()[index] = ALPHABET[bits >>> (Integer.SIZE - BITS_PER_CHARACTER)];
      }
      return key;
    }

    /** The prefix is the text's length in UTF-16. */
    private void putText(Slice text) {
      input.putInt(text.countChars()).put(text.getArray(), text.getOffset(), text.getLength());
    }
  }

  private EffectKeys() {}

  /**
   * Derives the key of a step. {@code startedAtMillis} separates the keys of a cluster that was
   * created again under the same name, whose instance numbers repeat.
   */
  public static String deriveKey(
      String clusterName, StepId step, long startedAtMillis, String stepName) {
    return new Deriver(clusterName)
        .deriveKey(
            Slice.encodeText(step.getTaskId()),
            TaskHash.computeSlot(step.getTaskId()),
            step.getInstance(),
            startedAtMillis,
            step.getStepIndex(),
            Slice.encodeText(stepName))
        .decodeText();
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
