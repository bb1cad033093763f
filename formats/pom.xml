<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>keel</groupId>
    <artifactId>keel-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>keel-formats</artifactId>

  <dependencies>
    <dependency>
      <groupId>keel</groupId>
      <artifactId>keel-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.woodstox</groupId>
      <artifactId>woodstox-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.commonmark</groupId>
      <artifactId>commonmark-ext-gfm-tables</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.poi</groupId>
      <artifactId>poi-ooxml</artifactId>
      <!-- Off the class path of the product; see PoiClassLoader. -->
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>keel</groupId>
      <artifactId>keel-pdf</artifactId>
      <version>${project.version}</version>
      <!-- The product runs it in a process of its own; see RendererProcess. -->
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.pdfbox</groupId>
      <artifactId>pdfbox</artifactId>
      <version>3.0.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <!-- A build that compiles no tests makes no test jar. -->
      <id>core-test-doubles</id>
      <activation>
        <property>
          <name>!maven.test.skip</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>keel</groupId>
          <artifactId>keel-core</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
