package dev.custody.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequest;
import dev.custody.lab.local.LocalCluster;
import dev.custody.model.Names;
import dev.custody.model.Shards;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Suspends a node's thread at the entry of a named method, through the JDK's debugger interface. A test can then kill
 * nodes at an exact step without any hook in the service.
 */
final class NodeDebugger {
    /** The agent listens on a free loopback port, and prints it to the node's log. */
    static final List<String> JVM_OPTIONS =
            List.of("-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0");

    private static final Pattern LISTENING_LINE =
            Pattern.compile("Listening for transport dt_socket at address: (\\d+)");

    private final String nodeName;
    private final VirtualMachine machine;

    private NodeDebugger(String nodeName, VirtualMachine machine) {
        this.nodeName = nodeName;
        this.machine = machine;
    }

    /** Attaches for the rest of the process's life. */
    static NodeDebugger attachToNode(LocalCluster cluster, String nodeName) throws IOException {
        String port = LISTENING_LINE
                .matcher(Files.readString(cluster.getLayout().getLogFile(nodeName)))
                .results()
                .toList()
                .getLast()
                .group(1);
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(candidate -> candidate.name().equals("com.sun.jdi.SocketAttach"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        arguments.get("hostname").setValue("127.0.0.1");
        arguments.get("port").setValue(port);
        try {
            var debugger = new NodeDebugger(nodeName, connector.attach(arguments));
            Thread.ofPlatform().daemon().name("debugger-" + nodeName).start(debugger::dispatchEvents);
            return debugger;
        } catch (IllegalConnectorArgumentsException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** {@code method} has the form {@code package.Class.method}, below {@code dev.custody}. */
    Breakpoint setBreakpoint(String method, Predicate<CallStack> condition) {
        return new Breakpoint("dev.custody." + method, null, condition);
    }

    /** Applies to the event loop of the group's shard only. Each evaluation of {@code condition} suspends its thread. */
    Breakpoint setShardBreakpoint(String groupName, String method, Predicate<CallStack> condition) {
        String threadPrefix = "shard%d-".formatted(Shards.getShardIndex(Names.deriveGroupId(groupName)));
        List<ThreadReference> threads = machine.allThreads().stream()
                .filter(thread -> thread.name().startsWith(threadPrefix))
                .toList();
        assertThat(threads)
                .as("threads of %s named %s*", nodeName, threadPrefix)
                .hasSize(1);
        return new Breakpoint("dev.custody." + method, threads.getFirst(), condition);
    }

    private void dispatchEvents() {
        try {
            while (true) {
                EventSet events = machine.eventQueue().remove();
                // Two breakpoints at one location would share a set; no test sets such a pair.
                Event event = events.eventIterator().nextEvent();
                if (event.request() != null) {
                    ((Breakpoint) event.request().getProperty(Breakpoint.class)).handleEvent(event, events);
                }
            }
        } catch (VMDisconnectedException | InterruptedException _) {
            // The node has exited.
        }
    }

    /** Suspends the first thread for which the condition holds, until it is closed. */
    final class Breakpoint implements AutoCloseable {
        private final String method;
        private final @Nullable ThreadReference onlyThread;
        private final Predicate<CallStack> condition;
        private final List<EventRequest> requests = new ArrayList<>();
        private final Set<ReferenceType> instrumentedTypes = new HashSet<>();
        private final CompletableFuture<EventSet> hit = new CompletableFuture<>();
        private boolean closed;

        private Breakpoint(String method, @Nullable ThreadReference onlyThread, Predicate<CallStack> condition) {
            this.method = method;
            this.onlyThread = onlyThread;
            this.condition = condition;
            installRequests(method.substring(0, method.lastIndexOf('.')));
        }

        String getNodeName() {
            return nodeName;
        }

        CompletableFuture<?> getHit() {
            return hit;
        }

        void waitForHit() {
            assertThat(hit).as("%s reaches %s", nodeName, method).succeedsWithin(Scenario.TIMEOUT);
        }

        @Override
        public synchronized void close() {
            if (closed) {
                return;
            }
            closed = true;
            try {
                requests.forEach(EventRequest::disable);
                if (hit.state() == Future.State.SUCCESS) {
                    hit.resultNow().resume();
                }
            } catch (VMDisconnectedException _) {
                // The node was killed at the breakpoint.
            }
        }

        private synchronized void installRequests(String className) {
            ClassPrepareRequest request = machine.eventRequestManager().createClassPrepareRequest();
            request.addClassFilter(className);
            enableRequest(request);
            machine.classesByName(className).forEach(this::instrumentType);
        }

        private void instrumentType(ReferenceType type) {
            if (instrumentedTypes.add(type)) {
                List<Method> methods = type.methodsByName(method.substring(method.lastIndexOf('.') + 1));
                assertThat(methods).as("methods named %s", method).hasSize(1);
                BreakpointRequest request = machine.eventRequestManager()
                        .createBreakpointRequest(methods.getFirst().location());
                if (onlyThread != null) {
                    request.addThreadFilter(onlyThread);
                }
                enableRequest(request);
            }
        }

        private void enableRequest(EventRequest request) {
            request.putProperty(Breakpoint.class, this);
            request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
            request.enable();
            requests.add(request);
        }

        private synchronized void handleEvent(Event event, EventSet events) {
            try {
                if (!closed && !hit.isDone()) {
                    if (event instanceof ClassPrepareEvent prepared) {
                        instrumentType(prepared.referenceType());
                    } else if (condition.test(
                            new CallStack(((BreakpointEvent) event).thread().frames()))) {
                        requests.forEach(EventRequest::disable);
                        hit.complete(events);
                        return;
                    }
                }
            } catch (IncompatibleThreadStateException | RuntimeException | AssertionError failure) {
                hit.completeExceptionally(failure);
            }
            events.resume();
        }
    }
}
