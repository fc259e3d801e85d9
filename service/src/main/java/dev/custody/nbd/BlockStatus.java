package dev.custody.nbd;

import dev.custody.group.rpc.GroupReply;
import java.util.ArrayList;
import java.util.List;

/** One descriptor of a {@link MetaContext}. A hole reads as zeroes or, in a dirty bitmap, is unchanged. */
record BlockStatus(long length, boolean hole) {
    /** Describes the prefix of the requested range that {@code allocation} covers, merging adjacent data ranges. */
    static List<BlockStatus> describeAllocation(long offset, long length, GroupReply.Allocation allocation) {
        long endOffset = Math.min(offset + length, allocation.endOffset());
        List<BlockStatus> descriptors = new ArrayList<>();
        long position = offset;
        for (GroupReply.ByteRange range : allocation.dataRanges()) {
            long dataStart = Math.clamp(range.offset(), position, endOffset);
            long dataEnd = Math.clamp(range.offset() + range.length(), dataStart, endOffset);
            appendDescriptor(descriptors, dataStart - position, true);
            appendDescriptor(descriptors, dataEnd - dataStart, false);
            position = dataEnd;
        }
        appendDescriptor(descriptors, endOffset - position, true);
        return descriptors;
    }

    private static void appendDescriptor(List<BlockStatus> descriptors, long length, boolean hole) {
        if (length > 0) {
            boolean extendsLast =
                    !descriptors.isEmpty() && descriptors.getLast().hole() == hole;
            descriptors.add(new BlockStatus(
                    length + (extendsLast ? descriptors.removeLast().length() : 0), hole));
        }
    }
}
