package io.rowshard.cli.data;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/** Reversible ways to keep a spreadsheet from evaluating text, by inserting apostrophes. */
enum FormulaEscaping {
  NONE,

  /** Escapes the start of a field. It is the default of a file with the metadata column. */
  START,

  /**
   * Also escapes after each separator and line break inside a field, where a spreadsheet that
   * expects another delimiter starts a cell. Import must not assume this, because ordinary text
   * such as {@code f(x,'-')} would lose an apostrophe.
   */
  ALL;

  private static final String SEPARATORS = ",;|\t\r\n";
  private static final CharMatcher SEPARATOR = CharMatcher.anyOf(SEPARATORS).precomputed();

  // The patterns also match text that already has apostrophes, so that escaping is reversible.
  private static final String FORMULA = "['\" ]*+[=+\\-@]";
  private static final Pattern FORMULA_START = Pattern.compile("'*+(?:[\\t\\r\\n]| *+[=+\\-@])");
  private static final Pattern INNER_FORMULA = Pattern.compile("[" + SEPARATORS + "]" + FORMULA);
  private static final Pattern ESCAPE_POSITION = compileAtFormulas("");
  private static final Pattern ESCAPE = compileAtFormulas("'");
  private static final Pattern NEGATIVE_NUMBER = Pattern.compile("-\\d+(?:\\.\\d+)?");

  /**
   * Releases before 0.4.0 escaped some of these, so {@link #unescape} uses the narrower pattern.
   */
  private static final Pattern NEGATIVE_FLOAT =
      Pattern.compile("-(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?");

  /** Escapes a field. A negative number stays a number. */
  String escape(String text) {
    return text.startsWith("-") && NEGATIVE_FLOAT.matcher(text).matches()
        ? text
        : escapeFirstField(text);
  }

  /** Escapes the field that starts a line, where even a negative number can start a formula. */
  String escapeFirstField(String text) {
    return switch (this) {
      case NONE -> text;
      case START -> startsWithFormula(text) ? "'" + text : text;
      case ALL -> ESCAPE_POSITION.matcher(text).replaceAll("'");
    };
  }

  String unescape(String field) {
    return switch (this) {
      case NONE -> field;
      case START ->
          field.startsWith("'") && startsWithFormula(field.substring(1))
              ? field.substring(1)
              : field;
      case ALL -> ESCAPE.matcher(field).replaceAll("");
    };
  }

  /**
   * Returns whether a formula follows a separator in {@code text}. The file's own {@code delimiter}
   * does not count, because a spreadsheet that splits at it also recognizes the field's quotes.
   */
  static boolean hasInnerFormula(String text, char delimiter) {
    return SEPARATOR.matchesAnyOf(text)
        && INNER_FORMULA
            .matcher(text)
            .results()
            .anyMatch(match -> text.charAt(match.start()) != delimiter);
  }

  /** Returns whether {@link #START} and {@link #ALL} escape {@code text} differently. */
  static boolean isEscapedDifferently(String text) {
    return !START.escape(text).equals(ALL.escape(text));
  }

  /** Returns whether {@link #START} may not protect a line that starts with {@code text}. */
  static boolean isUnsafeAsFirstField(String text) {
    return !startsWithLetterOrDigit(text)
        && !START.escapeFirstField(text).equals(ALL.escapeFirstField(text));
  }

  /** Spares most fields the cost of a regular expression. */
  private static boolean startsWithLetterOrDigit(String text) {
    return !text.isEmpty() && Character.isLetterOrDigit(text.charAt(0));
  }

  private static boolean isNegativeNumber(String text) {
    return text.startsWith("-") && NEGATIVE_NUMBER.matcher(text).matches();
  }

  private static boolean startsWithFormula(String text) {
    return !startsWithLetterOrDigit(text)
        && FORMULA_START.matcher(text).lookingAt()
        && !isNegativeNumber(text);
  }

  /** Returns a pattern for {@code prefix} wherever it starts a cell and a formula follows it. */
  private static Pattern compileAtFormulas(String prefix) {
    return Pattern.compile(
        "(?<![^%s])%s(?=%s)|^%s(?='*+[\\t\\r\\n])".formatted(SEPARATORS, prefix, FORMULA, prefix));
  }
}
