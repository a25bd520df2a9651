package io.rowshard.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import io.rowshard.protocol.config.ValueType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;

/** Overrides the numeric and boolean components of nested configuration records by path. */
final class Tuning {
  private Tuning() {}

  /** Applies assignments such as {@code segment.lateLogNanos=50ms}. */
  static <R extends Record> R applyAssignments(Class<R> type, R config, List<String> assignments) {
    R result = config;
    for (String assignment : assignments) {
      try {
        int separator = assignment.indexOf('=');
        checkArgument(separator > 0, "must be PATH=VALUE");
        result =
            type.cast(
                replaceComponent(
                    result,
                    assignment.substring(0, separator),
                    assignment.substring(separator + 1)));
      } catch (IllegalArgumentException | ArithmeticException | InvocationTargetException e) {
        throw new ConfigException(
            "tuning " + assignment + ": " + Throwables.getRootCause(e).getMessage());
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("a configuration record is not public", e);
      }
    }
    return result;
  }

  private static Object replaceComponent(Object config, String path, String text)
      throws ReflectiveOperationException {
    RecordComponent[] components = config.getClass().getRecordComponents();
    List<String> names = Arrays.stream(components).map(RecordComponent::getName).toList();
    int dot = path.indexOf('.');
    String name = dot < 0 ? path : path.substring(0, dot);
    int index = names.indexOf(name);
    checkArgument(index >= 0, "'%s' is not one of %s", name, names);

    Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = components[i].getAccessor().invoke(config);
    }
    Class<?> type = components[index].getType();
    checkArgument(dot < 0 || type.isRecord(), "'%s' has no components", name);
    values[index] =
        dot < 0
            ? parseValue(type, name, text)
            : replaceComponent(values[index], path.substring(dot + 1), text);
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    return config.getClass().getConstructor(types).newInstance(values);
  }

  private static Object parseValue(Class<?> type, String name, String text) {
    if (type == boolean.class) {
      return ValueType.BOOLEAN.parser().apply(text);
    } else if (type == double.class) {
      return Double.parseDouble(text);
    } else if (type.isEnum()) {
      return Arrays.stream(type.getEnumConstants())
          .filter(constant -> constant.toString().equalsIgnoreCase(text))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "must be one of " + Arrays.toString(type.getEnumConstants())));
    }
    checkArgument(type == long.class || type == int.class, "'%s' cannot be tuned", name);
    long value;
    if (name.endsWith("Nanos")) {
      value = ValueType.parseQuantity(text, ValueType.TIME_UNITS);
    } else if (name.contains("Bytes")) {
      value = ValueType.parseQuantity(text, ValueType.SIZE_UNITS);
    } else {
      value = Long.parseUnsignedLong(text);
    }
    return type == int.class ? (Object) Math.toIntExact(value) : (Object) value;
  }
}
