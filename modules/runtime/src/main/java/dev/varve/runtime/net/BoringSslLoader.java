package dev.varve.runtime.net;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Loads a copy of BoringSSL and its bindings for {@link BoringSslSession} alone.
 *
 * <p>Netty's own start of the library tries out all that a server may need, which was a third of an
 * application's start. But Netty loads the library again when the process comes to use its TLS, and
 * would then bind shared classes to that copy, under live connections.
 */
final class BoringSslLoader extends ClassLoader {
  private static final String SESSION =
      BoringSslLoader.class.getPackageName() + ".BoringSslSession";

  /** Null on a system that BoringSSL is not built for. */
  static final TlsSession.@Nullable Maker SESSIONS = new BoringSslLoader().start();

  private BoringSslLoader() {
    super("boringssl", BoringSslLoader.class.getClassLoader());
  }

  private TlsSession.@Nullable Maker start() {
    try {
      return (TlsSession.Maker) loadClass(SESSION + "$Maker").getConstructor().newInstance();
    } catch (ReflectiveOperationException | LinkageError e) {
      LoggerFactory.getLogger(BoringSslLoader.class).debug("Using the JDK's TLS", e);
      return null;
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith(SESSION) && !name.startsWith("io.netty.internal.tcnative.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] code = in.readAllBytes();
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
