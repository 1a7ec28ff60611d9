package dev.varve.cli.data;

import dev.varve.cli.data.Transact.Item;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.VarveException;
import dev.varve.peer.imports.PlaceKeys;
import dev.varve.tx.Limits;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.TxProtocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives keys to those transactions of one {@code varve transact} that have none, and checks the
 * input against what earlier runs saved under its name. It asks the writer by inquiries, which
 * never commit, since a policy may hide keys from a query.
 */
final class RunKeys {
  /** Starts the names that the command draws. */
  static final String DRAWN = "varve-run-";

  /**
   * What the writer knows of a key.
   *
   * @param t the transaction that has it, or 0
   * @param isSame whether that is the request with which it was asked about
   * @param refused the highest attempt that was refused, unless it is saved
   */
  private record Standing(long t, boolean isSame, long refused) {}

  private final PlaceKeys keys;
  private final List<Item> items;
  private final List<Item> keyless;
  private final List<Item> keyed;
  private final ToLongFunction<Map<String, @Nullable Object>> transact;
  private final boolean onlyAsks;

  /** When this run had shut out each key that it did. */
  private final Map<String, Long> shutNs = new HashMap<>();

  /** Takes the call that sends a request and returns its t. A dry run only asks. */
  RunKeys(
      String name,
      List<Item> items,
      boolean onlyAsks,
      ToLongFunction<Map<String, @Nullable Object>> transact) {
    this.onlyAsks = onlyAsks;
    this.keys = new PlaceKeys(name);
    this.items = items;
    this.keyless = items.stream().filter(Item::isKeyless).toList();
    this.keyed = items.stream().filter(item -> !item.isKeyless()).toList();
    this.transact = transact;
  }

  /** Gives the keys of a name that no run has had. */
  void give() {
    for (int i = 0; i < keyless.size(); i++) {
      keyless.get(i).fields().put("key", keys.keyOf(i + 1));
    }
  }

  /** Gives the keys, and throws a conflict if the input might save a transaction a second time. */
  void giveAgain() {
    give();
    String first = firstKey();
    if (!keyless.isEmpty()) {
      keyless.getFirst().fields().put("key", first);
      if (items.size() > 1 && first.equals(keys.name())) {
        requireOneFirst();
      }
    }
    // Without keys of their own, the first that differs is refused before any new one is sent.
    if (keyed.isEmpty()) {
      return;
    }
    checkPlaces(first);
    if (isFirstAfterLone()) {
      // A run that is held up gives this one the next free key, and may have saved it meanwhile.
      long next = 2;
      while (!shutOutIfFree(keys.keyOf(next))) {
        next++;
      }
      checkPlaces(first);
    }
  }

  private boolean shutOutIfFree(String key) {
    Standing standing = ask(key);
    return standing.t() == 0 && shutOut(key, standing.refused());
  }

  private void checkPlaces(String first) {
    boolean hasNew = false;
    for (Item item : items) {
      hasNew |= !isSavedInItsPlace(item);
    }
    if (hasNew) {
      requireNoneLeftOut(first);
    }
  }

  /** Tells whether this run is to save the first numbered key, though the bare name is saved. */
  private boolean isFirstAfterLone() {
    return items.stream().anyMatch(item -> item.key().equals(keys.keyOf(1)))
        && ask(keys.name()).t() > 0
        && ask(keys.keyOf(1)).t() == 0;
  }

  /** What an earlier run saved under a key that this one lacks may be here under another. */
  private void requireNoneLeftOut(String first) {
    Set<String> used = items.stream().map(Item::key).collect(Collectors.toSet());
    if (first.equals(keys.name()) && !used.contains(first)) {
      requireFree(first);
    }
    for (long number = 1; ; number++) {
      if (!used.contains(keys.keyOf(number))) {
        requireFree(keys.keyOf(number));
        if (PlaceKeys.endsWhereFree(number)) {
          return;
        }
      }
    }
  }

  private void requireFree(String key) {
    long t = ask(key).t();
    if (t > 0) {
      Item moved =
          keyed.stream().filter(item -> !isPlace(item.key())).findFirst().orElse(keyed.getFirst());
      throw PlaceKeys.displaced(moved.place(), key, t);
    }
  }

  private boolean isPlace(String key) {
    return key.equals(keys.name()) || key.startsWith(keys.name() + "/");
  }

  /**
   * Returns the attempt at which to send a refused transaction anew. Throws a conflict if another
   * run has shut out the key that it was given here.
   */
  long attemptAfter(Item item, long refused) {
    // Whoever saves under the first key shuts out a later one, since this run may skip the first.
    boolean isSecond = item.key().equals(keys.keyOf(2));
    boolean isLater = item.isKeyless() && !item.key().equals(keyless.getFirst().key());
    if (item.isKeyless() && PlaceKeys.isShutOut(refused) && !(isLater && hasSavedFirst())) {
      throw new ConflictException(
          "an import or another run with this --key may be saving this under another key. %s the key %s"
              .formatted(
                  isSecond ? "To save it only once, give it" : "If it is not, give it",
                  Coercion.describe(isSecond ? keys.keyOf(1) : item.key())),
          new ConflictException.Detail(
              ConflictException.Reason.REFUSED_BEFORE, List.of("attempt"), 0L, refused));
    }
    if (isLater && keyless.getFirst().key().equals(keys.name())) {
      // A later refusal may have replaced the mark of a run that has saved the first key since.
      requireOneFirst();
    }
    return refused + 1;
  }

  /** Tells whether the first numbered key holds a transaction of this input. */
  private boolean hasSavedFirst() {
    return items.stream()
        .anyMatch(item -> item.key().equals(keys.keyOf(1)) && holds(item.key(), item.fields()));
  }

  /** Tells whether this very request is saved under a key. */
  boolean holds(String key, Map<String, @Nullable Object> request) {
    return ask(key, request).isSame();
  }

  boolean isFree(String key) {
    return ask(key).t() == 0;
  }

  /** An import numbers from 1 even if the bare name is saved, and a run would skip that key. */
  private void requireOneFirst() {
    String key = keys.keyOf(1);
    long t = keyed.stream().anyMatch(item -> item.key().equals(key)) ? 0 : ask(key).t();
    if (t > 0) {
      throw PlaceKeys.conflict(
          "the key %s was saved at t = %s, as well as %s itself. If that transaction is in this input, give it that key. Otherwise send what is new with another --key"
              .formatted(Coercion.describe(key), t, Coercion.describe(keys.name())),
          key,
          t);
    }
  }

  /** Throws if its place holds another. Of a key that is no place, it does not ask. */
  private boolean isSavedInItsPlace(Item item) {
    if (!isPlace(item.key())) {
      return false;
    }
    if (item.isKeyless() && keyed.stream().anyMatch(other -> other.key().equals(item.key()))) {
      throw VarveException.invalid(
          "%s: this would get the key %s, which another transaction here has. Give it a key of its own"
              .formatted(item.place(), Coercion.describe(item.key())));
    }
    boolean isSaved = isSaved(item);
    // Release 0.5.0 counted the transactions with keys too.
    String former = keys.keyOf(item.number());
    long t = isSaved || !item.isKeyless() || former.equals(item.key()) ? 0 : ask(former).t();
    if (t > 0) {
      throw PlaceKeys.conflict(
          "%s: an earlier release saved a transaction from this place, at t = %s. If it is this one, give it the key %s"
              .formatted(item.place(), t, Coercion.describe(former)),
          former,
          t);
    }
    return isSaved;
  }

  /** Throws if its key holds another. */
  boolean isSaved(Item item) {
    Standing own = ask(item.key(), item.fields());
    if (own.t() > 0 && !own.isSame()) {
      throw PlaceKeys.changed(item.place(), item.key(), own.t());
    }
    return own.t() > 0;
  }

  /**
   * A lone transaction has the caller's name as it is, and the first of several has a number too.
   * An earlier run may have had more or fewer, so the form that it saved comes first.
   */
  private String firstKey() {
    String numbered = keys.keyOf(1);
    if (keys.name().startsWith(DRAWN)) {
      return numbered;
    }
    String name = keys.name();
    if (keyed.stream().anyMatch(item -> item.key().equals(name))) {
      return numbered;
    }
    Standing bare = ask(name);
    if (bare.t() > 0 || PlaceKeys.isShutOut(bare.refused())) {
      return bare.t() > 0 ? name : numbered;
    }
    if (items.size() > 1 || keyless.isEmpty()) {
      return keyless.isEmpty() || shutOut(name, bare.refused()) ? numbered : name;
    }
    long t = numbered.length() > Limits.NAME_LENGTH ? 0 : ask(numbered).t();
    if (t > 0) {
      throw PlaceKeys.conflict(
          "%s: the key %s was saved at t = %s, perhaps by an earlier run of this. In place of --key, give the transaction that key if so, and otherwise its own"
              .formatted(items.getFirst().place(), Coercion.describe(numbered), t),
          numbered,
          t);
    }
    return name;
  }

  /**
   * Has a key refused, since an earlier run's request may still be held up with it. Returns false
   * if that has been saved instead.
   */
  private boolean shutOut(String key, long refused) {
    Map<String, @Nullable Object> invalid = request(PlaceKeys.NO_OPERATION);
    invalid.put("key", key);
    invalid.put("attempt", PlaceKeys.shuttingAttempt(refused));
    try {
      var _ = onlyAsks ? 0 : transact.applyAsLong(invalid);
    } catch (VarveException e) {
      if (!Verdicts.isVerdict(e)) {
        throw e;
      }
    }
    boolean isFree = ask(key).t() == 0;
    shutNs.put(key, System.nanoTime());
    return isFree;
  }

  /** Takes when the run began, and returns the time before which refusals do not stop an item. */
  long beganNs(Item item, long runNs) {
    return shutNs.getOrDefault(item.key(), runNs);
  }

  private Standing ask(String key) {
    return ask(key, request(List.of()));
  }

  private Standing ask(String key, Map<String, @Nullable Object> request) {
    Map<String, @Nullable Object> inquiry = new HashMap<>(request);
    inquiry.put("key", key);
    inquiry.put("attempt", TxProtocol.Relayed.INQUIRY);
    try {
      return new Standing(transact.applyAsLong(inquiry), true, 0);
    } catch (ConflictException e) {
      String actual = String.valueOf(e.detail().actual());
      return switch (e.detail().reason()) {
        case KEY_REUSED -> new Standing(Long.parseLong(actual), false, 0);
        case REFUSED_BEFORE -> new Standing(0, false, Long.parseLong(actual));
        default -> throw e;
      };
    }
  }

  private Map<String, @Nullable Object> request(List<?> data) {
    Map<String, @Nullable Object> fields = new HashMap<>();
    fields.put("data", data);
    fields.put("db", items.getFirst().fields().get("db"));
    return fields;
  }
}
