package dev.custody.transport;

/** The region IDs at the two ends of a transport's connections. They are equal for traffic within a region. */
record RegionIds(String local, String remote) {}
