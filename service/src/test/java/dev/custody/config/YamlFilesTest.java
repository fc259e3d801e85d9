package dev.custody.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupFileValidator;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.GroupSpec.RpoPolicy;
import dev.custody.model.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class YamlFilesTest {
    record Disk(
            String name,
            int bootOrder,
            @Nullable RpoPolicy policy,
            @Nullable Path file) {
        Disk {
            Names.checkName("disk", name);
        }
    }

    record Inventory(List<Disk> disks) {}

    @TempDir
    Path directory;

    @Test
    void readsUnquotedNumbersAsTheTextOfAGroupFile() throws IOException {
        Path file = Files.writeString(directory.resolve("groups.yaml"), """
                groups:
                  - {name: a, labels: {tier: 1}, limits: {bandwidth: 2000000},
                     servers: [{name: s, parameters: {port: 80}, disks: [{name: d, size: 4096}]}]}
                """);

        GroupSpec spec = new GroupFileValidator(List.of("north", "south"))
                .validateFile(YamlFiles.read(file, GroupFile.class))
                .getFirst()
                .spec();

        assertThat(spec.labels()).containsEntry("tier", "1");
        assertThat(spec.servers().getFirst().parameters()).containsEntry("port", "80");
        assertThat(spec.listDisks()).containsExactly(new DiskSpec("d", 4096));
    }

    @ParameterizedTest
    @ValueSource(strings = {"inventory.yaml", "inventory.json"})
    void readsBackThirtyThousandDisks(String fileName) {
        Inventory inventory = new Inventory(IntStream.range(0, 30_000)
                .mapToObj(index -> new Disk("0" + index, index, RpoPolicy.REPORT, Path.of("/a:b/" + "x".repeat(100))))
                .toList());
        YamlFiles.write(directory.resolve(fileName), inventory);

        assertThat(YamlFiles.read(directory.resolve(fileName), Inventory.class)).isEqualTo(inventory);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.yaml | disks:~~  - name: no~    boot_order: 2~
            a.yaml | {"disks": [{"name": "no", "boot_order": 2}]}~
            a.json | {~\t"disks": [{"name": "no", "boot_order": 2}]~}~
            """)
    void acceptsByteOrderMarkAndCrlf(String fileName, String text) throws IOException {
        Path file = Files.writeString(directory.resolve(fileName), "\uFEFF" + text.replace("~", "\r\n"));

        assertThat(YamlFiles.read(file, Inventory.class).disks()).containsExactly(new Disk("no", 2, null, null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            disks:~- name: a~  order: 1~  boot_order: 1~   | :3: disks[0].order: unknown key; expected one of boot_order, file
            disks:~- name: a~  boot_ordr: 1~               | :2: disks[0].boot_order: a value is required; check the key
            disks:~- name: a~- name: b~  boot_order: 1~    | :2: disks[0].boot_order: a value is required
            disks:~- name: a~  name: b~                    | :3: disks[0]: Duplicate field 'name'
            disks:~- name: ../x~  boot_order: 1~~~         | :2: disks[0]: disk name "../x" is invalid
            disks:~- name: a~  boot_order: 1.5~            | :3: disks[0].boot_order: expected a whole number
            disks:~- name: a~  boot_order: 99999999999~    | :3: disks[0].boot_order: the number is too large
            disks:~- {name: a, boot_order: 1, policy: x}~  | :2: disks[0].policy: expected one of enforce, report
            disks:~- {name: &n a, boot_order: 1}~- name: *n | :3: disks[1]: the alias *n is not supported
            disks:~- name: 010~  boot_order: 010~          | :3: disks[0].boot_order: the number 010 is ambiguous
            disks:~- name: a~  boot_order: 0x10~           | :3: disks[0].boot_order: the number 0x10 is ambiguous
            disks:~- name: a~  boot_order: ""~             | :3: disks[0].boot_order: expected a whole number
            disks:~- boot_order: 1~  name: !secret a~      | :3: disks[0]: the tag !secret is not supported
            disks:~- null~                                 | :2: disks[0]: a value is required
            disks: {name: a}~                              | :1: disks: expected a list
            disks:~- name: a~  boot_order: @1~             | :3: invalid YAML
            disks: []~---~disks: []~                       | :3: a second document
            ~                                              | : the file is empty
            """)
    void namesFileLineAndKeyOfError(String text, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("a.yaml"), text.replace('~', '\n'));

        assertThatThrownBy(() -> YamlFiles.read(file, Inventory.class))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageStartingWith(file + expectedMessage);
    }

    @Test
    void refusesMissingOversizedAndMisencodedFiles() throws IOException {
        Path file = directory.resolve("a.yaml");
        assertThatThrownBy(() -> YamlFiles.read(file, Inventory.class)).hasMessageEndingWith("no such file");

        Files.write(file, new byte[YamlFiles.MAX_FILE_BYTES + 1]);
        assertThatThrownBy(() -> YamlFiles.read(file, Inventory.class)).hasMessageContaining("limit of 32 MiB");

        Files.writeString(file, "\ndisks: " + "x".repeat(1 << 20));
        assertThatThrownBy(() -> YamlFiles.read(file, Inventory.class)).hasMessageContaining(":2: the line exceeds");

        Files.writeString(file, "disks: [{name: café}]", ISO_8859_1);
        assertThatThrownBy(() -> YamlFiles.read(file, Inventory.class)).hasMessageContaining("not valid UTF-8");
    }
}
