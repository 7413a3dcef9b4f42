package dev.baton.testsupport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;

/** Generates inputs for parsers by applying a few random edits to valid ones. */
public final class Mutants {
  private static final int MAX_EDIT_COUNT = 3;
  private static final int MAX_RANGE_LENGTH = 40;
  private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|[\\w.]+");

  private Mutants() {}

  /**
   * Returns mutants of {@code validInputs}.
   *
   * @param tokens fragments of the input's syntax, which edits insert and substitute for words
   */
  public static Arbitrary<byte[]> mutateBytes(List<byte[]> validInputs, String... tokens) {
    // ISO 8859-1 maps bytes to characters one to one.
    List<String> inputs = validInputs.stream().map(input -> new String(input, ISO_8859_1)).toList();
    List<String> fragments =
        Stream.concat(
                Stream.of("\0\0\0\0", "\377\377\377\377", "\177\377\377\377"),
                Stream.of(tokens).map(token -> new String(token.getBytes(UTF_8), ISO_8859_1)))
            .toList();
    return Arbitraries.randomValue(
        random -> {
          var mutant = new StringBuilder(pickElement(inputs, random));
          for (int count = 1 + random.nextInt(MAX_EDIT_COUNT);
              count > 0 && !mutant.isEmpty();
              count--) {
            applyEdit(mutant, pickElement(fragments, random), random);
          }
          return mutant.toString().getBytes(ISO_8859_1);
        });
  }

  /** As {@link #mutateBytes}, for the UTF-8 of {@code validInputs}. */
  public static Arbitrary<byte[]> mutateUtf8(List<String> validInputs, String... tokens) {
    return mutateBytes(validInputs.stream().map(input -> input.getBytes(UTF_8)).toList(), tokens);
  }

  /** As {@link #mutateUtf8}, for a parser of strings. */
  public static Arbitrary<String> mutateText(List<String> validInputs, String... tokens) {
    return mutateUtf8(validInputs, tokens).map(mutant -> new String(mutant, UTF_8));
  }

  private static void applyEdit(StringBuilder input, String fragment, Random random) {
    int start = random.nextInt(input.length());
    int end = Math.min(input.length(), start + 1 + random.nextInt(MAX_RANGE_LENGTH));
    switch (random.nextInt(10)) {
      case 0 -> input.setCharAt(start, (char) random.nextInt(1 << Byte.SIZE));
      case 1 ->
          input.setCharAt(start, (char) (input.charAt(start) ^ (1 << random.nextInt(Byte.SIZE))));
      case 2 -> input.delete(start, end);
      case 3 -> input.insert(random.nextInt(input.length() + 1), input.substring(start, end));
      case 4 -> input.insert(random.nextInt(input.length() + 1), fragment);
      case 5 -> input.setLength(start);
      // This edit most often keeps the syntax valid, and so reaches the checks behind it.
      default -> {
        List<MatchResult> words = WORD.matcher(input).results().toList();
        if (!words.isEmpty()) {
          MatchResult word = pickElement(words, random);
          input.replace(
              word.start(),
              word.end(),
              random.nextInt(4) == 0 ? pickElement(words, random).group() : fragment);
        }
      }
    }
  }

  private static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
