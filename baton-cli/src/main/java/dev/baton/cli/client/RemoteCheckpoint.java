package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.baton.replica.backup.BackupService;
import dev.baton.sdk.BatonException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A checkpoint of one shard on one server, which is renewed until it is closed. */
final class RemoteCheckpoint implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = BackupService.IDLE_TIMEOUT.dividedBy(4);
  private static final Duration MAX_READ_DELAY = Duration.ofMinutes(10);

  private final ApiClient client;
  private final String nodeName;
  private final int shard;
  private final ApiPath path;
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private volatile List<JsonNode> files = List.of();

  RemoteCheckpoint(ApiClient client, String nodeName, int shard, String checkpointId) {
    this.client = client;
    this.nodeName = nodeName;
    this.shard = shard;
    path =
        ApiPath.of(
            "/v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}",
            nodeName,
            Integer.toString(shard),
            checkpointId);
  }

  String getNodeName() {
    return nodeName;
  }

  int getShard() {
    return shard;
  }

  List<JsonNode> listFiles() {
    return files;
  }

  void openCheckpoint() throws InterruptedException {
    files =
        client.sendJson("PUT", path, ApiClient.createObject()).path("files").valueStream().toList();
    Thread.startVirtualThread(this::renewUntilClosed);
  }

  /** A server under pressure refuses reads but no renewal. Another source would be copied whole. */
  byte[] readFrame(String fileId, long offset) throws InterruptedException {
    ApiPath filePath = new ApiPath(path.encoded() + "/files/" + fileId).withQuery("offset", offset);
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return client.getBytes(filePath);
      } catch (BatonException e) {
        if (!e.getCode().equals(BatonException.UNAVAILABLE)
            || stopwatch.elapsed().compareTo(MAX_READ_DELAY) > 0) {
          throw e;
        }
        sendAction("renew");
      }
    }
  }

  @Override
  public void close() {
    if (!files.isEmpty() && closeSignal.getCount() > 0) {
      closeSignal.countDown();
      trySendAction("close");
    }
  }

  private void renewUntilClosed() {
    try {
      while (!closeSignal.await(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        trySendAction("renew");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendAction(String action) throws InterruptedException {
    client.sendJson("POST", new ApiPath(path.encoded() + "/" + action), ApiClient.createObject());
  }

  private void trySendAction(String action) {
    try {
      sendAction(action);
    } catch (BatonException _) {
      // The server closes the checkpoint after its idle timeout, which a later read reports.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
