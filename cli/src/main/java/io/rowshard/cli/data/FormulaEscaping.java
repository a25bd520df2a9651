package io.rowshard.cli.data;

import java.util.regex.Pattern;

/**
 * Keeps a spreadsheet from evaluating exported text, with a leading apostrophe that import removes.
 */
final class FormulaEscaping {
  /** Includes text that already starts with apostrophes, so that escaping is reversible. */
  private static final Pattern FORMULA_START = Pattern.compile("'*+(?:[\\t\\r\\n]| *+[=+\\-@])");

  private static final Pattern NEGATIVE_NUMBER = Pattern.compile("-\\d+(?:\\.\\d+)?");

  private FormulaEscaping() {}

  static String escape(String text) {
    return needsEscape(text) ? "'" + text : text;
  }

  static String unescape(String field) {
    return field.startsWith("'") && needsEscape(field.substring(1)) ? field.substring(1) : field;
  }

  private static boolean needsEscape(String text) {
    return FORMULA_START.matcher(text).lookingAt() && !NEGATIVE_NUMBER.matcher(text).matches();
  }
}
