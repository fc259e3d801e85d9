package dev.custody.lab.bench.storm.workload;

import java.util.List;

/** What the two sides of a group write during the cut, and the mirrored {@code baseWrites} that those writes edit. */
record Divergence(List<DiskWrite> baseWrites, List<DiskWrite> survivorWrites, List<DiskWrite> loserWrites) {}
