package dev.custody.group.rpc;

/** The destination of a call. A message sent on one route may have been lost once the route is another. */
record CallRoute(String nodeName, long term, long connectionGeneration) {}
