package dev.baton.harness.worker;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * A request or reply body of {@link dev.baton.harness.workload.PayloadTemplate}, with every member.
 */
record Order(String reference, List<Item> items) {
  /**
   * Returns a request of this order's size. It has a reference of its own, and takes the fares and
   * segments from {@code reply}.
   */
  Order deriveRequest(int stepIndex, Order reply) {
    List<Item> requestItems = new ArrayList<>(items);
    for (int index = 0; index < Math.min(items.size(), reply.items.size()); index++) {
      Item item = reply.items.get(index);
      if (item instanceof Fare || item instanceof Segment) {
        requestItems.set(index, item);
      }
    }
    long requestReference = HexFormat.fromHexDigitsToLong(reply.reference) + stepIndex + 1;
    return new Order(HexFormat.of().toHexDigits(requestReference), requestItems);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Fare.class, name = "fare"),
    @JsonSubTypes.Type(value = Traveler.class, name = "traveler"),
    @JsonSubTypes.Type(value = Segment.class, name = "segment"),
    @JsonSubTypes.Type(value = Payment.class, name = "payment")
  })
  sealed interface Item {}

  record Fare(
      BigDecimal amount,
      String currency,
      @JsonProperty("fare_basis") String fareBasis,
      boolean refundable)
      implements Item {}

  record Traveler(
      @JsonProperty("given_name") String givenName,
      @JsonProperty("family_name") String familyName,
      String phone,
      String document)
      implements Item {}

  record Segment(String flight, String origin, String destination, Instant departure, String seat)
      implements Item {}

  record Payment(String token, @JsonProperty("last_digits") String lastDigits) implements Item {}
}
