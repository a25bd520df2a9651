package io.rowshard.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.protocol.proto.BackupLocation;
import java.net.URI;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Completes a backup location. Secrets come only from the environment, so that no process list
 * shows them.
 */
final class LocationOptions {
  private static final Pattern S3_URL = Pattern.compile("s3://([^/]+)/*(.*?)/*");

  static final String LOCATION_DESCRIPTION =
      "A directory that this machine and all servers share, or s3://BUCKET/PREFIX, which needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.";

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      defaultValue = "${env:AWS_ENDPOINT_URL}",
      description = "Such as https://s3.eu-west-1.amazonaws.com. Default: AWS_ENDPOINT_URL.")
  private @Nullable URI endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      defaultValue = "${env:AWS_REGION:-us-east-1}",
      description = "Default: AWS_REGION, or us-east-1.")
  private String region = "";

  BackupLocation parseLocation(String location) {
    Matcher url = S3_URL.matcher(location);
    if (!url.matches()) {
      checkArgument(
          !location.isEmpty() && !location.contains("://"),
          "LOCATION '%s' must be a directory or s3://BUCKET/PREFIX",
          location);
      return BackupLocation.newBuilder()
          .setDirectory(Path.of(location).toAbsolutePath().toString())
          .build();
    }
    checkArgument(
        endpoint != null
            && endpoint.getHost() != null
            && endpoint.getUserInfo() == null
            && endpoint.toString().matches("https?://.*"),
        "an s3:// location needs --s3-endpoint or AWS_ENDPOINT_URL, as http[s]://HOST[:PORT]");
    return BackupLocation.newBuilder()
        .setBucket(
            BackupLocation.Bucket.newBuilder()
                .setEndpoint(String.valueOf(endpoint))
                .setRegion(region)
                .setName(url.group(1))
                .setPrefix(url.group(2).isEmpty() ? "" : url.group(2) + "/")
                .setAccessKeyId(getRequiredVariable("AWS_ACCESS_KEY_ID"))
                .setSecretAccessKey(getRequiredVariable("AWS_SECRET_ACCESS_KEY"))
                .setSessionToken(getVariable("AWS_SESSION_TOKEN")))
        .build();
  }

  private static String getRequiredVariable(String name) {
    String value = getVariable(name);
    checkArgument(!value.isEmpty(), "an s3:// location needs the environment variable %s", name);
    return value;
  }

  /** The HTTP client's error for a line break in a header would quote the value. */
  private static String getVariable(String name) {
    String value = System.getenv().getOrDefault(name, "");
    checkArgument(
        value.matches("\\p{Print}*"), "%s must have only printable ASCII characters", name);
    return value;
  }
}
