# A library that imposes no versions

## The problem

An application that imported Spring Boot 3.5's dependency management could not start a peer. Maven gave it Boot's Netty
and Jackson annotations in place of those that Varve was compiled against. Any framework that manages those versions would do the same.

## Options

Only the third was built.

| Option | Why not, or why |
| --- | --- |
| Compile against Boot's versions | It moves the clash to the next release of Boot, and to every other framework |
| Do without the libraries | Jackson could go, since a peer reads little JSON. Netty could not: [its TLS](host.md) is fast from the first byte. Caffeine, RoaringBitmap and Prometheus would have been the next to clash |
| **Relocate them into the published jars** | One mechanism for all of them, and no change to the code |

Relocating inside the `peer` module does not work: later modules compile against its jar, and the server needs the real Netty. So two
modules in `libraries/` take the published names, and the modules behind them end in `-core`. `varve-node` holds only what `varve-peer`
lacks, because an application often has both, one of them for its tests. The command's own jar is not relocated.

The peer's jar is 17 MB and the node's 10 MB, most of which is Bouncy Castle.

## What could not be relocated

`zstd-jni` binds its native code to its package's name. It stays an ordinary dependency, and an application may bring its own through
Kafka's client. An embedded database wrote and read runs with version 1.5.5-1 in place of 1.6.0-1.

## What went wrong

- The plugin renamed the classes under `META-INF/versions` but left their files at the old paths. The JVM would have used the slower
  versions for Java 8, and an application with the same library could have been handed a class of the wrong name.
- Netty falls back to the JDK's TLS without a word if its native library is not renamed too.

`bin/check-archive` now fails on a class outside `dev/varve`, in both jars, or in neither.

## Reading results

`pull(...).get("claim/number")` compiled, since `Map.get` takes any object, and gave null. A new result type with typed getters would
have broken callers of `pullMany`. So the map's `get` takes a string, which adds nothing to building a result, and records give the types.

A record also supplies the pull pattern. Mapping an existing result by name alone would read a mistyped component as null, which is
the very mistake that this set out to end, whereas a pattern with an unknown attribute is refused.

| Components of the entity | As maps | As records |
| --- | --- | --- |
| 10 | 3.4 µs | 3.4 µs |
| 100 | 22 µs | 37 µs |
| 1,300 | 340 µs | 460 µs |

That is one run, embedded and cached, with three attributes to a component, on a shared machine. The first row shows how noisy it was.
