package io.verdict.cli;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Keeps objects in an S3 bucket, under names that start with {@code prefix}. The store must support
 * conditional writes.
 */
record S3Store(S3Client client, String bucket, String prefix) implements ObjectStore {
  private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;

  /**
   * It must cover the transfer of a socket's full buffer, which shows no progress. The SDK makes up
   * to three attempts of a request.
   */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /** Ends a transfer that is too slow to be useful, but never stalls. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration PROFILE_RELOAD_INTERVAL = Duration.ofSeconds(5);

  /** Takes the credentials, and any null argument, from the AWS SDK's usual sources. */
  static S3Store openStore(URI url, @Nullable URI endpoint, @Nullable String region)
      throws IOException {
    String path = CharMatcher.is('/').trimFrom(url.getPath());
    return new S3Store(
        callStore(createBuilder(endpoint, region)::build),
        url.getAuthority(),
        path.isEmpty() ? "" : path + "/");
  }

  static S3ClientBuilder createBuilder(@Nullable URI endpoint, @Nullable String region) {
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(unused -> new StallTimeoutClient(STALL_TIMEOUT))
            .overrideConfiguration(
                configuration ->
                    configuration
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .addExecutionInterceptor(new ListingBuffer()))
            // The SDK's own reloading misses a new file whose modification time is in the past.
            .credentialsProvider(
                DefaultCredentialsProvider.builder()
                    .profileFile(
                        Suppliers.memoizeWithExpiration(
                            ProfileFile::defaultProfileFile, PROFILE_RELOAD_INTERVAL))
                    .build())
            // Content-MD5 is the only checksum that every store accepts. Some require it in a
            // deletion, and a bucket with Object Lock requires it in an upload.
            .addPlugin(LegacyMd5Plugin.create())
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    if (endpoint != null) {
      builder.endpointOverride(endpoint).forcePathStyle(true);
    }
    if (region != null) {
      builder.region(Region.of(region));
    }
    return builder;
  }

  @Override
  public String getUrl() {
    return CharMatcher.is('/').trimTrailingFrom("s3://" + bucket + "/" + prefix);
  }

  @Override
  public void putIfAbsent(String name, byte[] contents) throws IOException {
    callStore(
        () -> {
          try {
            client.putObject(
                request ->
                    request
                        .bucket(bucket)
                        .key(prefix + name)
                        .ifNoneMatch("*")
                        .contentMD5(Md5Utils.md5AsBase64(contents)),
                RequestBody.fromBytes(contents));
          } catch (S3Exception failure) {
            if (failure.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
              throw failure;
            }
          }
          return name;
        });
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    return readBytes(name, /* range= */ null);
  }

  @Override
  public byte @Nullable [] getRange(String name, int offset, int length) throws IOException {
    return readBytes(name, "bytes=" + offset + "-" + (offset + length - 1));
  }

  private byte @Nullable [] readBytes(String name, @Nullable String range) throws IOException {
    return callStore(
            () -> {
              try {
                return Optional.of(
                    client
                        .getObjectAsBytes(
                            request -> request.bucket(bucket).key(prefix + name).range(range))
                        .asByteArrayUnsafe());
              } catch (NoSuchKeyException absent) {
                return Optional.<byte[]>empty();
              } catch (S3Exception failure) {
                if (failure.statusCode() != HTTP_RANGE_NOT_SATISFIABLE) {
                  throw failure;
                }
                return Optional.of(new byte[0]);
              }
            })
        .orElse(null);
  }

  @Override
  public List<String> listDirectory(String directory) throws IOException {
    String start = prefix + directory + "/";
    return callStore(
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(start).delimiter("/"))
                .stream()
                .map(S3Store::checkPage)
                .flatMap(
                    page ->
                        Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> CharMatcher.is('/').trimTrailingFrom(key.substring(start.length())))
                .sorted()
                .toList());
  }

  /** The SDK parses an empty body as a listing without objects. Every real page has this field. */
  private static ListObjectsV2Response checkPage(ListObjectsV2Response page) {
    if (page.isTruncated() == null) {
      throw SdkClientException.create("The response to a listing is incomplete");
    }
    return page;
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    List<S3Error> errors =
        callStore(
            () ->
                client
                    .listObjectsV2Paginator(
                        request -> request.bucket(bucket).prefix(prefix + directory + "/"))
                    .stream()
                    .filter(page -> !page.contents().isEmpty())
                    .map(
                        page ->
                            page.contents().stream()
                                .map(object -> ObjectIdentifier.builder().key(object.key()).build())
                                .toList())
                    .flatMap(
                        objects ->
                            client
                                .deleteObjects(
                                    request ->
                                        request
                                            .bucket(bucket)
                                            .delete(deletion -> deletion.objects(objects)))
                                .errors()
                                .stream())
                    .limit(1)
                    .toList());
    if (!errors.isEmpty()) {
      throw new IOException(
          "Cannot delete %s: %s".formatted(errors.get(0).key(), errors.get(0).message()));
    }
  }

  private static <T> T callStore(Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (RuntimeException failure) {
      // Credential providers throw other exceptions than SdkException if a refresh fails.
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
