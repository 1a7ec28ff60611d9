<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.varve</groupId>
    <artifactId>varve-libraries</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>varve-peer</artifactId>
  <description>The library that applications embed.</description>
  <dependencies>
    <dependency>
      <groupId>dev.varve</groupId>
      <artifactId>varve-peer-core</artifactId>
    </dependency>
    <!-- The application's own logging takes over from this one. -->
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <!-- Its native code is bound to its package's name, so it cannot be relocated. -->
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <artifactSet>
            <excludes>
              <exclude>org.slf4j:slf4j-api</exclude>
              <exclude>com.github.luben:zstd-jni</exclude>
              <!-- Annotations, which nothing needs at run time. -->
              <exclude>org.jspecify:jspecify</exclude>
              <exclude>com.google.errorprone:*</exclude>
            </excludes>
          </artifactSet>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
