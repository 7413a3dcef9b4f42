package dev.baton.replica.raft;

import java.lang.reflect.Method;
import org.apache.commons.lang3.ClassUtils;
import org.apache.commons.lang3.reflect.FieldUtils;

/** Reaches the private members of the Raft library, where it has no setting or extension point. */
final class LibraryInternals {
  private LibraryInternals() {}

  static Object readField(Object owner, String fieldName) {
    try {
      return FieldUtils.readField(owner, fieldName, /* forceAccess= */ true);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read field=" + fieldName + " of " + owner.getClass(), e);
    }
  }

  static void writeField(Object owner, String fieldName, Object value) {
    try {
      FieldUtils.writeField(owner, fieldName, value, /* forceAccess= */ true);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot write field=" + fieldName + " of " + owner.getClass(), e);
    }
  }

  static void invokeMethod(Object owner, String methodName, Object... arguments) {
    try {
      Method method = owner.getClass().getDeclaredMethod(methodName, ClassUtils.toClass(arguments));
      method.setAccessible(true);
      method.invoke(owner, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot invoke method=" + methodName + " of " + owner.getClass(), e);
    }
  }
}
