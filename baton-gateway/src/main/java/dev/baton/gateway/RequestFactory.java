package dev.baton.gateway;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import dev.baton.core.port.ProviderCall;
import dev.baton.gateway.config.HttpSyntax;
import dev.baton.gateway.config.IdempotencyKeyConfig;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.protocol.Header;
import dev.baton.protocol.ProviderRequest;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Builds a provider's HTTP requests. A task's path cannot leave {@code base_url}, and its headers
 * and body cannot replace the credentials or the idempotency key.
 */
final class RequestFactory {
  static final String CONTENT_TYPE = "content-type";
  static final String JSON_TYPE = "application/json";
  static final String FORM_TYPE = "application/x-www-form-urlencoded";

  // Common servers accept 8 KiB, and credentials need some of that.
  private static final int MAX_PATH_AND_HEADER_BYTES = 6 << 10;
  private static final int HEADER_OVERHEAD_BYTES = 32;
  private static final String OWNER_EPOCH = "baton-owner-epoch";
  private static final String TRACE_PARENT = "traceparent";
  private static final ImmutableSet<String> GATEWAY_HEADERS =
      ImmutableSet.of(
          "connection",
          "content-length",
          "expect",
          "host",
          "http2-settings",
          "keep-alive",
          "proxy-connection",
          "te",
          "trailer",
          "transfer-encoding",
          "upgrade",
          OWNER_EPOCH,
          TRACE_PARENT);
  // CONNECT opens a tunnel, and TRACE would echo the credentials into the journal.
  private static final ImmutableSet<String> FORBIDDEN_METHODS = ImmutableSet.of("CONNECT", "TRACE");
  // Some servers treat a backslash as a slash, and ignore the parameters of a segment.
  private static final Pattern PARENT_SEGMENT = Pattern.compile("[/\\\\]\\.\\.($|[/\\\\;])");

  private final String basePath;
  private final IdempotencyKeyConfig keyConfig;
  private final @Nullable String keyHeader;
  private final Map<String, String> configuredHeaders = new LinkedHashMap<>();
  private final Set<String> reservedHeaders = new HashSet<>(GATEWAY_HEADERS);

  RequestFactory(ProviderConfig config) {
    basePath = CharMatcher.is('/').trimTrailingFrom(config.baseUrl().getRawPath());
    keyConfig = config.idempotencyKey();
    keyHeader = keyConfig.header() == null ? null : Ascii.toLowerCase(keyConfig.header());
    config
        .headers()
        .forEach(
            (name, value) -> {
              checkArgument(
                  !GATEWAY_HEADERS.contains(Ascii.toLowerCase(name)),
                  "headers.%s is set by the gateway",
                  name);
              configuredHeaders.put(Ascii.toLowerCase(name), value);
            });
    reservedHeaders.addAll(configuredHeaders.keySet());
    reservedHeaders.addAll(List.of("authorization", "proxy-authorization"));
    if (keyHeader != null) {
      reservedHeaders.add(keyHeader);
    }
  }

  /** Throws IllegalArgumentException with the cause if {@code call} can never be sent. */
  OutboundRequest createCallRequest(ProviderCall call) {
    ProviderRequest request = call.request();
    checkArgument(
        !FORBIDDEN_METHODS.contains(request.getMethod()),
        "method %s is not allowed",
        request.getMethod());
    checkHeadSize(request);
    boolean isEffect = !call.effectKey().isEmpty();
    ByteString body = isEffect ? insertKey(request, call.effectKey()) : request.getBody();
    Map<String, String> headers = new LinkedHashMap<>();
    for (Header header : request.getHeadersList()) {
      String name = Ascii.toLowerCase(header.getName());
      checkArgument(
          !reservedHeaders.contains(name),
          "header %s is reserved for the gateway and the provider's configuration",
          name);
      headers.merge(name, header.getValue(), (first, second) -> first + ", " + second);
    }
    if (!body.isEmpty()) {
      headers.putIfAbsent(
          CONTENT_TYPE, request.getContentType().isEmpty() ? JSON_TYPE : request.getContentType());
    }
    if (isEffect && keyHeader != null) {
      headers.put(keyHeader, call.effectKey());
    }
    headers.put(OWNER_EPOCH, Long.toUnsignedString(call.ownerEpoch()));
    // A malformed trace context must not stop the task's calls.
    if (!call.traceParent().isEmpty() && HttpSyntax.isHeaderValue(call.traceParent())) {
      headers.put(TRACE_PARENT, call.traceParent());
    }
    return createRequest(request.getMethod(), request.getPath(), headers, body);
  }

  /** Adds {@code base_url} and the configured headers to {@code request}. */
  OutboundRequest resolveRequest(OutboundRequest request) {
    return createRequest(
        request.method(), request.target(), new LinkedHashMap<>(request.headers()), request.body());
  }

  private OutboundRequest createRequest(
      String method, String path, Map<String, String> headers, ByteString body) {
    checkPath(path);
    headers.putIfAbsent("user-agent", "Baton");
    headers.putAll(configuredHeaders);
    return new OutboundRequest(method, basePath + path, headers, body);
  }

  private ByteString insertKey(ProviderRequest request, String effectKey) {
    ByteString body = request.getBody();
    if (keyConfig.jsonPointer() != null) {
      return JsonBodies.insertMember(
          body.isEmpty() ? ByteString.copyFromUtf8("{}") : body,
          JsonPointer.compile(keyConfig.jsonPointer()),
          effectKey);
    }
    if (keyConfig.formField() != null) {
      checkArgument(
          request.getContentType().startsWith(FORM_TYPE),
          "content type must be %s to carry the idempotency key",
          FORM_TYPE);
      return appendFormField(body, keyConfig.formField(), effectKey);
    }
    if (keyConfig.bodyPlaceholder() != null) {
      // ISO 8859-1 maps bytes to characters one to one, so the rest of the body is unchanged.
      String text = body.toString(ISO_8859_1);
      checkArgument(
          text.contains(keyConfig.bodyPlaceholder()),
          "body must contain %s, which the idempotency key replaces",
          keyConfig.bodyPlaceholder());
      return ByteString.copyFrom(text.replace(keyConfig.bodyPlaceholder(), effectKey), ISO_8859_1);
    }
    return body;
  }

  private static ByteString appendFormField(ByteString body, String name, String value) {
    for (String field : Splitter.on('&').split(body.toStringUtf8())) {
      checkArgument(
          !decodePercentEscapes("body", field + "=").startsWith(name + "="),
          "body must not set %s, which carries the idempotency key",
          name);
    }
    return body.concat(
        ByteString.copyFromUtf8(
            (body.isEmpty() ? "" : "&") + URLEncoder.encode(name, UTF_8) + "=" + value));
  }

  private static void checkHeadSize(ProviderRequest request) {
    long byteCount = request.getPath().length() + (long) request.getContentType().length();
    for (Header header : request.getHeadersList()) {
      byteCount += header.getName().length() + header.getValue().length() + HEADER_OVERHEAD_BYTES;
    }
    checkArgument(
        byteCount <= MAX_PATH_AND_HEADER_BYTES,
        "path and headers take %s bytes, over the limit of %s",
        byteCount,
        MAX_PATH_AND_HEADER_BYTES);
  }

  private static void checkPath(String target) {
    checkArgument(
        HttpSyntax.isRequestTarget(target), "path must start with one / and be percent-encoded");
    if (!target.contains("%") && !target.contains("..")) {
      return;
    }
    String path = decodePercentEscapes("path", HttpSyntax.removeQuery(target));
    checkArgument(!PARENT_SEGMENT.matcher(path).find(), "path must not contain a '..' segment");
  }

  private static String decodePercentEscapes(String partName, String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(partName + " contains a malformed percent escape", e);
    }
  }
}
