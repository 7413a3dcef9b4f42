package dev.baton.server.http;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Files;
import com.google.common.io.Resources;
import dev.baton.server.http.exchange.ApiResponse;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The web console and the OpenAPI document. No request's path ever reaches the class loader. */
final class StaticFiles {
  /** Forbids inline code, other origins, HTML parsing of strings, and framing. */
  static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private static final String CHART_LIBRARY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final List<String> CHART_FILES = List.of("uPlot.esm.js", "uPlot.min.css");
  private static final List<String> CONSOLE_FILES =
      List.of(
          "action-dialog.js",
          "api.js",
          "chart.js",
          "cluster-notices.js",
          "console.css",
          "dom.js",
          "effect-list.js",
          "effect.js",
          "icon.svg",
          "main.js",
          "overview.js",
          "page.js",
          "paged-table.js",
          "release.js",
          "resolution.js",
          "schedule-list.js",
          "session.js",
          "task-actions.js",
          "task-list.js",
          "task.js",
          "timeline.js",
          "update.js");

  private StaticFiles() {}

  /** Returns the reply for each URL path. */
  static Map<String, ApiResponse.Complete> loadFiles() {
    Map<String, ApiResponse.Complete> files = new LinkedHashMap<>();
    try {
      files.put("/", loadFile("console/index.html"));
      for (String name : CONSOLE_FILES) {
        files.put("/console/" + name, loadFile("console/" + name));
      }
      for (String name : CHART_FILES) {
        files.put("/console/" + name, loadFile(CHART_LIBRARY + name));
      }
      String openApi = new YAMLMapper().readTree(readResource("openapi.yaml")).toPrettyString();
      files.put(
          "/openapi.json",
          new ApiResponse.Complete(200, "application/json", Buffer.buffer(openApi)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files;
  }

  private static ApiResponse.Complete loadFile(String name) throws IOException {
    String contentType =
        switch (Files.getFileExtension(name)) {
          case "html" -> "text/html; charset=utf-8";
          case "css" -> "text/css; charset=utf-8";
          case "js" -> "text/javascript; charset=utf-8";
          case "svg" -> "image/svg+xml";
          default -> throw new IllegalStateException("No content type for name=" + name);
        };
    return new ApiResponse.Complete(200, contentType, Buffer.buffer(readResource(name)));
  }

  private static byte[] readResource(String name) throws IOException {
    return Resources.toByteArray(Resources.getResource(StaticFiles.class, name));
  }
}
