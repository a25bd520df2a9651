/**
 * The layout of replica files and replay pages, as described in docs/internals/formats/segment.md.
 */
@NullMarked
package io.rowshard.segment.format;

import org.jspecify.annotations.NullMarked;
