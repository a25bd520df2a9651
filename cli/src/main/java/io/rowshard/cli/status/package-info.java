/** The cluster's status as JSON and as a web page. */
@NullMarked
package io.rowshard.cli.status;

import org.jspecify.annotations.NullMarked;
