package dev.varve.audit;

import dev.varve.runtime.Host;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A store whose reads outlast passing faults, since a restore reads for many minutes. */
record PatientStore(Host host, ObjectStore store) implements ObjectStore {
  @Override
  public byte @Nullable [] get(String name) {
    return PassingFaults.patiently(host, () -> Optional.ofNullable(store.get(name))).orElse(null);
  }

  @Override
  public List<String> list(String folder) {
    return PassingFaults.patiently(host, () -> store.list(folder));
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
