package io.rowshard.backup;

import com.google.common.collect.Lists;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkServiceClientConfiguration;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix in an S3-compatible bucket. The endpoint, region, credentials and defaults mode are
 * explicit, so the SDK consults neither a profile nor an instance metadata service.
 */
final class S3Store implements ObjectStore {
  /** The limit of S3's {@code DeleteObjects}. */
  private static final int MAX_DELETES_PER_REQUEST = 1000;

  private final BackupLocation.Bucket bucket;
  private final LocationCall call;
  private final SdkHttpClient httpClient;
  private final S3Client client;

  S3Store(BackupLocation.Bucket bucket, LocationCall call) {
    this.bucket = bucket;
    this.call = call;
    httpClient = new AbortableHttpClient();
    client =
        S3Client.builder()
            .endpointOverride(URI.create(bucket.getEndpoint()))
            .region(Region.of(bucket.getRegion()))
            .credentialsProvider(StaticCredentialsProvider.create(createCredentials(bucket)))
            .defaultsMode(DefaultsMode.STANDARD)
            .overrideConfiguration(
                config -> config.defaultProfileFile(ProfileFile.aggregator().build()))
            .httpClient(httpClient)
            // Many compatible stores lack host names for buckets, and trailing checksums.
            .serviceConfiguration(
                config -> config.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .addPlugin(LegacyMd5Plugin.create())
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
  public void writeObject(String name) throws IOException {
    try {
      putObject(PutObjectRequest.builder(), name);
    } catch (SdkException | UncheckedIOException e) {
      throw convertFailure(name, e);
    }
  }

  @Override
  public boolean createObject(String name) throws IOException {
    try {
      putObject(PutObjectRequest.builder().ifNoneMatch("*"), name);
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

  private void putObject(PutObjectRequest.Builder request, String name) throws IOException {
    client.putObject(
        request.bucket(bucket.getName()).key(bucket.getPrefix() + name).build(),
        RequestBody.fromContentProvider(
            call::openContent, call.getContent().length, "application/octet-stream"));
  }

  @Override
  public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
    try {
      return client.getObject(
          request -> request.bucket(bucket.getName()).key(bucket.getPrefix() + name),
          (response, body) ->
              call.readContent(body, (int) Math.min(response.contentLength(), maxBytes)));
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
      for (ListObjectsV2Response page :
          client.listObjectsV2Paginator(
              request -> request.bucket(bucket.getName()).prefix(prefix + directory + "/"))) {
        // The SDK takes an empty body for an empty listing, which would hide claims from a
        // deletion.
        if (page.isTruncated() == null
            || (page.isTruncated() && page.nextContinuationToken() == null)) {
          throw new RpcException(
              Code.UNAVAILABLE, "the listing of " + describeObject(directory) + " is incomplete");
        }
        page.contents()
            .forEach(
                object -> visitor.accept(object.key().substring(prefix.length()), object.size()));
      }
    } catch (SdkException | UncheckedIOException e) {
      throw convertFailure(directory, e);
    }
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    for (List<String> batch : Lists.partition(names, MAX_DELETES_PER_REQUEST)) {
      List<ObjectIdentifier> objects =
          Lists.transform(
              batch, name -> ObjectIdentifier.builder().key(bucket.getPrefix() + name).build());
      List<S3Error> errors;
      try {
        errors =
            client
                .deleteObjects(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .delete(delete -> delete.objects(objects).quiet(true))
                            .overrideConfiguration(
                                config -> config.addPlugin(S3Store::disableRetries)))
                .errors();
      } catch (SdkException | UncheckedIOException e) {
        throw convertFailure(batch.get(0), e);
      }
      if (!errors.isEmpty()) {
        throw new RpcException(
            Code.IO_ERROR,
            "%s refused to delete %s (%s)"
                .formatted(bucket.getEndpoint(), errors.get(0).key(), errors.get(0).code()));
      }
    }
  }

  /** An unanswered attempt could otherwise take effect after its retry, and after a new upload. */
  private static void disableRetries(SdkServiceClientConfiguration.Builder config) {
    config.overrideConfiguration(override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()));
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
    httpClient.close();
  }

  /**
   * Lets the call abort each request. A socket has no timeout for writes, and the JDK's own client
   * cannot close a TLS connection while a write blocks.
   */
  private final class AbortableHttpClient implements SdkHttpClient {
    private final SdkHttpClient delegate = Apache5HttpClient.create();

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      ExecutableHttpRequest prepared = delegate.prepareRequest(request);
      try {
        call.setAbortAction(prepared::abort);
      } catch (IOException e) {
        throw AbortedException.create(e.getMessage(), e);
      }
      return prepared;
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
