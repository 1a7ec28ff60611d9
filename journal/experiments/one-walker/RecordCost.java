import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.node.Embedded;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.function.Supplier;

/** Pulls a claim of 50 payments from an embedded database, as maps and as records. */
public class RecordCost {
  public enum Method { CHEQUE, WIRE }
  public record Party(String name) {}
  public record Payment(long id, BigDecimal amount, Instant issuedAt, Method method, String memo, Optional<String> cheque, Party payee) {}
  public record Claim(String number, List<Payment> payments) {}

  public static void main(String[] args) throws Exception {
    try (Connection varve = Embedded.open(Files.createTempDirectory(Path.of(args[0]), "records"))) {
      List<Object> schema = new ArrayList<>();
      for (String each : "party/name:string payment/amount:bigdec payment/issued-at:instant payment/method:keyword payment/memo:string payment/cheque:string payment/payee:ref".split(" ")) {
        schema.add(Map.of("db/ident", each.split(":")[0], "db/valueType", each.split(":")[1], "db/cardinality", "one"));
      }
      varve.transact(schema);
      varve.transact("""
          [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
           {:db/ident :claim/payments :db/valueType :ref :db/cardinality :many :db/isComponent true}]""");
      List<Object> payments = new ArrayList<>();
      for (int i = 0; i < 50; i++) {
        payments.add(Map.of("payment/amount", BigDecimal.valueOf(i, 2), "payment/issued-at", Instant.ofEpochSecond(i), "payment/method", "method/wire", "payment/memo", "memo " + i, "payment/payee", "p"));
      }
      varve.transact(List.of(Map.of("db/id", "p", "party/name", "Ann"), Map.of("claim/number", "C-1", "claim/payments", payments)));
      Database db = varve.db();
      String pattern = Records.pattern(Claim.class, db.schema());
      List<Object> claim = List.of("claim/number", "C-1");
      for (int round = 0; round < 6; round++) {
        System.out.println("maps " + time(() -> db.pull(pattern, claim)) + " | records " + time(() -> db.pull(Claim.class, claim)));
      }
    }
  }

  static String time(Supplier<Object> read) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long ns = threads.getCurrentThreadCpuTime(), bytes = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 5000; i++) Objects.requireNonNull(read.get());
    return (threads.getCurrentThreadCpuTime() - ns) / 5_000_000 + " us, " + (threads.getCurrentThreadAllocatedBytes() - bytes) / 5_000_000 + " KB";
  }
}
