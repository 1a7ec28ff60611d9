<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.varve</groupId>
    <artifactId>varve-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>varve-datomic</artifactId>
  <description>Compares Varve's answers with Datomic's, and with its own golden past answers.</description>
  <properties>
    <!-- The reasons are in bin/compare-datomic. -->
    <test.jvm.options>-XX:TieredStopAtLevel=1 -XX:-OmitStackTraceInFastThrow</test.jvm.options>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.varve</groupId>
      <artifactId>varve-node-core</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.datomic</groupId>
      <artifactId>peer</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
