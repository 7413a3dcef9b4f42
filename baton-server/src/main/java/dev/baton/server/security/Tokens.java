package dev.baton.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Bearer tokens. They have 256 random bits, so an unsalted digest is safe to store. */
public final class Tokens {
  private static final int RANDOM_BYTE_COUNT = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Tokens() {}

  public static String generateToken() {
    byte[] bytes = new byte[RANDOM_BYTE_COUNT];
    RANDOM.nextBytes(bytes);
    return "baton_" + HexFormat.of().formatHex(bytes);
  }

  /** Returns the value of the configuration key {@code sha256} for {@code token}. */
  public static String computeDigest(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }
}
