<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>keel</groupId>
    <artifactId>keel-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>keel-simulated-disk</artifactId>

  <dependencies>
    <dependency>
      <groupId>keel</groupId>
      <artifactId>keel-disk</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
