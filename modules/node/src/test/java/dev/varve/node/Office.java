package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Connection;
import dev.varve.api.Query;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * The claims and the policy of docs/operating/rights.md. In its transactions, {@code $name} is the
 * entity that an earlier one made under that tempid.
 */
final class Office implements AutoCloseable {
  static final String RULES =
      """
      {:group "adjusters" :write ["claim/*" "note/*"] :except ["claim/medical-notes"] :whereGroup ["claim/region"]}
      {:group "nurses" :read ["claim/number"] :write ["claim/medical-notes" "note/*"] :except ["claim/notes"]}
      {:group "auditors" :read ["*"]}
      {:group "privacy" :read ["*"] :withheld true}
      """;
  static final Viewer ANN = Viewer.of("ann", "adjusters", "north");
  static final Viewer SAM = Viewer.of("sam", "adjusters", "south");
  static final Viewer NIA = Viewer.of("nia", "nurses");
  static final Viewer ABE = Viewer.of("abe", "auditors");
  static final Viewer ADMIN = new Viewer("root", List.of(), true);
  static final Query NOTES = Query.of("[:find [?text ...] :where [_ :note/body ?text]]");

  private static final Pattern NAME = Pattern.compile("\\$(\\w+)");

  final Connection varve;
  private final Map<String, Long> ids = new HashMap<>();

  Office(Connection varve) {
    this.varve = varve;
    varve.transact(
        """
        [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
         {:db/ident :claim/region :db/valueType :string :db/cardinality :one :db/index true}
         {:db/ident :claim/notes :db/valueType :ref :db/cardinality :many :db/isComponent true}
         {:db/ident :claim/medical-notes :db/valueType :ref :db/cardinality :many :db/isComponent true}
         {:db/ident :claim/reserve :db/valueType :long :db/cardinality :one}
         {:db/ident :claim/tags :db/valueType :string :db/cardinality :many}
         {:db/ident :claim/related :db/valueType :ref :db/cardinality :one}
         {:db/ident :claim/role :db/valueType :tuple :db/tupleTypes [:long :ref] :db/cardinality :one}
         {:db/ident :note/body :db/valueType :string :db/cardinality :one}
         {:db/ident :note/author :db/valueType :string :db/cardinality :one}
         {:db/ident :note/replies :db/valueType :ref :db/cardinality :many :db/isComponent true}
         {:db/ident :payment/claim :db/valueType :ref :db/cardinality :one}
         {:db/ident :payment/amount :db/valueType :long :db/cardinality :one}
         {:db/ident :status/open}]
        """);
    write(
        ADMIN,
        """
        {:db/id "north" :claim/number "C-1" :claim/region "north"
         :claim/notes [{:db/id "hail" :note/body "Hail"}]
         :claim/medical-notes [{:db/id "whiplash" :note/body "Whiplash"}]}
        {:db/id "south" :claim/number "C-2" :claim/region "south"
         :claim/notes [{:db/id "flood" :note/body "Flood"}]}
        """);
  }

  /** Enables rights, and sets the manual's policy. */
  Office guarded() {
    varve.transact("[[:db/enableRights]]");
    setPolicy(RULES);
    return this;
  }

  void setPolicy(String rules) {
    write(ADMIN, "[:db/setPolicy [" + rules + "]]");
  }

  long id(String name) {
    return ids.get(name);
  }

  long write(Viewer sender, String operations) {
    String resolved = NAME.matcher(operations).replaceAll(name -> "" + id(name.group(1)));
    TxResult saved = varve.as(sender).transact("[" + resolved + "]");
    ids.putAll(saved.tempids());
    return saved.t();
  }

  /** Requires a transaction to be forbidden, and returns the message. */
  String forbids(Viewer sender, String operations) {
    return refusal(ErrorCode.FORBIDDEN, () -> write(sender, operations));
  }

  static String refusal(ErrorCode code, ThrowingCallable call) {
    VarveException refusal = catchThrowableOfType(VarveException.class, call);
    assertThat(refusal).as("a refusal as %s", code).isNotNull();
    assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(code);
    return refusal.getMessage();
  }

  List<Object> notes(Viewer reader) {
    return List.copyOf((List<?>) varve.as(reader).db().query(NOTES).value());
  }

  @Override
  public void close() {
    varve.close();
  }
}
