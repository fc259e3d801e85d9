<?xml version="1.0" encoding="UTF-8"?>
<!-- ZooKeeper links against Snappy's classes, but never loads its native libraries without snapshot compression. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>snappy-classes</id>
  <formats>
    <format>jar</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <dependencySets>
    <dependencySet>
      <includes>
        <include>org.xerial.snappy:snappy-java</include>
      </includes>
      <unpack>true</unpack>
      <unpackOptions>
        <excludes>
          <exclude>org/xerial/snappy/native/**</exclude>
        </excludes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
