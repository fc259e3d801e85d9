<?xml version="1.0" encoding="UTF-8"?>
<!-- The archive for nodes and operators. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <componentDescriptors>
    <componentDescriptor>installation.xml</componentDescriptor>
  </componentDescriptors>
</assembly>
