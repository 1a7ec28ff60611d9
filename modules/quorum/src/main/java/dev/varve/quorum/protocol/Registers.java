package dev.varve.quorum.protocol;

import dev.varve.storage.RefReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The acceptor's half of CASPaxos, for each ref. It does no I/O. */
public final class Registers {
  /** Orders attempts to change a ref. The nonce makes each unique. */
  public record Ballot(long round, long nonce) {
    public static final Ballot NONE = new Ballot(0, 0);

    public boolean isAfter(Ballot other) {
      return round != other.round ? round > other.round : nonce > other.nonce;
    }

    public Ballot max(Ballot other) {
      return other.isAfter(this) ? other : this;
    }
  }

  /**
   * One version of a ref.
   *
   * @param lineage its id, then those of the last few versions, by which a proposer that was
   *     interrupted can tell whether its change was made
   */
  public record Value(long version, long[] lineage, byte[] bytes) {
    public static final Value ABSENT = new Value(0, new long[] {0}, new byte[0]);
    private static final int REMEMBERED = 32;

    public long id() {
      return lineage[0];
    }

    public Value next(long id, byte[] content) {
      return next(id, content, 0);
    }

    public Value next(long id, byte[] content, long leastVersion) {
      long[] ids =
          LongStream.concat(LongStream.of(id), Arrays.stream(lineage)).limit(REMEMBERED).toArray();
      return new Value(Math.max(version + 1, leastVersion), ids, content);
    }

    /** Returns how many versions back an id is in the lineage, or -1 if it is not there. */
    public int versionsSince(long id) {
      return Arrays.stream(lineage).boxed().toList().indexOf(id);
    }

    public RefReader.Ref toRef() {
      return version == 0 ? RefReader.Ref.ABSENT : new RefReader.Ref(version, bytes);
    }
  }

  /** A ref's state, with values named by id. The chosen value is the last known to be committed. */
  public record Register(
      Ballot promised, Ballot accepted, long acceptedId, long chosenId, long chosenVersion) {
    public static final Register EMPTY = new Register(Ballot.NONE, Ballot.NONE, 0, 0, 0);

    public Register promise(Ballot ballot) {
      return new Register(promised.max(ballot), accepted, acceptedId, chosenId, chosenVersion);
    }

    public Register accept(Ballot ballot, Value value) {
      return ballot.isAfter(accepted)
          ? new Register(promised.max(ballot), ballot, value.id(), chosenId, chosenVersion)
          : this;
    }

    public Register choose(Value value) {
      return value.version() > chosenVersion
          ? new Register(promised, accepted, acceptedId, value.id(), value.version())
          : this;
    }

    public boolean lacks(Register other) {
      return other.accepted.isAfter(accepted) || other.chosenVersion > chosenVersion;
    }

    public boolean isSettled() {
      return acceptedId == chosenId;
    }
  }

  private final Map<String, Register> registers = new TreeMap<>();
  private final Map<Long, Value> values = new TreeMap<>();

  public Register get(String name) {
    return registers.getOrDefault(name, Register.EMPTY);
  }

  public Value value(long id) {
    return id == 0 ? Value.ABSENT : Objects.requireNonNull(values.get(id));
  }

  /** Returns the last value that was accepted for a ref, committed or not. */
  public RefReader.Ref accepted(String name) {
    return value(get(name).acceptedId()).toRef();
  }

  /** Sets a register, and returns those of the offered values that it newly refers to. */
  public List<Value> put(String name, Register register, List<Value> offered) {
    Register old = get(name);
    registers.put(name, register);
    List<Value> added = new ArrayList<>();
    for (Value value : offered) {
      if (value.id() != 0
          && refersTo(register, value.id())
          && values.putIfAbsent(value.id(), value) == null) {
        added.add(value);
      }
    }
    LongStream.of(old.acceptedId, old.chosenId)
        .filter(id -> !refersTo(register, id))
        .forEach(values::remove);
    return added;
  }

  public static boolean refersTo(Register register, long id) {
    return id == register.acceptedId || id == register.chosenId;
  }

  public Map<String, Register> snapshot() {
    return new TreeMap<>(registers);
  }

  public Collection<Value> values() {
    return values.values();
  }
}
