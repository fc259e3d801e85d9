package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.control.Region;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.model.Placement;
import dev.custody.security.GroupPatterns;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups that the token of the current thread's request allows. Lists omit the others, and naming one is forbidden. */
final class CallerScope {
    /** Any other route acts on the whole region, so a new one is closed to limited tokens until it is listed here. */
    private static final Pattern LIMITED_ROUTES = Pattern.compile(
            "/v1/(caller|change-count|openapi.yaml|region|status|nodes|drills|servers|attachments|audit|reports/r[pt]o|groups(/query|/apply|/\\{name}.*)?|(backups|jobs)(/.*)?)");

    private static final ScopedValue<GroupPatterns> GROUPS = ScopedValue.newInstance();

    private CallerScope() {}

    static void runRequest(GroupPatterns groups, Route route, Context context, Handler handler) throws Exception {
        if (!groups.allowsAllGroups() && !LIMITED_ROUTES.matcher(route.path()).matches()) {
            throw createError(groups, "this request concerns the whole region");
        }
        ScopedValue.where(GROUPS, groups).call(() -> {
            checkGroup(context.pathParamMap().get("name"));
            handler.handle(context);
            return context;
        });
    }

    /** For a check that must read other teams' groups. Its result must not reach the caller. */
    static <T> T readAllGroups(Supplier<T> read) {
        return ScopedValue.where(GROUPS, GroupPatterns.ALL).call(read::get);
    }

    static GroupPatterns getGroups() {
        return GROUPS.orElse(GroupPatterns.ALL);
    }

    static boolean allowsGroup(String groupName) {
        return getGroups().allowsGroup(groupName);
    }

    static void checkGroup(@Nullable String groupName) {
        if (groupName != null && !allowsGroup(groupName)) {
            throw createError(getGroups(), "this request names group \"%s\"".formatted(groupName));
        }
    }

    /** A job without groups belongs to its submitter. */
    static boolean allowsJob(JobDefinition job, String callerName) {
        return allowsGroupsOf(job)
                && (!job.groups().isEmpty()
                        || getGroups().allowsAllGroups()
                        || job.operator().equals(callerName));
    }

    static boolean allowsGroupsOf(JobDefinition job) {
        return streamGroupNames(job).allMatch(CallerScope::allowsGroup);
    }

    static boolean allowsAnyGroupOf(JobDefinition job) {
        return streamGroupNames(job).anyMatch(CallerScope::allowsGroup);
    }

    private static Stream<String> streamGroupNames(JobDefinition job) {
        return Stream.concat(
                job.groups().stream().map(JobDefinition.Group::name),
                Stream.ofNullable(job.parameters().target().newGroup()));
    }

    static void checkJob(JobDefinition job) {
        if (!allowsGroupsOf(job)) {
            throw createError(getGroups(), "job \"%s\" has others".formatted(job.requestId()));
        }
    }

    static List<Placement> listPlacements(Region region) {
        return region.listPlacements().stream()
                .filter(placement -> allowsGroup(placement.groupName()))
                .toList();
    }

    private static ApiException createError(GroupPatterns groups, String problem) {
        return new ApiException(
                ApiError.Code.FORBIDDEN,
                "the token is limited to the groups %s, and %s".formatted(groups.patterns(), problem));
    }
}
