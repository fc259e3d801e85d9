package dev.custody.api.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.custody.model.ServerAction;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/groups/{name}/servers/{server}}. A declaration and a migration need {@code toNode}.
 *
 * @param instanceNumber that in the export names of a declared handover's target
 * @param ifDetached refuses the end of a handover while the side that it would fence is attached
 */
public record ServerChangeRequest(
        String requestId,
        ServerAction action,
        @Nullable String toNode,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long instanceNumber,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ifDetached) {
    public ServerChangeRequest(String requestId, ServerAction action, @Nullable String toNode) {
        this(requestId, action, toNode, null, false);
    }
}
