package io.rowshard.kafka;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.kafka.Template.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Maps a record to a mutation. A replayed record yields the same mutation. */
final class RecordMapper {
  private enum Operation {
    PUT,
    DELETE,
    INCREMENT,
    APPEND
  }

  private static final String EXPECTED_OPERATIONS = "expected put, delete, increment or append";
  private static final String NEEDS_EXACTLY_ONCE =
      "an increment or append needs " + SinkConfig.EXACTLY_ONCE + "=true";

  private final Map<String, ?> properties;
  private final Template table;
  private final Template operation;
  private final @Nullable Operation constantOperation;
  private final Template rowKey;
  private final Map<String, Template> columns = new LinkedHashMap<>();
  private final Template wholeValue;
  private final List<String> deletedColumns;
  private final @Nullable Template timestamp;
  private final String tombstones;
  private final boolean isExactlyOnce;
  private final Template idempotencyKey;
  private final Template eventTime;

  /** Throws a {@link ConfigException} that names an invalid setting. */
  RecordMapper(SinkConfig config) {
    properties = config.originals();
    wholeValue = new Template(SinkConfig.COLUMNS, "${value}", Notation.CELL, properties);
    table = parseTemplate(config, SinkConfig.TABLE);
    operation = parseTemplate(config, SinkConfig.OPERATION);
    constantOperation = findOperation(operation.getText());
    rowKey = parseTemplate(config, SinkConfig.ROW_KEY);
    deletedColumns = config.getList(SinkConfig.DELETE_COLUMNS);
    timestamp =
        config.getString(SinkConfig.TIMESTAMP).isEmpty()
            ? null
            : parseTemplate(config, SinkConfig.TIMESTAMP);
    tombstones = config.getString(SinkConfig.TOMBSTONES);
    isExactlyOnce = config.getBoolean(SinkConfig.EXACTLY_ONCE);
    idempotencyKey = parseTemplate(config, SinkConfig.IDEMPOTENCY_KEY);
    eventTime = parseTemplate(config, SinkConfig.EVENT_TIME);
    config.getList(SinkConfig.COLUMNS).forEach(this::parseColumn);
    if (deletedColumns.contains("")) {
      throw new ConfigException(SinkConfig.DELETE_COLUMNS, deletedColumns, "a name is empty");
    }
    checkOperation();
    checkIdempotency();
  }

  Template getTable() {
    return table;
  }

  /**
   * Returns the mutation of {@code record}, or null for an ignored tombstone.
   *
   * @throws DataException if the record is malformed
   */
  @Nullable Mutation mapRecord(SinkRecord record) {
    MalformedValue.checkAbsent(record.key());
    MalformedValue.checkAbsent(record.value());
    Operation type = getOperation(record);
    if (type == null) {
      return null;
    }
    String tableName = Notation.KEY.toText(table.getValue(record));
    byte[] key = getKey(rowKey, record);
    Mutation mutation =
        switch (type) {
          case PUT -> createPut(record, new Put(tableName, key));
          case DELETE -> {
            Delete delete = new Delete(tableName, key);
            deletedColumns.forEach(delete::add);
            yield delete;
          }
          case INCREMENT -> {
            Increment increment = new Increment(tableName, key);
            forEachCell(
                record,
                type,
                (name, value) ->
                    increment.add(
                        Notation.CELL.toBytes(name), Values.toLong(value, "the delta of " + name)));
            yield increment;
          }
          case APPEND -> {
            Append append = new Append(tableName, key);
            forEachCell(
                record,
                type,
                (name, value) ->
                    append.add(Notation.CELL.toBytes(name), Notation.CELL.toBytes(value)));
            yield append;
          }
        };
    if (type != Operation.DELETE && mutation.getColumnCount() == 0) {
      throw new DataException("the record has no value for any of " + SinkConfig.COLUMNS);
    }
    if (!isExactlyOnce && isReadModifyWrite(type)) {
      throw new DataException(NEEDS_EXACTLY_ONCE);
    }
    return isExactlyOnce ? addIdempotencyKey(record, mutation) : mutation;
  }

  private @Nullable Operation getOperation(SinkRecord record) {
    if (record.value() == null && constantOperation != Operation.DELETE) {
      return switch (tombstones) {
        case "delete" -> Operation.DELETE;
        case "ignore" -> null;
        default ->
            throw new DataException(
                "the record's value is null; set "
                    + SinkConfig.TOMBSTONES
                    + " to delete or ignore");
      };
    }
    if (constantOperation != null) {
      return constantOperation;
    }
    Object name = operation.getValue(record);
    Operation type = findOperation(Notation.CELL.toText(name));
    if (type == null) {
      throw new DataException(operation + " is " + Values.quote(name) + "; " + EXPECTED_OPERATIONS);
    }
    return type;
  }

  private Put createPut(SinkRecord record, Put put) {
    forEachCell(
        record,
        Operation.PUT,
        (name, value) -> put.add(Notation.CELL.toBytes(name), Notation.CELL.toBytes(value)));
    return timestamp == null ? put : put.timestamp(timestamp.getEpochMillis(record));
  }

  /** A put omits a listed column without a value. Otherwise a misspelled field would bill zero. */
  private void forEachCell(SinkRecord record, Operation type, BiConsumer<String, Object> action) {
    BiConsumer<String, @Nullable Object> nullSkippingAction =
        (name, value) -> {
          if (value != null) {
            action.accept(name, value);
          }
        };
    if (!columns.isEmpty()) {
      columns.forEach(
          (name, template) ->
              nullSkippingAction.accept(
                  name,
                  type == Operation.PUT ? template.findValue(record) : template.getValue(record)));
    } else if (Values.hasFields(record.value())) {
      Notation.CELL.getFields(wholeValue.getValue(record)).forEach(nullSkippingAction);
    } else {
      throw new DataException(
          "the record's value is a %s without fields; check value.converter, or set %s=COLUMN=${value}"
              .formatted(record.value().getClass().getSimpleName(), SinkConfig.COLUMNS));
    }
  }

  private Mutation addIdempotencyKey(SinkRecord record, Mutation mutation) {
    byte[] key = getKey(idempotencyKey, record);
    long eventTimeMillis = eventTime.getEpochMillis(record);
    if (eventTimeMillis < 0) {
      throw new DataException(eventTime + " is " + eventTimeMillis + ", which is negative");
    }
    if (mutation instanceof Increment increment) {
      return increment.idempotencyKey(key, eventTimeMillis);
    }
    if (mutation instanceof Append append) {
      return append.idempotencyKey(key, eventTimeMillis);
    }
    return new RowMutations(mutation.getTable(), mutation.getRowKey())
        .add(mutation)
        .idempotencyKey(key, eventTimeMillis);
  }

  private static byte[] getKey(Template template, SinkRecord record) {
    byte[] key = Notation.KEY.toBytes(template.getValue(record));
    if (key.length == 0) {
      throw new DataException(template + " is empty");
    }
    return key;
  }

  private void parseColumn(String entry) {
    int separatorIndex = entry.indexOf('=');
    String name = (separatorIndex < 0 ? entry : entry.substring(0, separatorIndex)).strip();
    if (name.isEmpty() || name.contains("${")) {
      throw new ConfigException(SinkConfig.COLUMNS, entry, "expected FIELD or COLUMN=TEMPLATE");
    }
    String text =
        separatorIndex < 0 ? "${value." + name + "}" : entry.substring(separatorIndex + 1).strip();
    if (columns.put(name, new Template(SinkConfig.COLUMNS, text, Notation.CELL, properties))
        != null) {
      throw new ConfigException(SinkConfig.COLUMNS, entry, "the column is listed twice");
    }
  }

  private void checkOperation() {
    checkSetting(
        constantOperation != null || !operation.isConstant(), operation, EXPECTED_OPERATIONS);
    checkSetting(
        isExactlyOnce || !isReadModifyWrite(constantOperation), operation, NEEDS_EXACTLY_ONCE);
    if (constantOperation == Operation.INCREMENT) {
      for (Template delta : columns.values()) {
        checkSetting(
            !delta.isConstant() || Values.findLong(delta.getText()) != null,
            delta,
            "a constant delta must be a 64-bit integer");
      }
    }
    if (timestamp != null) {
      checkSetting(!timestamp.isConstant(), timestamp, "expected a placeholder");
      checkSetting(
          constantOperation == null || constantOperation == Operation.PUT,
          timestamp,
          "only a put has a timestamp; the time of an idempotency key is " + SinkConfig.EVENT_TIME);
    }
  }

  private void checkIdempotency() {
    checkSetting(
        isExactlyOnce || idempotencyKey.getText().equals(SinkConfig.DEFAULT_IDEMPOTENCY_KEY),
        idempotencyKey,
        "it has no effect with " + SinkConfig.EXACTLY_ONCE + "=false");
    checkSetting(!eventTime.isConstant(), eventTime, "expected a placeholder");
    if (idempotencyKey.usesSource(Source.POSITION)) {
      return;
    }
    checkSetting(
        idempotencyKey.usesSource(Source.CONTENT),
        idempotencyKey,
        "it does not identify an event; use ${position} or an ID such as ${value.id}");
    List<Template> templates = new ArrayList<>(columns.values());
    templates.addAll(List.of(eventTime, idempotencyKey, table, rowKey));
    if (timestamp != null) {
      templates.add(timestamp);
    }
    for (Template template : templates) {
      checkSetting(
          !template.usesSource(Source.TIMESTAMP) && !template.usesSource(Source.POSITION),
          template,
          "with "
              + idempotencyKey
              + ", it must come from the record's key, value or headers, because a producer's resend has a new timestamp and position");
    }
  }

  private static void checkSetting(boolean isValid, Template template, String reason) {
    if (!isValid) {
      throw new ConfigException(template.getSetting(), template.getText(), reason);
    }
  }

  private static boolean isReadModifyWrite(@Nullable Operation type) {
    return type == Operation.INCREMENT || type == Operation.APPEND;
  }

  private static @Nullable Operation findOperation(String name) {
    return Enums.getIfPresent(Operation.class, Ascii.toUpperCase(name)).orNull();
  }

  private Template parseTemplate(SinkConfig config, String setting) {
    return new Template(setting, config.getString(setting), Notation.KEY, properties);
  }
}
