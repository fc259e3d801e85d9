<?xml version="1.0" encoding="UTF-8"?>
<!-- The release with the local cluster, demo, benchmarks and history checker. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>lab</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <files>
    <file>
      <source>${project.build.directory}/custody-lab.jar</source>
      <outputDirectory>lib</outputDirectory>
      <fileMode>0644</fileMode>
    </file>
  </files>
  <componentDescriptors>
    <componentDescriptor>installation.xml</componentDescriptor>
  </componentDescriptors>
</assembly>
