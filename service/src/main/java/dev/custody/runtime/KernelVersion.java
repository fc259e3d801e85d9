package dev.custody.runtime;

import java.util.Arrays;
import java.util.regex.Pattern;

/** The release of the running Linux kernel. */
public final class KernelVersion {
    private static final Pattern SEPARATOR = Pattern.compile("\\D+");

    private KernelVersion() {}

    public static boolean isAtLeast(int major, int minor) {
        int[] version = SEPARATOR
                .splitAsStream(System.getProperty("os.version"))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        return Arrays.compare(version, new int[] {major, minor}) >= 0;
    }
}
