package dev.varve.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.varve.cli.directory.Ports;
import dev.varve.runtime.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback, with one bucket. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "claims";

  private static final Path PROGRAM =
      Path.of(System.getProperty("user.home"), ".varve/seaweedfs/bin/weed");
  private static final String KEY = "test-key";
  private static final String SECRET = "test-secret";

  /** What a command needs to use this server, and to look nowhere else. */
  final Map<String, String> variables;

  private final Process process;

  S3Server(Path folder) throws IOException, InterruptedException {
    assumeTrue(
        Files.exists(PROGRAM) || System.getenv("VARVE_TEST_ALL") != null,
        ".ci/run installs SeaweedFS");
    Files.createDirectories(folder);
    Ports ports = new Ports(0, List.of());
    Address address = ports.take();
    variables =
        Map.of(
            "AWS_ENDPOINT_URL",
            "http://" + address,
            "AWS_REGION",
            "us-east-1",
            "AWS_ACCESS_KEY_ID",
            KEY,
            "AWS_SECRET_ACCESS_KEY",
            SECRET,
            "AWS_EC2_METADATA_DISABLED",
            "true");
    List<String> line = new ArrayList<>(List.of(PROGRAM.toString(), "server", "-dir=.", "-s3"));
    line.addAll(List.of("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"));
    line.addAll(
        List.of("-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=0"));
    line.addAll(List.of("-s3.port=" + address.port(), "-s3.port.iceberg=0"));
    line.add("-s3.port.grpc=" + ports.take().port());
    for (String part : List.of("master", "volume", "filer")) {
      line.add("-" + part + ".port=" + ports.take().port());
      line.add("-" + part + ".port.grpc=" + ports.take().port());
    }
    ProcessBuilder builder = new ProcessBuilder(line).directory(folder.toFile());
    builder.environment().clear();
    builder.environment().putAll(variables);
    process =
        builder.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
    makeBucket(URI.create("http://" + address));
  }

  private void makeBucket(URI endpoint) throws InterruptedException {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build()) {
      for (int attempt = 0; ; attempt++) {
        try {
          if (client.listBuckets().buckets().isEmpty()) {
            client.createBucket(bucket -> bucket.bucket(BUCKET));
          }
          client.putObject(
              put -> put.bucket(BUCKET).key("other/file"),
              RequestBody.fromBytes(new byte[1 << 16]));
          return;
        } catch (SdkException starting) {
          if (attempt == 120 || !process.isAlive()) {
            close();
            throw starting;
          }
          Thread.sleep(500);
        }
      }
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
