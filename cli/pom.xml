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

  <artifactId>rowshard-cli</artifactId>
  <description>The rowshard command.</description>

  <dependencies>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-client-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-benchmark</artifactId>
    </dependency>
    <!-- bin/rowshard adds these jars only for the gateway command. -->
    <dependency>
      <groupId>io.rowshard</groupId>
      <artifactId>rowshard-gateway</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <!-- bin/rowshard-check compiles annotated sources against this module's libraries. -->
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>${jspecify.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- For the S3 server that BackupCommandTest starts. These hide the developer's own values. -->
          <environmentVariables>
            <AWS_ACCESS_KEY_ID>test-access-key</AWS_ACCESS_KEY_ID>
            <AWS_SECRET_ACCESS_KEY>test-secret-key</AWS_SECRET_ACCESS_KEY>
          </environmentVariables>
          <excludedEnvironmentVariables>AWS_SESSION_TOKEN,AWS_ENDPOINT_URL,AWS_REGION</excludedEnvironmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
