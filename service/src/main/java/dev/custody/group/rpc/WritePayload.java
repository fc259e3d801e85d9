package dev.custody.group.rpc;

import org.jspecify.annotations.Nullable;

/** The data of an unanswered write, which its owner may move out of memory while it is not being sent. */
public interface WritePayload {
    int getLength();

    /** Returns the data, which stays in memory until {@link #releaseData}; or null, and runs {@code onLoaded} later. */
    byte @Nullable [] tryAcquireData(Runnable onLoaded);

    void releaseData();

    /** Returns a payload that is always in memory. */
    static WritePayload wrapData(byte[] data) {
        return new WritePayload() {
            @Override
            public int getLength() {
                return data.length;
            }

            @Override
            public byte[] tryAcquireData(Runnable onLoaded) {
                return data;
            }

            @Override
            public void releaseData() {}
        };
    }
}
