package dev.baton.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.baton.testsupport.Mutants;
import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class PathTemplateFuzzTest {
  @Provide
  Arbitrary<String> generateMutants() {
    return Mutants.mutateText(
        List.of("/holds/{id}?seat={seat}", "h1"),
        "{",
        "}",
        "{}",
        "/",
        "..",
        "%2e",
        "?",
        "#",
        "$1",
        "\\",
        "+",
        "\r\n",
        "🛫");
  }

  @Property(seed = "1", tries = 3000)
  void valueStaysOneSegment(@ForAll("generateMutants") String value) {
    Assume.that(!Set.of("", ".", "..").contains(value));

    URI uri = URI.create(PathTemplate.expandPath("/holds/{id}/seats", List.of(value))).normalize();

    assertThat(
            Splitter.on('/')
                .splitToStream(uri.getRawPath())
                .map(segment -> URLDecoder.decode(segment, UTF_8)))
        .containsExactly("", "holds", value, "seats");
  }

  @Property(seed = "1", tries = 3000)
  void refusesTemplateOrUsesEachValueInOrder(@ForAll("generateMutants") String template) {
    List<String> values = List.of("{FIRST}", "$2");
    List<String> placeholders =
        Pattern.compile("\\{[^{}]*}").matcher(template).results().map(MatchResult::group).toList();
    if (placeholders.size() == values.size()) {
      assertThat(PathTemplate.expandPath(template, values))
          .containsSubsequence("%7BFIRST%7D", "%242");
      return;
    }
    // A path is a payload, so the message quotes nothing of it but a placeholder.
    String expectedMessage =
        placeholders.size() < values.size()
            ? "The path has fewer than 2 placeholders"
            : "The path value for " + placeholders.get(2) + " is missing or null";
    assertThatThrownBy(() -> PathTemplate.expandPath(template, values))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage(expectedMessage);
  }
}
