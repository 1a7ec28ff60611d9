package dev.varve.tx.reads;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.model.Datom;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A question's answer at some t, as far as it has been read. If its datoms found no room, it still
 * tells whether they have changed. Thread-safe, since a function that is left behind may read on.
 */
final class Answer {
  final Question question;
  private final Answers room;
  private long t;

  /** The last transaction that has changed it since it was read, or 0. */
  private long changedT;

  private @Nullable List<Datom> datoms = new ArrayList<>(1);
  private long bytes;
  private long count;
  private @Nullable Datom last;
  private boolean hasEnded;

  Answer(Question question, long t, Answers room) {
    this.question = question;
    this.t = t;
    this.room = room;
  }

  synchronized long t() {
    return t;
  }

  synchronized long changedT() {
    return changedT;
  }

  synchronized boolean isKept() {
    return datoms != null;
  }

  synchronized boolean isWhole() {
    return hasEnded && datoms != null;
  }

  /** Passes on the answer that a database of its own t gives, and keeps what is new in it. */
  Iterator<Datom> noting(Iterator<Datom> real) {
    long readT = t();
    return new Datoms.Source() {
      private long place;

      @Override
      public @Nullable Datom advance() {
        Datom next = Datoms.poll(real);
        note(next, place++, readT);
        return next;
      }
    };
  }

  private synchronized void note(@Nullable Datom next, long place, long readT) {
    if (readT != t || place != count) {
      return;
    }
    if (next == null) {
      hasEnded = true;
    } else {
      count++;
      last = next;
      keep(next);
    }
  }

  private void keep(Datom datom) {
    if (datoms != null) {
      int size = HeapSize.ofDatom(datom);
      if (room.take(size)) {
        bytes += size;
        datoms.add(datom);
      } else {
        drop();
      }
    }
  }

  private void drop() {
    room.giveBack(bytes);
    bytes = 0;
    datoms = null;
  }

  /**
   * Gives the datoms again, or returns null if it has not kept them.
   *
   * @param beyond makes what is thrown at a reader who wants more than was read
   */
  synchronized @Nullable Iterator<Datom> replay(Supplier<RuntimeException> beyond) {
    if (datoms == null || hasEnded) {
      return datoms == null ? null : datoms.iterator();
    }
    Iterator<Datom> start = List.copyOf(datoms).iterator();
    return new Datoms.Source() {
      @Override
      public Datom advance() {
        if (!start.hasNext()) {
          throw beyond.get();
        }
        return start.next();
      }
    };
  }

  /** Moves on to a later t, given its scan's changes since {@code fromT} in history order. */
  synchronized void advance(long fromT, long toT, List<Datom> changes) {
    if (t != fromT) {
      return;
    }
    t = toT;
    List<Datom> own = changes.stream().filter(this::isChangedBy).toList();
    own.forEach(change -> changedT = Math.max(changedT, change.t()));
    if (datoms != null && !own.isEmpty()) {
      Iterator<Datom> after = question.after(datoms.iterator(), own);
      drop();
      datoms = new ArrayList<>();
      after.forEachRemaining(this::keep);
    }
  }

  private boolean isChangedBy(Datom change) {
    return question.concerns(change)
        && (hasEnded || (last != null && question.order().compare(change, last) <= 0));
  }
}
