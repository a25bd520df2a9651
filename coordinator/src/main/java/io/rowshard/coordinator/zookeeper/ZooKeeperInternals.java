package io.rowshard.coordinator.zookeeper;

import java.lang.reflect.Field;
import java.lang.reflect.Method;

/** Reaches the members of ZooKeeper's classes for which it has no public alternative. */
final class ZooKeeperInternals {
  private ZooKeeperInternals() {}

  static Field findField(String className, String fieldName) {
    try {
      Field field = Class.forName(className).getDeclaredField(fieldName);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "this version of ZooKeeper has no field %s.%s".formatted(className, fieldName), e);
    }
  }

  static Method findMethod(Class<?> owner, String methodName, Class<?>... parameterTypes) {
    try {
      Method method = owner.getDeclaredMethod(methodName, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "this version of ZooKeeper has no method %s.%s".formatted(owner.getName(), methodName),
          e);
    }
  }

  static Object readField(Field field, Object instance) {
    try {
      return field.get(instance);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
