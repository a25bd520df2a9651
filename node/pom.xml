<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.rowshard</groupId>
    <artifactId>rowshard-parent</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>rowshard-node</artifactId>
  <description>A server or coordinator process: its settings, its launch and its HTTP endpoint.</description>

  <dependencies>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>compile</scope>
    </dependency>
  </dependencies>
</project>
