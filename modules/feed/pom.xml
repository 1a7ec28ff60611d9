<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.varve</groupId>
    <artifactId>varve-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>varve-feed</artifactId>
  <description>The stream of committed transactions, its relays and its followers.</description>
  <properties>
    <test.jvm.options>-XX:LockingMode=1</test.jvm.options>
    <maven.compiler.release>${peer.release}</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.varve</groupId>
      <artifactId>varve-db</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.varve</groupId>
      <artifactId>varve-simhost</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.varve</groupId>
      <artifactId>varve-memstore</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
