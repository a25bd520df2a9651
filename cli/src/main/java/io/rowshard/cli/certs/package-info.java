/** Creates a certificate authority and the identities that it signs. */
@NullMarked
package io.rowshard.cli.certs;

import org.jspecify.annotations.NullMarked;
