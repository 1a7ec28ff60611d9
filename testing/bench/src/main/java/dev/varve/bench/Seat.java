package dev.varve.bench;

import dev.varve.oracle.load.StandardLoad;

/** What the parts of one driver share. */
record Seat(
    int index,
    Plan plan,
    StandardLoad load,
    Target target,
    RunClock clock,
    Tally tally,
    Evidence evidence,
    Transcript transcript,
    DriverMeter meter) {}
