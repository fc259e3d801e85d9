package dev.custody.lab.orders;

import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import dev.custody.servers.process.ManagedProcess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Sends unique orders to one managed order server of a local region, and records those that it acknowledges. It keeps
 * looking for the server while that is not running.
 */
public final class OrderClient implements AutoCloseable {
    private static final Duration ORDER_INTERVAL = Duration.ofMillis(40);
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(300);

    private final String region;
    private final String groupName;
    private final String serverName;
    private final LocalCluster cluster;
    private final ConcurrentLinkedQueue<String> acknowledgedOrders = new ConcurrentLinkedQueue<>();
    private final Thread thread = Thread.ofVirtual().unstarted(this::runUntilInterrupted);
    private volatile String lastFailure = "none";

    private OrderClient(LocalCluster cluster, String region, String groupName, String serverName) {
        this.region = region;
        this.groupName = groupName;
        this.serverName = serverName;
        this.cluster = cluster;
    }

    public static OrderClient start(LocalCluster cluster, String region, String groupName, String serverName) {
        var client = new OrderClient(cluster, region, groupName, serverName);
        client.thread.start();
        return client;
    }

    /** Returns once each client has recorded {@code orderCount} orders more than it had at the time of the call. */
    public static void waitForOrders(List<OrderClient> clients, int orderCount, Duration timeout) throws IOException {
        List<Integer> initialCounts =
                clients.stream().map(client -> client.acknowledgedOrders.size()).toList();
        for (int clientIndex = 0; clientIndex < clients.size(); clientIndex++) {
            OrderClient client = clients.get(clientIndex);
            int expectedCount = initialCounts.get(clientIndex) + orderCount;
            if (!Polling.waitUntil(timeout, () -> client.acknowledgedOrders.size() >= expectedCount)) {
                throw new IOException("%s did not reach expectedCount=%d within timeout=%s"
                        .formatted(client, expectedCount, timeout));
            }
        }
    }

    public String getRegion() {
        return region;
    }

    public List<String> listAcknowledgedOrders() {
        return List.copyOf(acknowledgedOrders);
    }

    /** Returns once no further order can be recorded. Interrupting a virtual thread closes the socket it waits on. */
    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public String toString() {
        return "order client of region=%s, group=%s, server=%s (acknowledgedCount=%d, lastFailure=%s)"
                .formatted(region, groupName, serverName, acknowledgedOrders.size(), lastFailure);
    }

    private void runUntilInterrupted() {
        try {
            while (true) {
                try (var socket = new Socket(InetAddress.getLoopbackAddress(), findPort())) {
                    sendOrders(socket);
                } catch (IOException exception) {
                    lastFailure = exception.toString();
                }
                Thread.sleep(RECONNECT_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void sendOrders(Socket socket) throws IOException, InterruptedException {
        var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        // The port file of a killed server can name a port that another one has since taken.
        String greeting = input.readLine();
        if (!OrderServer.formatGreeting(region, groupName, serverName).equals(greeting)) {
            throw new IOException("unexpected greeting: " + greeting);
        }
        while (true) {
            String order = "region=%s group=%s order=%s".formatted(region, groupName, UUID.randomUUID());
            socket.getOutputStream().write((order + "\n").getBytes(StandardCharsets.UTF_8));
            String reply = input.readLine();
            if (reply == null || !reply.startsWith(OrderServer.ACKNOWLEDGEMENT_PREFIX)) {
                throw new IOException("order not acknowledged: reply=" + reply);
            }
            acknowledgedOrders.add(order);
            Thread.sleep(ORDER_INTERVAL);
        }
    }

    private int findPort() throws IOException {
        for (ManagedProcess process : cluster.listManagedServers(region)) {
            if (process.groupName().equals(groupName) && process.serverName().equals(serverName)) {
                Path portFile = OrderServerCommand.getPortFile(process.workingDirectory(), serverName);
                return Integer.parseInt(Files.readString(portFile).strip());
            }
        }
        throw new IOException("the server is not running");
    }
}
