package dev.varve.audit.store;

import dev.varve.audit.PassingFaults;
import dev.varve.runtime.Host;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A store whose reads outlast passing faults, since a restore reads for many minutes. Until it has
 * answered once they fail at once, since its name or keys may be wrong.
 */
public final class PatientStore implements ObjectStore {
  private final Host host;
  private final ObjectStore store;
  private volatile boolean hasAnswered;

  public PatientStore(Host host, ObjectStore store) {
    this.host = host;
    this.store = store;
  }

  @Override
  public byte @Nullable [] get(String name) {
    return read(() -> Optional.ofNullable(store.get(name))).orElse(null);
  }

  @Override
  public List<String> list(String folder) {
    return read(() -> store.list(folder));
  }

  private <T> T read(Supplier<T> call) {
    T answer = hasAnswered ? PassingFaults.patiently(host, call) : call.get();
    hasAnswered = true;
    return answer;
  }

  @Override
  public void put(String name, byte[] content) {
    store.put(name, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) {
    return store.putIfAbsent(name, content);
  }

  @Override
  public void delete(String name) {
    store.delete(name);
  }

  @Override
  public boolean isLocked() {
    return store.isLocked();
  }
}
