<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.verdict</groupId>
    <artifactId>verdict-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>verdict-jdbc</artifactId>
  <description>Commits a database transaction and records together.</description>

  <properties>
    <internal.module>false</internal.module>
  </properties>

  <dependencies>
    <!-- The application supplies verdict-client. The tests in cli use the unshaded classes. -->
    <dependency>
      <groupId>io.verdict</groupId>
      <artifactId>verdict-client-core</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
