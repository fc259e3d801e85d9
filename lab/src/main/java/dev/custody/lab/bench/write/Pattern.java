package dev.custody.lab.bench.write;

/**
 * What one client does to its disk.
 *
 * @param maxRequestsPerSecond 0 for no limit
 */
record Pattern(boolean isWrite, Order order, int requestBytes, int queueDepth, int maxRequestsPerSecond) {
    enum Order {
        SEQUENTIAL,
        UNIFORM,
        ZIPF
    }

    static final double ZIPF_EXPONENT = 1.1;

    static final Pattern RANDOM_WRITE = new Pattern(true, Order.UNIFORM, 4 << 10, 32, 0);
    static final Pattern RANDOM_READ = new Pattern(false, Order.UNIFORM, 4 << 10, 32, 0);
    static final Pattern DEPTH8_READ = new Pattern(false, Order.UNIFORM, 4 << 10, 8, 0);
    static final Pattern DEPTH1_WRITE = new Pattern(true, Order.UNIFORM, 4 << 10, 1, 0);
    static final Pattern DEPTH1_READ = new Pattern(false, Order.UNIFORM, 4 << 10, 1, 0);
    static final Pattern SEQUENTIAL_WRITE = new Pattern(true, Order.SEQUENTIAL, 1 << 20, 16, 0);
    static final Pattern SEQUENTIAL_READ = new Pattern(false, Order.SEQUENTIAL, 1 << 20, 16, 0);
    static final Pattern SKEWED_WRITE = new Pattern(true, Order.ZIPF, 4 << 10, 32, 0);
    static final Pattern LIGHT_WRITE = new Pattern(true, Order.UNIFORM, 4 << 10, 1, 100);
    static final Pattern FILL = new Pattern(true, Order.SEQUENTIAL, 1 << 20, 4, 0);
    static final Pattern VERIFICATION = new Pattern(false, Order.SEQUENTIAL, 1 << 20, 4, 0);
}
