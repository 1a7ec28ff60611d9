package dev.varve.server.http;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Bounds the memory that the connections of one network thread hold outside their calls: unfinished
 * heads, and requests that wait their turn. Past the limit, the connection that holds most is
 * dropped, and of equals the oldest. Those that have shown a token have a limit apart, so nobody
 * without one can crowd them out. Used only on that thread.
 */
public final class Lobby {
  /** The limit of a whole server, for each of the two kinds of connection. */
  public static final int SERVER_BYTES = 32 << 20;

  /** Smaller changes are not noted, so ordinary requests cost nothing here. */
  private static final int STEP_BYTES = 2 << 10;

  private static final int TLS_HANDSHAKE_BYTES = 16 << 10;

  private final Room strangers = new Room();
  private final Room known = new Room();
  private final long limitBytes;
  private long arrivals;

  public Lobby(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Notes a new connection, with the way to drop it. */
  public Seat enter(Runnable drop) {
    return new Seat(drop, arrivals++);
  }

  private static final class Room {
    final NavigableSet<Seat> seats =
        new TreeSet<>(
            Comparator.<Seat>comparingLong(seat -> -seat.bytes)
                .thenComparingLong(seat -> seat.arrival));
    long bytes;
  }

  /** One connection's share. */
  public final class Seat {
    private final Runnable drop;
    private final long arrival;
    private Room room = strangers;
    private long bytes;
    private boolean left;

    private Seat(Runnable drop, long arrival) {
      this.drop = drop;
      this.arrival = arrival;
    }

    /** Notes what the connection holds now, which may drop it or others. */
    public void hold(long heldBytes, boolean hasShownToken, boolean tls) {
      Room next = hasShownToken ? known : strangers;
      long own = tls && !hasShownToken ? TLS_HANDSHAKE_BYTES : STEP_BYTES;
      long nextBytes = own + heldBytes / STEP_BYTES * STEP_BYTES;
      if (left || (nextBytes == bytes && next.equals(room))) {
        return;
      }
      vacate();
      room = next;
      bytes = nextBytes;
      room.seats.add(this);
      room.bytes += bytes;
      while (room.bytes > limitBytes) {
        Seat largest = room.seats.first();
        largest.leave();
        largest.drop.run();
      }
    }

    public void leave() {
      vacate();
      left = true;
    }

    private void vacate() {
      room.seats.remove(this);
      room.bytes -= bytes;
      bytes = 0;
    }
  }
}
