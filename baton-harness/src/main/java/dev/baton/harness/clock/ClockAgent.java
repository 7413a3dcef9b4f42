package dev.baton.harness.clock;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that redirects the wall clock reads of all classes outside the JDK to {@link
 * ShiftedClock}. Linux time namespaces cannot do this: they shift only the monotonic clocks.
 */
public final class ClockAgent implements ClassFileTransformer {
  private static final ClassDesc REPLACEMENT = ClassDesc.of(ShiftedClock.class.getName());
  private static final Set<String> CLOCK_METHODS =
      Set.of(
          "java/lang/System.currentTimeMillis()J",
          "java/time/Instant.now()Ljava/time/Instant;",
          "java/time/InstantSource.system()Ljava/time/InstantSource;",
          "java/time/Clock.systemUTC()Ljava/time/Clock;");

  private ClockAgent() {}

  /** Returns the JVM option that installs the agent in a JVM with this one's class path. */
  public static String createJavaOption(Path offsetFile) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", ClockAgent.class.getName());
    Path jarFile = offsetFile.resolveSibling("clock-agent.jar");
    new JarOutputStream(Files.newOutputStream(jarFile), manifest).close();
    return "-javaagent:%s=%s".formatted(jarFile, offsetFile);
  }

  public static void premain(String offsetFile, Instrumentation instrumentation)
      throws IOException {
    // This also loads ShiftedClock before the transformer could redirect its own reads.
    ShiftedClock.setOffsetSource(new ClockOffsetFile(Path.of(offsetFile))::readOffsetMillis);
    instrumentation.addTransformer(new ClockAgent());
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      String className,
      Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] classBytes) {
    if (!ClassLoader.getSystemClassLoader().equals(loader)) {
      return null;
    }
    ClassModel model = ClassFile.of().parse(classBytes);
    if (StreamSupport.stream(model.constantPool().spliterator(), false)
        .noneMatch(entry -> entry instanceof MemberRefEntry method && isClockMethod(method))) {
      return null;
    }
    return ClassFile.of()
        .transformClass(
            model, ClassTransform.transformingMethodBodies(ClockAgent::redirectElement));
  }

  private static void redirectElement(CodeBuilder code, CodeElement element) {
    switch (element) {
      case InvokeInstruction call when isClockMethod(call.method()) ->
          code.invokestatic(REPLACEMENT, call.name().stringValue(), call.typeSymbol());
      case InvokeDynamicInstruction call ->
          code.invokedynamic(
              DynamicCallSiteDesc.of(
                  call.bootstrapMethod(),
                  call.name().stringValue(),
                  call.typeSymbol(),
                  call.invokedynamic().bootstrap().arguments().stream()
                      .map(ClockAgent::redirectMethodReference)
                      .toArray(ConstantDesc[]::new)));
      default -> code.with(element);
    }
  }

  private static ConstantDesc redirectMethodReference(LoadableConstantEntry constant) {
    if (constant instanceof MethodHandleEntry handle && isClockMethod(handle.reference())) {
      return MethodHandleDesc.of(
          DirectMethodHandleDesc.Kind.STATIC,
          REPLACEMENT,
          handle.reference().name().stringValue(),
          handle.reference().type().stringValue());
    }
    return constant.constantValue();
  }

  private static boolean isClockMethod(MemberRefEntry method) {
    return CLOCK_METHODS.contains(
        method.owner().asInternalName()
            + "."
            + method.name().stringValue()
            + method.type().stringValue());
  }
}
