package io.rowshard.cli.data;

import java.util.Map;

/**
 * A row as text, independent of the file format.
 *
 * @param fields the key and the cells by name, without the metadata field
 */
record FileRecord(Map<String, String> fields, RecordMetadata metadata) {}
