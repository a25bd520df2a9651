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

  <artifactId>rowshard-hbase</artifactId>
  <description>HBase 2.x's Connection, Table and BufferedMutator on Rowshard.</description>

  <dependencies>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.hbase</groupId>
      <artifactId>hbase-shaded-client</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-cli</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The tests start nodes from their class path, which therefore has rowshard-client-core. -->
          <classpathDependencyExcludes>io.rowshard:rowshard-client</classpathDependencyExcludes>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <artifactSet>
            <includes>
              <include>com.google.guava</include>
            </includes>
          </artifactSet>
          <filters combine.children="append">
            <filter>
              <artifact>io.rowshard:rowshard-hbase</artifact>
              <excludes>
                <exclude>org/apache/hadoop/hbase/client/AsyncRegistry.class</exclude>
              </excludes>
            </filter>
          </filters>
          <relocations>
            <relocation>
              <pattern>com.google.common</pattern>
              <shadedPattern>io.rowshard.hbase.shaded.com.google.common</shadedPattern>
            </relocation>
            <relocation>
              <pattern>com.google.thirdparty</pattern>
              <shadedPattern>io.rowshard.hbase.shaded.com.google.thirdparty</shadedPattern>
            </relocation>
          </relocations>
        </configuration>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>flatten-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
