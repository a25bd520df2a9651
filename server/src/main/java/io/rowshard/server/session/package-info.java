/**
 * Each range's client sessions, which detect duplicates and retain the outcomes of increments and
 * appends.
 */
@NullMarked
package io.rowshard.server.session;

import org.jspecify.annotations.NullMarked;
