package io.rowshard.hbase;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.condition.EnabledForJreRange;

/**
 * Skips a test of real connections on the JDKs that {@code hbase-shaded-client} 2.6.4-hadoop3 does
 * not run on. From JDK 18, it breaks every name lookup, because it lists an {@code
 * InetAddressResolverProvider} that it lacks. From JDK 23, its {@code Subject.getSubject} throws.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@EnabledForJreRange(maxVersion = 17, disabledReason = "hbase-shaded-client needs JDK 17")
@interface NeedsHBaseRuntime {}
