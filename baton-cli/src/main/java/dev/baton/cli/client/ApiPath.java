package dev.baton.cli.client;

import com.google.common.net.UrlEscapers;
import dev.baton.protocol.PathTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A percent-encoded path and query. */
record ApiPath(String encoded) {
  /** Replaces the placeholders in {@code template} with {@code values}. */
  static ApiPath of(String template, String... values) {
    return new ApiPath(PathTemplate.expandApiPath(template, List.of(values)));
  }

  /** Adds a query parameter, unless {@code value} is null. */
  ApiPath withQuery(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String encodedValue = UrlEscapers.urlFormParameterEscaper().escape(value.toString());
    return new ApiPath(encoded + (encoded.contains("?") ? "&" : "?") + name + "=" + encodedValue);
  }
}
