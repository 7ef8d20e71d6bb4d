<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <!-- The parent supplies only this repository's static checks. -->
  <parent>
    <groupId>io.verdict</groupId>
    <artifactId>verdict-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>verdict-checkout-example</artifactId>
  <description>Checkout instances with a database, and a consumer that charges a payment service.</description>

  <dependencies>
    <dependency>
      <groupId>io.verdict</groupId>
      <artifactId>verdict-client</artifactId>
      <version>0.5.0</version>
    </dependency>
    <dependency>
      <groupId>io.verdict</groupId>
      <artifactId>verdict-jdbc</artifactId>
      <version>0.5.0</version>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>${postgresql.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-nop</artifactId>
      <version>2.0.20</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <!-- Within this build, Maven still lists what verdict-client has shaded. -->
              <excludeGroupIds>io.netty,org.agrona,org.ow2.asm</excludeGroupIds>
              <excludeArtifactIds>verdict-client-core,verdict-protocol</excludeArtifactIds>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <stripVersion>true</stripVersion>
              <overWriteReleases>true</overWriteReleases>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
