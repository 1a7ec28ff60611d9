# The JDK's TLS

Applies to `1e14372`, which still used it. Compile `ColdTls.java` against that commit's
`varve.jar` and run it with a free port, once as it is and once with the jars of
`io.netty:netty-tcnative-boringssl-static` on the class path. The figures are in [host.md](../../host.md).
