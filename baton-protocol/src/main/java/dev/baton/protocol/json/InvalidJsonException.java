package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;

/** A document is malformed, exceeds a limit, or does not map to or from the requested type. */
public final class InvalidJsonException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public InvalidJsonException(IOException cause) {
    super(describeCause(cause), cause);
  }

  private static String describeCause(IOException cause) {
    if (!(cause instanceof JsonProcessingException failure)) {
      return cause.toString();
    }
    var location = failure.getLocation();
    return location == null
        ? failure.getOriginalMessage()
        : "%s (line %d, column %d)"
            .formatted(failure.getOriginalMessage(), location.getLineNr(), location.getColumnNr());
  }
}
