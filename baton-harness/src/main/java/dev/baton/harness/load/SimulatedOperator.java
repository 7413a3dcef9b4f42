package dev.baton.harness.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.client.TaskClient.UnresolvedEffect;
import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.provider.ProviderControl;
import dev.baton.harness.provider.ProviderControl.InquiryResult;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.workload.ProviderSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides the unresolved effects that Baton cannot, after an inquiry at the provider. */
final class SimulatedOperator {
  private static final int MAX_OPEN_INQUIRY_COUNT = 256;
  private static final Duration INQUIRY_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration REFUSAL_RETRY_DELAY = Duration.ofSeconds(2);

  private final Map<String, ProviderSettings> providersByName;
  private final ProviderControl providerControl;
  private final GeneratorThread thread;
  private final TaskClient client;
  private final RequestSender sender;
  private final TaskDriver driver;
  private int openInquiryCount;

  SimulatedOperator(
      List<ProviderSettings> providers,
      ProviderControl providerControl,
      GeneratorThread thread,
      TaskClient client,
      RequestSender sender,
      TaskDriver driver) {
    this.providersByName = Maps.uniqueIndex(providers, ProviderSettings::name);
    this.providerControl = providerControl;
    this.thread = thread;
    this.client = client;
    this.sender = sender;
    this.driver = driver;
  }

  /** Returns false if the operator is busy, so that the effect must be offered again. */
  boolean tryReviewEffect(UnresolvedEffect effect) {
    // RestoreRecovery settles the effects that a restore holds.
    if (getProvider(effect).deduplicates() || effect.reason().equals("data_loss")) {
      return true;
    }
    if (openInquiryCount == MAX_OPEN_INQUIRY_COUNT) {
      return false;
    }
    openInquiryCount++;
    sendInquiry(effect);
    return true;
  }

  private void sendInquiry(UnresolvedEffect effect) {
    var _ =
        providerControl
            .sendInquiry(effect.provider(), effect.effectKey())
            .whenComplete((result, _) -> thread.execute(() -> handleInquiryResult(effect, result)));
  }

  private void handleInquiryResult(UnresolvedEffect effect, @Nullable InquiryResult result) {
    if (result == null || result.answer() == QueryAnswer.IN_PROGRESS) {
      thread.schedule(INQUIRY_RETRY_DELAY, () -> sendInquiry(effect));
      return;
    }
    openInquiryCount--;
    // A decision that a status query can replace would hide a defect of the reconciler.
    if (result.answer() == QueryAnswer.COMPLETED && getProvider(effect).answersStatusQueries()) {
      return;
    }
    sender.sendWrite(
        WriteKind.OPERATOR_DECISION,
        effect.call(),
        client.decideOutcome(effect.effectKey(), result),
        sender.pickAvailableRegion(),
        RetryPolicy.UNTIL_ANSWERED,
        code -> {
          if (code.isSuccess()) {
            driver.completeStep(effect.call());
          } else if (code == ReplyCode.CALL_IN_FLIGHT) {
            thread.schedule(REFUSAL_RETRY_DELAY, () -> reviewEffectAgain(effect));
          }
        });
  }

  /** The call may have arrived since the refusal, so the earlier answer is not reused. */
  private void reviewEffectAgain(UnresolvedEffect effect) {
    if (!tryReviewEffect(effect)) {
      thread.schedule(REFUSAL_RETRY_DELAY, () -> reviewEffectAgain(effect));
    }
  }

  private ProviderSettings getProvider(UnresolvedEffect effect) {
    return requireNonNull(providersByName.get(effect.provider()), effect.provider());
  }
}
