package dev.baton.harness.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Creates booking-like JSON objects of one size. Keys repeat and values are random, so payloads
 * compress about as well as real ones. The {@code reference} member determines the whole payload.
 */
public final class PayloadTemplate {
  private static final String PREFIX = "{\"reference\":\"";
  private static final Map<Character, String> ALPHABETS_BY_PLACEHOLDER =
      Map.of(
          '#', "123456789",
          '%', "0123456789abcdef",
          '@', "ABCDEFGHIJKLMNOPQRSTUVWXYZ",
          '~', "abcdefghijklmnopqrstuvwxyz");
  private static final String[] ITEMS = {
    "{'type':'fare','amount':###.##,'currency':'@@@','fare_basis':'@@@#@@','refundable':false}",
    "{'type':'traveler','given_name':'@~~~~~','family_name':'@~~~~~~~',"
        + "'phone':'+###########','document':'@@#######'}",
    "{'type':'segment','flight':'@@###','origin':'@@@','destination':'@@@',"
        + "'departure':'2027-0#-1#T1#:3#:00Z','seat':'##@'}",
    "{'type':'payment','token':'%%%%%%%%-%%%%-%%%%-%%%%-%%%%%%%%%%%%','last_digits':'####'}",
  };

  private final byte[] template;
  private final int[] placeholderOffsets;
  private final String[] alphabets;

  /** Payloads are at most one item shorter than {@code maxBytes}, and at least 43 bytes long. */
  public PayloadTemplate(int maxBytes) {
    var text = new StringBuilder(PREFIX + "0".repeat(2 * Long.BYTES) + "','items':[");
    for (int itemIndex = 0; ; itemIndex++) {
      String item = (itemIndex == 0 ? "" : ",") + ITEMS[itemIndex % ITEMS.length];
      if (text.length() + item.length() + "]}".length() > maxBytes) {
        break;
      }
      text.append(item);
    }
    template = text.append("]}").toString().replace('\'', '"').getBytes(US_ASCII);
    placeholderOffsets =
        IntStream.range(0, text.length())
            .filter(offset -> ALPHABETS_BY_PLACEHOLDER.containsKey(text.charAt(offset)))
            .toArray();
    alphabets =
        IntStream.of(placeholderOffsets)
            .mapToObj(offset -> ALPHABETS_BY_PLACEHOLDER.get(text.charAt(offset)))
            .toArray(String[]::new);
  }

  public int getPayloadBytes() {
    return template.length;
  }

  public byte[] createPayload(long reference) {
    byte[] payload = template.clone();
    byte[] digits = HexFormat.of().toHexDigits(reference).getBytes(US_ASCII);
    System.arraycopy(digits, 0, payload, PREFIX.length(), digits.length);
    var random = new SplittableRandom(reference);
    for (int index = 0; index < placeholderOffsets.length; index++) {
      // Multiplying instead of dividing: this loop fills 20 million placeholders a second.
      int choice = ((random.nextInt() >>> 16) * alphabets[index].length()) >>> 16;
      payload[placeholderOffsets[index]] = (byte) alphabets[index].charAt(choice);
    }
    return payload;
  }
}
