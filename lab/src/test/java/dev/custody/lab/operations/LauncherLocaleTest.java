package dev.custody.lab.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherLocaleTest {
    /** The substitute for the JVM prints the character set with which that would encode a server's parameters. */
    @ParameterizedTest
    @ValueSource(strings = {"", "POSIX", "xx_XX.UTF-8"})
    void startsNodeWithUtf8WhateverLocaleItInherits(String inheritedLocale, @TempDir Path javaHome) throws Exception {
        Path java = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\nlocale charmap\n");
        assertThat(java.toFile().setExecutable(true)).isTrue();
        var builder = new ProcessBuilder(
                        "bash", "-c", "source ../packaging/libexec/launch.sh; exec_custody lib native node run")
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().keySet().retainAll(Set.of("PATH"));
        builder.environment().putAll(Map.of("JAVA_HOME", javaHome.toString(), "LANG", inheritedLocale));

        assertThat(builder.start().getInputStream()).hasContent("UTF-8");
    }
}
