package dev.custody.servers.process;

import dev.custody.model.MachineSpec;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** The XML of a libvirt domain, without what identifies one server. */
public record LibvirtTemplate(String xml) {
    private static final String QEMU_NAMESPACE = "http://libvirt.org/schemas/domain/qemu/1.0";

    /** Marks an address as locally administered, and as unicast. */
    private static final String MAC_PREFIX = "02:";

    public LibvirtTemplate {
        String rootName = parseXml(xml).getDocumentElement().getTagName();
        if (!rootName.equals("domain")) {
            throw new IllegalArgumentException(
                    "template has the root element <%s>, expected <domain>".formatted(rootName));
        }
    }

    /** No name contains the separator, so each server has its own domain name. */
    static String formatDomainName(ServerInstance instance) {
        return instance.serverName() + "@" + instance.groupName();
    }

    boolean hasSerialPort() {
        Document document = parseXml(xml);
        return Stream.of("serial", "console")
                .anyMatch(name ->
                        !listDevices(document.getDocumentElement(), name).isEmpty());
    }

    /** Returns the position of the boot device "hd", or else the lowest one that no device has. The first position is 1. */
    int findDiskBootIndex() {
        NodeList boots = parseXml(xml).getElementsByTagName("boot");
        Set<String> usedIndexes = new HashSet<>();
        for (int index = 0; index < boots.getLength(); index++) {
            var boot = (Element) boots.item(index);
            if (boot.getAttribute("dev").equals("hd")) {
                return index + 1;
            }
            usedIndexes.add(
                    boot.hasAttribute("order")
                            ? boot.getAttribute("order").replaceFirst("^[\\s+0]+", "")
                            : Integer.toString(index + 1));
        }
        int bootIndex = 1;
        while (usedIndexes.contains(Integer.toString(bootIndex))) {
            bootIndex++;
        }
        return bootIndex;
    }

    /** The UUID and the missing MAC addresses derive from the domain's name, so the guest has the same ones on every host. */
    String createDomain(ServerInstance instance, MachineSpec machine, List<String> qemuArguments) {
        Document document = parseXml(xml);
        Element domain = document.getDocumentElement();
        String name = formatDomainName(instance);
        replaceChild(domain, "name", name);
        replaceChild(domain, "uuid", deriveId(name).toString());
        if (machine.memoryMebibytes() != null) {
            listChildren(domain, "currentMemory").forEach(domain::removeChild);
            replaceChild(domain, "memory", machine.memoryMebibytes().toString()).setAttribute("unit", "MiB");
        }
        if (machine.cpuCount() != null) {
            replaceChild(domain, "vcpu", machine.cpuCount().toString());
        }
        excludeTemplateDisksFromBoot(domain);
        List<Element> interfaces = listDevices(domain, "interface");
        for (int index = 0; index < interfaces.size(); index++) {
            if (listChildren(interfaces.get(index), "mac").isEmpty()) {
                byte[] suffix = HexFormat.of()
                        .parseHex(deriveId(name + "/" + index).toString().replace("-", ""), 0, 10);
                replaceChild(interfaces.get(index), "mac", "")
                        .setAttribute(
                                "address",
                                MAC_PREFIX + HexFormat.ofDelimiter(":").formatHex(suffix));
            }
        }
        Node commandLine =
                document.getElementsByTagNameNS(QEMU_NAMESPACE, "commandline").item(0);
        if (commandLine == null) {
            commandLine = appendQemuElement(domain, "commandline");
        }
        domain.setAttributeNS(XMLConstants.XMLNS_ATTRIBUTE_NS_URI, "xmlns:qemu", QEMU_NAMESPACE);
        for (String argument : qemuArguments) {
            appendQemuElement(commandLine, "arg").setAttribute("value", argument);
        }
        // QEMU is a child of libvirt's daemon, so only this variable ties it to its instance.
        Element variable = appendQemuElement(commandLine, "env");
        variable.setAttribute("name", ServerEnvironment.INSTANCE_ID);
        variable.setAttribute("value", instance.instanceId().toString());
        return formatXml(document);
    }

    /** The boot device "hd", which is the default, would give the first index to a disk of the template. An absent floppy keeps the others' positions. */
    private static void excludeTemplateDisksFromBoot(Element domain) {
        boolean hasBootOrder = domain.getElementsByTagName("boot").getLength() > 0;
        for (Element system : listChildren(domain, "os")) {
            if (!hasBootOrder) {
                replaceChild(system, "boot", "").setAttribute("dev", "hd");
            }
            List<Element> boots = listChildren(system, "boot");
            if (findBootDevice(domain, "fd") == null) {
                boots.stream()
                        .filter(boot -> boot.getAttribute("dev").equals("hd"))
                        .forEach(boot -> boot.setAttribute("dev", "fd"));
            } else if (!boots.isEmpty()) {
                moveBootOrderToDevices(
                        domain,
                        boots.stream().map(boot -> boot.getAttribute("dev")).toList());
                boots.forEach(system::removeChild);
            }
        }
    }

    /** libvirt adds the default boot device unless a device has an order, so an unlisted floppy comes after the server's disk. */
    private static void moveBootOrderToDevices(Element domain, List<String> bootDevices) {
        for (String bootDevice : List.of("fd", "cdrom", "network")) {
            Element device = findBootDevice(domain, bootDevice);
            int order = bootDevices.indexOf(bootDevice) + 1;
            if (order == 0 && bootDevice.equals("fd")) {
                order = bootDevices.size() + (bootDevices.contains("hd") ? 1 : 2);
            }
            if (device != null && order > 0) {
                replaceChild(device, "boot", "").setAttribute("order", Integer.toString(order));
            }
        }
    }

    /** Returns the device that libvirt selects for {@code <boot dev>}, or null. */
    private static @Nullable Element findBootDevice(Element domain, String bootDevice) {
        boolean isNetwork = bootDevice.equals("network");
        String diskType = bootDevice.equals("fd") ? "floppy" : bootDevice;
        return listDevices(domain, isNetwork ? "interface" : "disk").stream()
                .filter(device -> isNetwork || device.getAttribute("device").equals(diskType))
                .findFirst()
                .orElse(null);
    }

    private static UUID deriveId(String text) {
        return UUID.nameUUIDFromBytes(("custody-domain:" + text).getBytes(StandardCharsets.UTF_8));
    }

    private static List<Element> listDevices(Element domain, String name) {
        return listChildren(domain, "devices").stream()
                .flatMap(devices -> listChildren(devices, name).stream())
                .toList();
    }

    private static List<Element> listChildren(Element parent, String name) {
        List<Element> children = new ArrayList<>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child && child.getTagName().equals(name)) {
                children.add(child);
            }
        }
        return children;
    }

    /** Keeps the attributes of the replaced element. */
    private static Element replaceChild(Element parent, String name, String text) {
        List<Element> children = listChildren(parent, name);
        Element child = children.isEmpty()
                ? (Element) parent.appendChild(parent.getOwnerDocument().createElement(name))
                : children.getFirst();
        child.setTextContent(text);
        return child;
    }

    private static Element appendQemuElement(Node parent, String name) {
        return (Element) parent.appendChild(parent.getOwnerDocument().createElementNS(QEMU_NAMESPACE, "qemu:" + name));
    }

    private static Document parseXml(String text) {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            DocumentBuilder builder = factory.newDocumentBuilder();
            // The default handler also prints each error.
            builder.setErrorHandler(new DefaultHandler());
            return builder.parse(new InputSource(new StringReader(text.strip())));
        } catch (SAXException | IOException | ParserConfigurationException exception) {
            throw new IllegalArgumentException("template is not valid XML: " + exception.getMessage(), exception);
        }
    }

    private static String formatXml(Document document) {
        var text = new StringWriter();
        try {
            TransformerFactory.newDefaultInstance()
                    .newTransformer()
                    .transform(new DOMSource(document), new StreamResult(text));
        } catch (TransformerException exception) {
            throw new IllegalStateException("cannot format a domain", exception);
        }
        return text.toString();
    }
}
