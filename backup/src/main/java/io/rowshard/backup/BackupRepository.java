package io.rowshard.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The backups at one location, in the format of {@code docs/internals/formats/backup.md}. Every
 * method blocks, so {@link LocationAccess} runs them. A missing or damaged file causes an {@link
 * RpcException} with {@link Code#CORRUPT} that names it.
 */
public final class BackupRepository implements AutoCloseable {
  /** A format version and a checksum end each file. */
  public static final int TRAILER_BYTES = 2 * Integer.BYTES;

  static final String MANIFEST_DIRECTORY = "snapshots";

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_MANIFEST_BYTES = 1 << 30;
  private static final String MANIFEST_SUFFIX = ".manifest";
  private static final int MAX_FILE_NAME_BYTES = 255;
  private static final PercentEscaper NAME_ESCAPER = new PercentEscaper("-_.", false);
  private static final Pattern ESCAPED_NAME = Pattern.compile("([-\\w.]|%[0-9A-F]{2})++");

  private final ObjectStore store;
  private final LocationCall call;

  BackupRepository(ObjectStore store, LocationCall call) {
    this.store = store;
    this.call = call;
  }

  /** Opens a repository whose calls have no timeout. */
  public static BackupRepository open(BackupLocation location) throws IOException {
    return open(location, new LocationCall(() -> {}));
  }

  static BackupRepository open(BackupLocation location, LocationCall call) throws IOException {
    call.recordProgress();
    try {
      return new BackupRepository(
          location.hasBucket()
              ? new S3Store(location.getBucket(), call)
              : new DirectoryStore(Path.of(location.getDirectory()), call),
          call);
    } catch (IllegalArgumentException e) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, "invalid backup location: " + e.getMessage(), e);
    }
  }

  /** Servers create no directory, so one that lacks the mount cannot fill its own disk instead. */
  void createDirectories(String clusterId) throws IOException {
    store.createDirectory(MANIFEST_DIRECTORY);
    store.createDirectory(RunParts.getDirectory(clusterId));
  }

  /** Returns false, without effect, if the name is taken. */
  boolean createManifest(String snapshotName, BackupManifest manifest) throws IOException {
    return createFile(resolveManifestName(snapshotName), addName(snapshotName, manifest));
  }

  void writeManifest(String snapshotName, BackupManifest manifest) throws IOException {
    String name = resolveManifestName(snapshotName);
    call.setContent(encodeFile(name, addName(snapshotName, manifest)));
    store.writeObject(name);
  }

  static BackupManifest addName(String snapshotName, BackupManifest manifest) {
    return manifest.toBuilder().setSnapshotName(snapshotName).build();
  }

  /** Returns false, without effect, if the name is taken. */
  boolean createFile(String name, Message message) throws IOException {
    call.setContent(encodeFile(name, message));
    return store.createObject(name);
  }

  private static byte[] encodeFile(String name, Message message) {
    byte[] file = Arrays.copyOf(message.toByteArray(), message.getSerializedSize() + TRAILER_BYTES);
    setTrailer(name, file);
    return file;
  }

  public BackupManifest readManifest(String snapshotName) throws IOException {
    BackupManifest manifest = findManifest(snapshotName);
    if (manifest == null) {
      throw new RpcException(
          Code.NOT_FOUND,
          "snapshot '%s' has no complete backup: %s is missing"
              .formatted(snapshotName, describeManifest(snapshotName)));
    }
    return manifest;
  }

  @Nullable BackupManifest findManifest(String snapshotName) throws IOException {
    BackupManifest manifest = findFile(resolveManifestName(snapshotName), BackupManifest.parser());
    if (manifest == null) {
      manifest = new RunClaims(this).findManifestCopy(snapshotName);
    }
    if (manifest != null) {
      RunParts.validateLayout(manifest.getClusterId(), manifest.getPartBytes());
    }
    return manifest;
  }

  <T extends Message> @Nullable T findFile(String name, Parser<T> parser) throws IOException {
    byte[] file = store.readObject(name, MAX_MANIFEST_BYTES);
    return file == null ? null : parser.parseFrom(verifyFile(name, file));
  }

  /** Returns a name for each manifest, which may be the result of {@link #shortenName}. */
  List<String> listSnapshotNames() throws IOException {
    List<String> snapshotNames = new ArrayList<>();
    for (String name : listManifestDirectory(MANIFEST_SUFFIX)) {
      String escapedName =
          name.substring(MANIFEST_DIRECTORY.length() + 1, name.length() - MANIFEST_SUFFIX.length());
      if (ESCAPED_NAME.matcher(escapedName).matches()) {
        snapshotNames.add(URLDecoder.decode(escapedName, UTF_8));
      }
    }
    return snapshotNames;
  }

  /** Returns the names of the files beside the manifests that end with {@code suffix}. */
  List<String> listManifestDirectory(String suffix) throws IOException {
    List<String> names = new ArrayList<>();
    store.listObjects(MANIFEST_DIRECTORY, (name, length) -> names.add(name));
    return names.stream().filter(name -> name.endsWith(suffix)).sorted().toList();
  }

  void deleteManifest(String snapshotName) throws IOException {
    deleteFiles(List.of(resolveManifestName(snapshotName)));
  }

  void deleteFiles(List<String> names) throws IOException {
    store.deleteObjects(names);
  }

  String describeManifest(String snapshotName) {
    return store.describeObject(getManifestName(shortenName(snapshotName)));
  }

  /**
   * Returns {@code snapshotName}, or its hash if it does not fit a file name. Both identify the
   * same backup.
   */
  static String shortenName(String snapshotName) {
    return NAME_ESCAPER.escape(snapshotName).length() + MANIFEST_SUFFIX.length()
            <= MAX_FILE_NAME_BYTES
        ? snapshotName
        : "sha256-" + Hashing.sha256().hashString(snapshotName, UTF_8);
  }

  static boolean isSameName(String first, String second) {
    return shortenName(first).equals(shortenName(second));
  }

  /** Releases before 0.4.0 did not shorten a name, which succeeded in some buckets. */
  private String resolveManifestName(String snapshotName) throws IOException {
    String shortName = shortenName(snapshotName);
    return getManifestName(
        shortName.equals(snapshotName) || listSnapshotNames().contains(snapshotName)
            ? snapshotName
            : shortName);
  }

  private static String getManifestName(String snapshotName) {
    return MANIFEST_DIRECTORY + "/" + NAME_ESCAPER.escape(snapshotName) + MANIFEST_SUFFIX;
  }

  /** Writes the call's content, which ends with {@link #TRAILER_BYTES} of space. */
  void writePart(RunParts run, int partIndex) throws IOException {
    setTrailer(run.getName(partIndex), call.getContent());
    store.writeObject(run.getName(partIndex));
  }

  /** Returns the verified content of a part. */
  ByteBuffer readPart(RunParts run, int partIndex) throws IOException {
    String name = run.getName(partIndex);
    int expectedBytes = run.getLength(partIndex) + TRAILER_BYTES;
    byte[] file = store.readObject(name, expectedBytes + 1);
    if (file == null) {
      throw createDamage(name, "is missing");
    } else if (file.length != expectedBytes) {
      throw createDamage(name, "does not have the expected length of " + expectedBytes + " bytes");
    }
    return verifyFile(name, file);
  }

  /** Passes the name and content length of each part from one cluster to {@code visitor}. */
  void listParts(String clusterId, ObjLongConsumer<String> visitor) throws IOException {
    store.listObjects(
        RunParts.getDirectory(clusterId),
        (name, length) -> visitor.accept(name, length - TRAILER_BYTES));
  }

  /** As {@link #listParts}, for all clusters. Files that others have put there are omitted. */
  void listAllParts(ObjLongConsumer<String> visitor) throws IOException {
    store.listObjects(
        RunParts.ROOT_DIRECTORY,
        (name, length) -> {
          if (RunParts.isPartName(name)) {
            visitor.accept(name, length - TRAILER_BYTES);
          }
        });
  }

  private static void setTrailer(String name, byte[] file) {
    ByteBuffer trailer = ByteBuffer.wrap(file, file.length - TRAILER_BYTES, TRAILER_BYTES);
    trailer.putInt(FORMAT_VERSION);
    trailer.putInt(computeChecksum(name, file));
  }

  private ByteBuffer verifyFile(String name, byte[] file) throws RpcException {
    ByteBuffer buffer = ByteBuffer.wrap(file);
    int contentBytes = file.length - TRAILER_BYTES;
    if (contentBytes < 0
        || buffer.getInt(file.length - Integer.BYTES) != computeChecksum(name, file)) {
      throw createDamage(name, "has a wrong checksum");
    }
    int version = buffer.getInt(contentBytes);
    if (version != FORMAT_VERSION) {
      throw new RpcException(
          Code.UNSUPPORTED,
          "backup file %s has format version %d, but this release reads version %d"
              .formatted(store.describeObject(name), version, FORMAT_VERSION));
    }
    return buffer.limit(contentBytes);
  }

  /** Covers the name, so that an intact file under another's name counts as damaged. */
  private static int computeChecksum(String name, byte[] file) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.getBytes(UTF_8));
    checksum.update(file, 0, file.length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  private RpcException createDamage(String name, String defect) {
    return new RpcException(
        Code.CORRUPT, "backup file " + store.describeObject(name) + " " + defect);
  }

  @Override
  public void close() {
    store.close();
  }
}
