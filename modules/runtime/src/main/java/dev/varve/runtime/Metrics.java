package dev.varve.runtime;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's figures. Names get the prefix {@code varve_}. Asking for a name again returns the same
 * figure, so a part that is rebuilt keeps its counts.
 */
public final class Metrics {
  private static final String PREFIX = "varve_";

  private record Described<T>(String help, T figure) {}

  private final Map<String, Described<LongAdder>> counters;
  private final Map<String, Described<DoubleSupplier>> gauges = new ConcurrentHashMap<>();
  private final Map<String, Described<Durations>> timers;
  private final List<Supplier<@Nullable String>> watched = new CopyOnWriteArrayList<>();

  public Metrics() {
    this(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
  }

  private Metrics(
      Map<String, Described<LongAdder>> counters, Map<String, Described<Durations>> timers) {
    this.counters = counters;
    this.timers = timers;
  }

  /**
   * Returns a view for a second part of one kind, whose gauges would replace those of the first.
   */
  public Metrics withoutGauges() {
    return new Metrics(counters, timers);
  }

  /** Returns a count that only rises. It is exported with the suffix {@code _total}. */
  public LongAdder counter(String name, String help) {
    return counters
        .computeIfAbsent(name, unused -> new Described<>(help, new LongAdder()))
        .figure();
  }

  /** Exports a value that is read when asked for. A later call replaces the source. */
  public void gauge(String name, String help, DoubleSupplier value) {
    gauges.put(name, new Described<>(help, value));
  }

  /**
   * Returns a recorder of nanoseconds. It is exported as a histogram with the suffix {@code
   * _seconds}.
   */
  public LongConsumer timer(String name, String help) {
    return timers.computeIfAbsent(name, unused -> new Described<>(help, new Durations())).figure();
  }

  /** Returns the count in each bucket of a timer that exists. */
  public List<Long> waits(String name) {
    return Objects.requireNonNull(timers.get(name)).figure().counts();
  }

  /** Adds a part that can break while the node runs. It gives the cause, or null if it is sound. */
  public void watch(Supplier<@Nullable String> trouble) {
    watched.add(trouble);
  }

  /** Says what is broken in this node, which is nothing if it is sound. */
  public List<String> troubles() {
    return watched.stream().map(Supplier::get).filter(Objects::nonNull).toList();
  }

  /** Returns every counter, by name. */
  public Map<String, Long> counts() {
    Map<String, Long> counts = new TreeMap<>();
    counters.forEach((name, counter) -> counts.put(name, counter.figure().sum()));
    return counts;
  }

  /** Returns every counter and gauge, by name. */
  public Map<String, Double> values() {
    Map<String, Double> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.figure().doubleValue()));
    gauges.forEach((name, gauge) -> values.put(name, gauge.figure().getAsDouble()));
    return values;
  }

  /** Returns every counter and gauge, by the name that {@link #scrape} gives it. */
  public Map<String, Double> exported() {
    Map<String, Double> values = new TreeMap<>();
    values()
        .forEach((name, value) ->
            values.put(PREFIX + name + (counters.containsKey(name) ? "_total" : ""), value));
    return values;
  }

  /** Returns everything in Prometheus's text format. */
  public String scrape() {
    PrometheusRegistry registry = new PrometheusRegistry();
    counters.forEach((name, counter) ->
        CounterWithCallback.builder()
            .name(PREFIX + name + "_total")
            .help(counter.help())
            .callback(out -> out.call(counter.figure().doubleValue()))
            .register(registry));
    gauges.forEach((name, gauge) ->
        GaugeWithCallback.builder()
            .name(PREFIX + name)
            .help(gauge.help())
            .callback(out -> out.call(gauge.figure().getAsDouble()))
            .register(registry));
    timers.forEach((name, timer) ->
        registry.register(() -> timer.figure().snapshot(PREFIX + name + "_seconds", timer.help())));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString(StandardCharsets.UTF_8);
  }
}
