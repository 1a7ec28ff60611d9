package dev.varve.sim;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Runs seeds on its own copy of the system's classes, with a {@link Plant} in them. Thread-safe.
 */
final class Lab extends ClassLoader {
  /** Now and then Caffeine admits an entry by a chance that no seed decides. Here it never does. */
  private static final Patch NO_CHANCE =
      new Patch(
          "com.github.benmanes.caffeine.cache.BoundedLocalCache",
          "ThreadLocalRandom.nextInt",
          (code, _) -> code.pop().iconst_1());

  private static final List<String> SHARED =
      Stream.of(Fault.class, Outcome.class, Invariant.class, Logs.class)
          .map(Class::getName)
          .toList();

  private final List<Patch> patches;

  Lab(Plant plant) {
    super(Lab.class.getClassLoader());
    patches = Stream.concat(Stream.of(NO_CHANCE), plant.patches().stream()).toList();
  }

  /** Takes the only faults to use. With none, it uses all of them, and outages too. */
  Outcome run(long seed, Fault... only) {
    return play(Simulation.class, seed, only);
  }

  /** Runs a cluster whose zones fail whole. */
  Outcome runInZones(long seed, Fault... only) {
    return play(ZoneSimulation.class, seed, only);
  }

  /** Runs a cluster that grows, and gets disks back from before. */
  Outcome runGrowing(long seed, Fault... only) {
    return play(GrowthSimulation.class, seed, only);
  }

  /** Runs a public {@code LongFunction<Outcome>} that is constructed from the list of faults. */
  Outcome play(Class<?> simulation, long seed, Fault... only) {
    try {
      return (Outcome)
          ((LongFunction<?>)
                  loadClass(simulation.getName())
                      .getConstructor(List.class)
                      .newInstance(List.of(only)))
              .apply(seed);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load the simulation", e);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    boolean own = name.startsWith("dev.varve.") || name.startsWith("com.github.benmanes.caffeine.");
    if (!own || SHARED.stream().anyMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded == null ? define(name) : loaded;
  }

  private Class<?> define(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      for (Patch patch : patches) {
        if (patch.className().equals(name)) {
          bytes =
              patch.apply(
                  bytes,
                  ClassFile.of(
                      ClassFile.ClassHierarchyResolverOption.of(
                          ClassHierarchyResolver.ofResourceParsing(getParent()))));
        }
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
