# A client that fits any application

## Problem

The client was 27 jars of 18.6 MB. It failed with linkage errors beside Spring Boot 3.5, Spark 3.5, Netty 4.1, Guava 27 and every older protobuf,
and beside an unshaded HBase client it had to come first on the class path. The other modules use its internals, with Netty and protobuf types in their signatures.

## Options

| Option | Result |
|---|---|
| Relocate in `client` itself | After `package`, the other modules would see relocated signatures. Not built. |
| A relocated jar with a classifier | It shares the POM, so applications still inherit every dependency. Not built. |
| A module without sources that relocates `client` | `minimizeJar` starts from a module's own classes, and there would be no source or Javadoc jar. Not built. |
| A module that compiles `client`'s sources again (chosen) | One jar of 10.9 MB with 4,884 of 8,740 classes. Builds of other modules, except `hbase`, never run it. |

Netty and protobuf stay whole, because they load classes from JNI and by reflection. The adapter has its own relocated Guava (1.7 MB):
the client's copy has only the classes that the client uses.

## Traps

- Netty derives its native libraries' names from its package prefix, and falls back silently if they are missing. A test loads both from the jar.
- The shade plugin's POM keeps the parent, and with it the parent's dependencies, so it is flattened.
- The adapter's tests need `cli`, so the archive that contains the adapter needs a module of its own.

## Sockets

- Trying each DNS record in turn is not enough: the request timeout ends a connection to a silent record first, and the retry would start there
  again. So the record that failed last goes last. The failure reported is the first record's, because a refusal counts as evidence of a crash.
- TCP keep-alive was on, with the kernel's default of two hours. An idle timeout in the server would also have closed live clients' connections.
