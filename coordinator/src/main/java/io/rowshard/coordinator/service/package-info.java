/** The calls that the active coordinator serves. */
@NullMarked
package io.rowshard.coordinator.service;

import org.jspecify.annotations.NullMarked;
