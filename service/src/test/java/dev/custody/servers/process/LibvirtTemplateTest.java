package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.MachineSpec;
import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerInstance;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LibvirtTemplateTest {
    private static final MachineSpec MACHINE = new MachineSpec(2048L, 4, Map.of());
    private static final LibvirtTemplate TEMPLATE = new LibvirtTemplate("""
            <?xml version="1.0"?>
            <domain type="kvm" xmlns:q="http://libvirt.org/schemas/domain/qemu/1.0">
              <name>old</name><memory unit="GiB">1</memory><currentMemory>5</currentMemory><vcpu placement="static">1</vcpu>
              <devices><interface/><interface><mac address="52:54:00:00:00:01"/></interface><interface/></devices>
              <q:commandline><q:arg value="-first"/></q:commandline>
            </domain>
            """);

    @Test
    void replacesIdentityAndSizeAndKeepsTheRest() {
        assertThat(TEMPLATE.createDomain(createInstance("db"), MACHINE, List.of("<\"&")))
                .contains(
                        "<name>db@orders</name>",
                        "<memory unit=\"MiB\">2048</memory>",
                        "<vcpu placement=\"static\">4</vcpu>",
                        "52:54:00:00:00:01")
                .containsSubsequence("-first", "&lt;&quot;&amp;", "CUSTODY_INSTANCE_ID", "</q:commandline>")
                .doesNotContain("currentMemory");
    }

    @Test
    void givesEachServerTheSameAddressesAtEveryStart() {
        assertThat(listIdentifiers("db"))
                .hasSize(3)
                .doesNotHaveDuplicates()
                .isEqualTo(listIdentifiers("db"))
                .doesNotContainAnyElementsOf(listIdentifiers("web"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<domain>", "<network/>", "<!DOCTYPE domain [<!ENTITY a 'b'>]><domain/>"})
    void refusesInvalidTemplate(String xml) {
        assertThatThrownBy(() -> new LibvirtTemplate(xml))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("template ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # bootElements                           | diskBootIndex | expectedDevices
        ''                                       | 1             | fd
        <boot dev="hd"/><boot dev="network"/>    | 1             | fd network
        <boot dev="cdrom"/><boot dev="hd"/>      | 2             | cdrom fd
        <boot dev="cdrom"/>                      | 2             | cdrom
        """)
    void givesNoBootIndexToTheTemplatesDisks(String bootElements, int diskBootIndex, String expectedDevices) {
        var template = new LibvirtTemplate("<domain><os>%s</os></domain>".formatted(bootElements));

        String domain = template.createDomain(createInstance("db"), MACHINE, List.of());

        assertThat(template.findDiskBootIndex()).isEqualTo(diskBootIndex);
        assertThat(Pattern.compile("dev=\"(\\w+)\"").matcher(domain).results().map(match -> match.group(1)))
                .containsExactly(expectedDevices.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource({"2, 3, 1", "3, 1, 2", "01, 2, 3"})
    void givesTheServersDiskTheLowestUnusedBootOrder(String diskOrder, String interfaceOrder, int expectedIndex) {
        var template = new LibvirtTemplate(
                "<domain><os/><devices><disk><boot order='%s'/></disk><interface><boot order='%s'/></interface></devices></domain>"
                        .formatted(diskOrder, interfaceOrder));

        assertThat(template.findDiskBootIndex()).isEqualTo(expectedIndex);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # bootElements                                            | diskBootIndex | expectedOrders
        ''                                                        | 1             | floppy=2
        <boot dev="fd"/><boot dev="hd"/>                          | 2             | floppy=1
        <boot dev="cdrom"/><boot dev="hd"/><boot dev="network"/>  | 2             | floppy=4 cdrom=1 interface=3
        """)
    void givesAFloppyAnotherBootIndexThanTheServersDisk(String bootElements, int diskBootIndex, String expectedOrders) {
        var template = new LibvirtTemplate(
                "<domain><os>%s</os><devices><disk/><disk device='floppy'/><disk device='cdrom'/><interface/></devices></domain>"
                        .formatted(bootElements));

        String domain = template.createDomain(createInstance("db"), MACHINE, List.of());

        assertThat(template.findDiskBootIndex()).isEqualTo(diskBootIndex);
        assertThat(domain).doesNotContain("<boot dev");
        assertThat(Pattern.compile("(\\w+)\"?><boot order=\"(\\d+)")
                        .matcher(domain)
                        .results()
                        .map(match -> match.group(1) + "=" + match.group(2)))
                .containsExactly(expectedOrders.split(" ", -1));
    }

    private static List<String> listIdentifiers(String serverName) {
        return Pattern.compile("<uuid>[^<]+|\"02(:[0-9a-f]{2}){5}\"")
                .matcher(TEMPLATE.createDomain(createInstance(serverName), MACHINE, List.of()))
                .results()
                .map(match -> match.group())
                .toList();
    }

    private static ServerInstance createInstance(String serverName) {
        return new ServerInstance(
                UUID.randomUUID(), "orders", serverName, "vm", 1, new DirectiveVersion(1, 1, 0), List.of(), null);
    }
}
