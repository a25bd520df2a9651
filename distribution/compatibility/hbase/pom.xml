<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>hbase-application</artifactId>
  <version>1</version>

  <dependencies>
    <dependency>
      <groupId>org.apache.hbase</groupId>
      <artifactId>${hbase.artifact}</artifactId>
      <version>${hbase.version}</version>
    </dependency>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-hbase</artifactId>
      <version>${rowshard.version}</version>
    </dependency>
  </dependencies>
</project>
