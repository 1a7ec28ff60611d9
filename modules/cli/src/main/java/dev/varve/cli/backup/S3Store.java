package dev.varve.cli.backup;

import dev.varve.audit.store.ObjectStore;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** A backup's files under a prefix of a bucket. The SDK finds the keys, region and endpoint. */
final class S3Store implements ObjectStore, AutoCloseable {
  private static final int PRECONDITION_FAILED = 412;

  /** The socket's own timeout does not end a write that the server has stopped reading. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(2);

  private final String bucket;
  private final String prefix;
  private final S3Client client;

  /** Takes a prefix that is empty, or ends with a slash. */
  S3Store(String bucket, String prefix) {
    this.bucket = bucket;
    this.prefix = prefix;
    // Other servers seldom have a host name for each bucket, and some refuse the newer checksums.
    boolean ownServer =
        Stream.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3").anyMatch(System.getenv()::containsKey);
    this.client =
        call(() ->
            S3Client.builder()
                .forcePathStyle(ownServer)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(config -> config.apiCallAttemptTimeout(LONGEST_ATTEMPT))
                .build());
  }

  @Override
  public byte @Nullable [] get(String name) {
    try {
      return client
          .getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException e) {
      throw failure(e);
    }
  }

  @Override
  public void put(String name, byte[] content) {
    put(name, content, null);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) {
    return put(name, content, "*");
  }

  private boolean put(String name, byte[] content, @Nullable String ifNoneMatch) {
    try {
      client.putObject(
          put ->
              put.bucket(bucket)
                  .key(prefix + name)
                  .contentMD5(Md5Utils.md5AsBase64(content))
                  .ifNoneMatch(ifNoneMatch),
          RequestBody.fromBytes(content));
      return true;
    } catch (SdkException e) {
      if (ifNoneMatch != null
          && e instanceof S3Exception refusal
          && refusal.statusCode() == PRECONDITION_FAILED) {
        return false;
      }
      throw failure(e);
    }
  }

  @Override
  public List<String> list(String folder) {
    String start = folder.isEmpty() ? prefix : prefix + folder + "/";
    return call(() ->
        client
            .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start).delimiter("/"))
            .stream()
            .flatMap(page ->
                Stream.concat(
                    page.contents().stream().map(S3Object::key),
                    page.commonPrefixes().stream().map(CommonPrefix::prefix)))
            .map(key -> key.substring(start.length()).replace("/", ""))
            .filter(name -> !name.isEmpty())
            .toList());
  }

  @Override
  public void delete(String name) {
    call(() -> client.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
  }

  @Override
  public boolean isLocked() {
    return false;
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> T call(Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException e) {
      throw failure(e);
    }
  }

  private VarveException failure(SdkException e) {
    return new VarveException(
        ErrorCode.UNAVAILABLE, "s3://%s/%s: %s".formatted(bucket, prefix, e.getMessage()), e);
  }
}
