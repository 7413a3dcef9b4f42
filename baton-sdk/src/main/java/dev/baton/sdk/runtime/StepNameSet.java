package dev.baton.sdk.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;

/**
 * The step names that an execution has used, as sorted 64-bit fingerprints. A set of strings would
 * retain three objects for each step. A collision refuses a new name as used, with a probability of
 * 3e-12 in a task of 10,000 steps.
 */
final class StepNameSet {
  private static final int CAPACITY_INCREMENT = 16;

  private long[] fingerprints = new long[0];
  private int size;

  /** Returns false if the set already contains {@code name}. */
  @CanIgnoreReturnValue
  boolean addName(String name) {
    long fingerprint = computeFingerprint(name);
    int index = -Arrays.binarySearch(fingerprints, 0, size, fingerprint) - 1;
    if (index < 0) {
      return false;
    }
    fingerprints = Longs.ensureCapacity(fingerprints, size + 1, CAPACITY_INCREMENT);
    System.arraycopy(fingerprints, index, fingerprints, index + 1, size - index);
    fingerprints[index] = fingerprint;
    size++;
    return true;
  }

  boolean containsName(String name) {
    return Arrays.binarySearch(fingerprints, 0, size, computeFingerprint(name)) >= 0;
  }

  private static long computeFingerprint(String name) {
    return Hashing.farmHashFingerprint64().hashBytes(name.getBytes(UTF_8)).asLong();
  }
}
