package dev.baton.simulation.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A named edit of the source, so that variants need no switch in the code that ships.
 *
 * <p>In a patch file, {@code #} starts a patch, {@code @} names a class of {@code baton-raft}, or
 * another by its path below {@code dev/baton}, {@code -} gives text that occurs once in it,
 * whitespace aside, and {@code +} gives the replacement.
 */
record SourcePatch(String name, List<Edit> edits) {

  record Edit(String className, String oldText, String newText) {}

  static List<SourcePatch> readPatches(String fileName) throws IOException {
    var patches = new ArrayList<SourcePatch>();
    List<String> lines = Files.readAllLines(Path.of("src/test/patches", fileName));
    LongFunction<String> getValue = i -> lines.get((int) i).substring(1).strip();
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).startsWith("#")) {
        patches.add(new SourcePatch(getValue.apply(i), new ArrayList<>()));
      } else if (lines.get(i).startsWith("@")) {
        patches
            .getLast()
            .edits()
            .add(new Edit(getValue.apply(i), getValue.apply(i + 1L), getValue.apply(i + 2L)));
      }
    }
    return patches;
  }

  /** Returns the source of each edited class. */
  Map<String, String> applyEdits() throws IOException {
    var sourceByClass = new TreeMap<String, String>();
    for (Edit edit : edits) {
      String source = sourceByClass.get(edit.className());
      if (source == null) {
        source = Files.readString(findSourceFile(edit.className()));
      }
      Pattern pattern =
          Pattern.compile(
              edit.oldText()
                  .replace(" ", "")
                  .chars()
                  .mapToObj(character -> Pattern.quote(Character.toString(character)))
                  .collect(Collectors.joining("\\s*")));
      long matchCount = pattern.matcher(source).results().count();
      checkState(matchCount == 1, "%s of patch '%s' matches %s times", edit, name, matchCount);
      sourceByClass.put(
          edit.className(),
          pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(edit.newText())));
    }
    return sourceByClass;
  }

  /** Calls a static method of {@code type} on the patched core, and returns its result as text. */
  String runPatched(Class<?> type, String methodName, long... arguments) throws Exception {
    Path directory = Files.createTempDirectory("baton-raft-patch");
    try {
      String classPath = System.getProperty("java.class.path");
      compileClasses(directory, classPath);
      var urls = new ArrayList<>(List.of(directory.toUri().toURL()));
      for (String element : Splitter.on(File.pathSeparatorChar).split(classPath)) {
        urls.add(Path.of(element).toUri().toURL());
      }
      try (var loader =
          new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
        Method method =
            loader.loadClass(type.getName()).getDeclaredMethod(methodName, long[].class);
        method.setAccessible(true);
        return method.invoke(null, (Object) arguments).toString();
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static Path findSourceFile(String className) {
    Path path = Path.of(className.contains("/") ? className : "raft/" + className);
    return Path.of("../baton-" + path.getName(0), "src/main/java/dev/baton", path + ".java");
  }

  private void compileClasses(Path directory, String classPath) throws IOException {
    var arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
    for (Map.Entry<String, String> source : applyEdits().entrySet()) {
      arguments.add(
          Files.writeString(
                  directory.resolve(findSourceFile(source.getKey()).getFileName()),
                  source.getValue())
              .toString());
    }
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new));
    checkState(exitCode == 0, "Patch '%s' does not compile", name);
  }
}
