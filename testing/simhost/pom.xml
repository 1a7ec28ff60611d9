<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.varve</groupId>
    <artifactId>varve-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>varve-simhost</artifactId>
  <description>A seeded, single-threaded fake of the runtime.</description>
  <properties>
    <test.jvm.options>-XX:LockingMode=1</test.jvm.options>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.varve</groupId>
      <artifactId>varve-linux</artifactId>
    </dependency>
  </dependencies>
</project>
