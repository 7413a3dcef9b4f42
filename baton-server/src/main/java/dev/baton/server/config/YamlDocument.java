package dev.baton.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A YAML file as a tree, with environment variables substituted and the line of each key. Scalars
 * stay text until they are bound, so that the region {@code no} does not become a boolean.
 */
final class YamlDocument {
  private static final Pattern VARIABLE = Pattern.compile("\\$(\\$?)\\{([^}]*)}");

  private final Path file;
  private final Map<String, String> environment;
  private final Map<List<String>, Integer> lineNumbers = new HashMap<>();
  private final Set<String> skippedKeys;
  private final JsonNode root;

  /** Leaves out the top-level keys in {@code skippedKeys}. */
  YamlDocument(Path file, Map<String, String> environment, Set<String> skippedKeys) {
    this.skippedKeys = skippedKeys;
    this.file = file;
    this.environment = environment;
    this.root = convertNode(parseFile(file), List.of());
  }

  static List<String> appendKey(List<String> keyPath, String key) {
    return ImmutableList.<String>builder().addAll(keyPath).add(key).build();
  }

  JsonNode getRoot() {
    return root;
  }

  boolean containsKey(List<String> keyPath) {
    return lineNumbers.containsKey(keyPath);
  }

  ConfigException createError(List<String> keyPath, String problem) {
    return createError(keyPath, keyPath, problem);
  }

  /** Returns an error that names {@code keyPath} and has the line of {@code locationPath}. */
  ConfigException createError(List<String> keyPath, List<String> locationPath, String problem) {
    String prefix = keyPath.isEmpty() ? "" : String.join(".", keyPath) + ": ";
    return new ConfigException(file, lineNumbers.getOrDefault(locationPath, 1), prefix + problem);
  }

  private static Node parseFile(Path file) {
    var options = new LoaderOptions();
    options.setMergeOnCompose(true);
    try {
      Node node = new Yaml(options).compose(new StringReader(Files.readString(file)));
      if (!(node instanceof MappingNode)) {
        throw new ConfigException(file, 1, "expected keys such as cluster_name and nodes");
      }
      return node;
    } catch (MarkedYAMLException e) {
      throw new ConfigException(
          file, e.getProblemMark().getLine() + 1, "invalid YAML: " + e.getProblem());
    } catch (YAMLException | NumberFormatException e) {
      throw new ConfigException(file, "invalid YAML: " + e.getMessage());
    } catch (NoSuchFileException e) {
      throw new ConfigException(file, "no such file");
    } catch (CharacterCodingException e) {
      throw new ConfigException(file, "the file is not encoded in UTF-8");
    } catch (IOException e) {
      throw new ConfigException(file, "cannot read the file: " + e);
    }
  }

  private JsonNode convertNode(Node node, List<String> keyPath) {
    if (node.isTwoStepsConstruction()) {
      throw createError(keyPath, "the value contains an alias of itself");
    }
    return switch (node) {
      case MappingNode mapping -> convertMapping(mapping, keyPath);
      case SequenceNode sequence -> convertSequence(sequence, keyPath);
      case ScalarNode scalar when !scalar.getTag().equals(Tag.NULL) ->
          TextNode.valueOf(
              VARIABLE
                  .matcher(scalar.getValue())
                  .replaceAll(match -> Matcher.quoteReplacement(expandVariable(match, keyPath))));
      default -> NullNode.getInstance();
    };
  }

  private ObjectNode convertMapping(MappingNode mapping, List<String> keyPath) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw createError(keyPath, "a key must be text; put quotes around values with braces");
      }
      if (keyPath.isEmpty() && skippedKeys.contains(key.getValue())) {
        continue;
      }
      List<String> entryPath = recordLine(keyPath, key.getValue(), key);
      if (object.replace(key.getValue(), convertNode(entry.getValueNode(), entryPath)) != null) {
        throw createError(entryPath, "duplicate key");
      }
    }
    return object;
  }

  private ArrayNode convertSequence(SequenceNode sequence, List<String> keyPath) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    for (Node element : sequence.getValue()) {
      array.add(convertNode(element, recordLine(keyPath, String.valueOf(array.size()), element)));
    }
    return array;
  }

  private List<String> recordLine(List<String> parentPath, String key, Node node) {
    List<String> keyPath = appendKey(parentPath, key);
    lineNumbers.put(keyPath, node.getStartMark().getLine() + 1);
    return keyPath;
  }

  private String expandVariable(MatchResult match, List<String> keyPath) {
    boolean isEscaped = !match.group(1).isEmpty();
    String value = isEscaped ? match.group().substring(1) : environment.get(match.group(2));
    if (value == null) {
      throw createError(keyPath, "environment variable " + match.group(2) + " is not set");
    }
    return value;
  }
}
