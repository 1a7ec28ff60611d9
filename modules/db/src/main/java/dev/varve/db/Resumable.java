package dev.varve.db;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.memory.Hold;
import dev.varve.db.scan.Scanner;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.lang.ref.SoftReference;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scan that may be left for any time between its steps, or for good. Nothing can count what such
 * a scan holds, so the collector may take all of that, and the scan then finds its place again.
 */
final class Resumable extends Datoms.Source {
  /** Where there was one large value, more are likely within so many steps. */
  private static final int STEPS_NEAR_LARGE = 64;

  static final class Opened {
    final Iterator<Datom> datoms;
    long toPass;

    Opened(Iterator<Datom> datoms, long toPass) {
      this.datoms = datoms;
      this.toPass = toPass;
    }
  }

  private final Backend source;
  private final Scan scan;
  private final Function<Scan, Iterator<Datom>> open;
  private final boolean isByEntity;
  SoftReference<@Nullable Opened> opened = new SoftReference<>(null);

  /** The entity or the small value from which to open the scan again, if not from its start. */
  private long startE;

  private @Nullable Object startV;

  /** How many datoms have been given from there on. */
  private long given;

  /** The last value given, unless that was large. */
  private @Nullable Object lastV;

  private int stepsInTurn;

  /** Takes a scan that does not span the attributes of AEVT or AVET. */
  Resumable(Backend source, Scan scan, Function<Scan, Iterator<Datom>> open) {
    this.source = source;
    this.scan = scan;
    this.open = open;
    this.isByEntity = Scanner.isByEntity(scan);
    this.startE = scan.firstE();
  }

  /** A step keeps its buffers while it waits for storage, so few with large ones run at once. */
  @Override
  public @Nullable Datom advance() {
    return stepsInTurn == 0
        ? step()
        : source.<@Nullable Datom>inTurn(source.readMemory().largeSteps, this::step);
  }

  private @Nullable Datom step() {
    Opened now = opened.get();
    if (now == null) {
      now = new Opened(open.apply(rest()), given);
      opened = new SoftReference<>(now);
    }
    for (; now.toPass > 0; now.toPass--) {
      Datoms.poll(now.datoms);
    }
    Datom next = Datoms.poll(now.datoms);
    if (next == null) {
      opened.clear();
    } else {
      pass(next);
    }
    return next;
  }

  private void pass(Datom datom) {
    boolean isLarge = HeapSize.ofValue(datom.v()) >= Hold.LARGE_BYTES;
    stepsInTurn = isLarge ? STEPS_NEAR_LARGE : Math.max(0, stepsInTurn - 1);
    if (isByEntity) {
      given = datom.e() == startE ? given : 0;
      startE = datom.e();
    } else {
      if (!isLarge && lastV != null && Values.compare(lastV, datom.v()) != 0) {
        given = 0;
        startV = datom.v();
      }
      lastV = isLarge ? null : datom.v();
    }
    given++;
  }

  private Scan rest() {
    return startV == null ? scan.entities(startE, scan.lastE()) : Scanner.fromValue(startV, scan);
  }
}
