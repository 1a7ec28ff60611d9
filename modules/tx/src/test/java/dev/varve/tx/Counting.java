package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.List;

/** Counts the facts that are read through a database, and through those made from it. */
final class Counting {
  long facts;

  Db of(Db db) {
    return (Db)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Db.class},
            (_, method, arguments) -> {
              try {
                return counted(method.invoke(db, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private Object counted(Object result) {
    if (result instanceof List<?> list) {
      facts += list.stream().filter(Datom.class::isInstance).count();
    } else if (result instanceof Iterator<?> stream) {
      return new Iterator<Object>() {
        @Override
        public boolean hasNext() {
          return stream.hasNext();
        }

        @Override
        public Object next() {
          facts++;
          return stream.next();
        }
      };
    }
    return result instanceof Db db ? of(db) : result;
  }
}
