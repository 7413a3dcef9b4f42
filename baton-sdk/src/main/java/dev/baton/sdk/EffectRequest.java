package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Header;
import dev.baton.protocol.PathTemplate;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ReplyHeaders;
import dev.baton.sdk.runtime.Payloads;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable HTTP request to a configured provider.
 *
 * <p>The path is relative to the provider's {@code base_url}. Each {@code {placeholder}} in it is
 * replaced by the next path value, percent-encoded. The reply type is a class that Jackson maps,
 * {@link Void} to ignore the body, or {@link ProviderReply}.
 */
public final class EffectRequest<T> implements StepRequest {
  private final ProviderRequest request;
  private final Class<T> replyType;
  private final @Nullable Duration timeout;
  private final @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation;
  private final List<String> supersededStepNames;

  private EffectRequest(
      ProviderRequest request,
      Class<T> replyType,
      @Nullable Duration timeout,
      @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation,
      List<String> supersededStepNames) {
    Payloads.checkSize(request.getBody());
    this.request = request;
    this.replyType = replyType;
    this.timeout = timeout;
    this.compensation = compensation;
    this.supersededStepNames = supersededStepNames;
  }

  public static <T> EffectRequest<T> of(ProviderRequest request, Class<T> replyType) {
    return new EffectRequest<>(request, replyType, null, null, List.of());
  }

  /** Returns a request with any method and no body. */
  public static <T> EffectRequest<T> of(
      String method, String provider, String path, Class<T> replyType, Object... pathValues) {
    return of(
        ProviderRequest.newBuilder()
            .setMethod(method)
            .setProvider(provider)
            .setPath(PathTemplate.expandPath(path, Arrays.asList(pathValues)))
            .build(),
        replyType);
  }

  public static <T> EffectRequest<T> post(
      String provider, String path, Object jsonBody, Class<T> replyType, Object... pathValues) {
    return of("POST", provider, path, replyType, pathValues).withJsonBody(jsonBody);
  }

  public static <T> EffectRequest<T> put(
      String provider, String path, Object jsonBody, Class<T> replyType, Object... pathValues) {
    return of("PUT", provider, path, replyType, pathValues).withJsonBody(jsonBody);
  }

  public static <T> EffectRequest<T> get(
      String provider, String path, Class<T> replyType, Object... pathValues) {
    return of("GET", provider, path, replyType, pathValues);
  }

  public static EffectRequest<ProviderReply> delete(
      String provider, String path, Object... pathValues) {
    return of("DELETE", provider, path, ProviderReply.class, pathValues);
  }

  public EffectRequest<T> withJsonBody(Object value) {
    return withRequest(request.toBuilder().clearContentType().setBody(Payloads.encodeBody(value)));
  }

  /** Encodes {@code fields} in the order of their names, which is the same on every replay. */
  public EffectRequest<T> withFormBody(Map<String, String> fields) {
    String form =
        new TreeMap<>(fields)
            .entrySet().stream()
                .map(
                    field ->
                        URLEncoder.encode(field.getKey(), UTF_8)
                            + "="
                            + URLEncoder.encode(field.getValue(), UTF_8))
                .collect(Collectors.joining("&"));
    return withBody("application/x-www-form-urlencoded", form.getBytes(UTF_8));
  }

  /** Sends {@code body} byte for byte. */
  public EffectRequest<T> withBody(String contentType, byte[] body) {
    return withRequest(
        request.toBuilder().setContentType(contentType).setBody(ByteString.copyFrom(body)));
  }

  /** Adds a header. It is journaled, so credentials belong in the provider's configuration. */
  public EffectRequest<T> withHeader(String name, String value) {
    return withRequest(
        request.toBuilder().addHeaders(Header.newBuilder().setName(name).setValue(value)));
  }

  /**
   * Saves this header of the reply for {@link ProviderReply#getHeader}. No other header is saved.
   *
   * @throws IllegalArgumentException for a cookie's or a credential's name, or a ninth name
   */
  public EffectRequest<T> withReplyHeader(String name) {
    ProviderRequest.Builder changed =
        request.toBuilder().addReplyHeaderNames(Ascii.toLowerCase(name));
    String error = ReplyHeaders.findError(changed.getReplyHeaderNamesList());
    checkArgument(error == null, "%s", error);
    return withRequest(changed);
  }

  /** Stops trying after {@code timeout}, but only once the call is known to have had no effect. */
  public EffectRequest<T> withTimeout(Duration timeout) {
    return new EffectRequest<>(request, replyType, timeout, compensation, supersededStepNames);
  }

  /**
   * Declares the step that reverses this effect. If it succeeds and the task then fails, is
   * cancelled or times out, {@code compensation} is called with the reply. It returns null if there
   * is nothing to reverse.
   */
  public EffectRequest<T> withCompensation(
      Function<? super T, ? extends @Nullable StepRequest> compensation) {
    return new EffectRequest<>(request, replyType, timeout, compensation, supersededStepNames);
  }

  /**
   * Drops the compensation of the earlier step {@code stepName} if this effect succeeds, as a
   * capture supersedes the void of its authorization. The outcome decides, whether or not the code
   * has waited for it.
   */
  public EffectRequest<T> withSupersededStep(String stepName) {
    return new EffectRequest<>(
        request,
        replyType,
        timeout,
        compensation,
        ImmutableList.<String>builder().addAll(supersededStepNames).add(stepName).build());
  }

  public List<String> getSupersededStepNames() {
    return supersededStepNames;
  }

  public ProviderRequest getProviderRequest() {
    return request;
  }

  public Class<T> getReplyType() {
    return replyType;
  }

  public @Nullable Duration getTimeout() {
    return timeout;
  }

  public @Nullable Function<? super T, ? extends @Nullable StepRequest> getCompensation() {
    return compensation;
  }

  private EffectRequest<T> withRequest(ProviderRequest.Builder changedRequest) {
    return new EffectRequest<>(
        changedRequest.build(), replyType, timeout, compensation, supersededStepNames);
  }
}
