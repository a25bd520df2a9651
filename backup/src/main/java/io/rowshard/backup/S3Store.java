package io.rowshard.backup;

import com.google.common.io.ByteStreams;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix in an S3-compatible bucket. The endpoint, region, credentials and defaults mode are
 * explicit, so the SDK consults neither a profile nor an instance metadata service.
 */
final class S3Store implements ObjectStore {
  private final BackupLocation.Bucket bucket;
  private final S3Client client;

  S3Store(BackupLocation.Bucket bucket) {
    this.bucket = bucket;
    client =
        S3Client.builder()
            .endpointOverride(URI.create(bucket.getEndpoint()))
            .region(Region.of(bucket.getRegion()))
            .credentialsProvider(StaticCredentialsProvider.create(createCredentials(bucket)))
            .defaultsMode(DefaultsMode.STANDARD)
            .overrideConfiguration(
                config -> config.defaultProfileFile(ProfileFile.aggregator().build()))
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            // Many compatible stores lack host names for buckets, and trailing checksums.
            .serviceConfiguration(
                config -> config.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .build();
  }

  private static AwsCredentials createCredentials(BackupLocation.Bucket bucket) {
    return bucket.getSessionToken().isEmpty()
        ? AwsBasicCredentials.create(bucket.getAccessKeyId(), bucket.getSecretAccessKey())
        : AwsSessionCredentials.create(
            bucket.getAccessKeyId(), bucket.getSecretAccessKey(), bucket.getSessionToken());
  }

  @Override
  public void createDirectory(String directory) {}

  @Override
  public void writeObject(String name, byte[] content) throws IOException {
    try {
      putObject(PutObjectRequest.builder(), name, content);
    } catch (SdkException | UncheckedIOException e) {
      throw convertFailure(name, e);
    }
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    try {
      putObject(PutObjectRequest.builder().ifNoneMatch("*"), name, content);
      return true;
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal
          && (refusal.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED
              || refusal.statusCode() == HttpURLConnection.HTTP_CONFLICT)) {
        return false;
      }
      throw convertFailure(name, e);
    }
  }

  private void putObject(PutObjectRequest.Builder request, String name, byte[] content) {
    client.putObject(
        request.bucket(bucket.getName()).key(bucket.getPrefix() + name).build(),
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(content), content.length, "application/octet-stream"));
  }

  @Override
  public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
    try {
      return client.getObject(
          request -> request.bucket(bucket.getName()).key(bucket.getPrefix() + name),
          (response, body) -> {
            byte[] content = new byte[(int) Math.min(response.contentLength(), maxBytes)];
            ByteStreams.readFully(body, content);
            return content;
          });
    } catch (NoSuchKeyException e) {
      return null;
    } catch (SdkException | UncheckedIOException e) {
      throw convertFailure(name, e);
    }
  }

  @Override
  public void listObjects(String directory, ObjLongConsumer<String> visitor) throws IOException {
    String prefix = bucket.getPrefix();
    try {
      client
          .listObjectsV2Paginator(
              request -> request.bucket(bucket.getName()).prefix(prefix + directory + "/"))
          .contents()
          .forEach(
              object -> visitor.accept(object.key().substring(prefix.length()), object.size()));
    } catch (SdkException | UncheckedIOException e) {
      throw convertFailure(directory, e);
    }
  }

  private RpcException convertFailure(String name, RuntimeException failure) {
    if (failure instanceof S3Exception refusal) {
      boolean isTransient =
          refusal.isThrottlingException()
              || refusal.statusCode() >= HttpStatusCode.INTERNAL_SERVER_ERROR
              || "RequestTimeout".equals(refusal.awsErrorDetails().errorCode());
      // The store's own message may quote the access key or the session token.
      return new RpcException(
          isTransient ? Code.UNAVAILABLE : Code.INVALID_ARGUMENT,
          "%s: %s answered with HTTP status %d (%s)"
              .formatted(
                  describeObject(name),
                  bucket.getEndpoint(),
                  refusal.statusCode(),
                  refusal.awsErrorDetails().errorCode()));
    }
    return new RpcException(
        Code.UNAVAILABLE,
        "%s at %s: %s".formatted(describeObject(name), bucket.getEndpoint(), failure.getMessage()));
  }

  @Override
  public String describeObject(String name) {
    return "s3://" + bucket.getName() + "/" + bucket.getPrefix() + name;
  }

  @Override
  public void close() {
    client.close();
  }
}
