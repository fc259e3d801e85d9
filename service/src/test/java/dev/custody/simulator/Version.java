package dev.custody.simulator;

/**
 * The content of all of a group's disks after some write. Versions form a tree that branches at each split. No two have
 * the same content, so an image that is read identifies its version, and one that matches none is torn or corrupt.
 */
final class Version {
    private final int number;
    private final Version parent;
    private final byte[] image;
    private long acknowledgedMillis = Long.MAX_VALUE;

    Version(int number, Version parent, byte[] image) {
        this.number = number;
        this.parent = parent;
        this.image = image;
    }

    int getNumber() {
        return number;
    }

    byte[] copyImage() {
        return image.clone();
    }

    void acknowledge(long timeMillis) {
        acknowledgedMillis = Math.min(acknowledgedMillis, timeMillis);
    }

    /** Returns whether this version holds the writes of {@code other}, or later writes to the same bytes. */
    boolean includes(Version other) {
        Version version = this;
        while (version.number > other.number) {
            version = version.parent;
        }
        return version.number == other.number;
    }

    Version findCommonAncestor(Version other) {
        Version version = this;
        while (!other.includes(version)) {
            version = version.parent;
        }
        return version;
    }

    /** Returns the newest version of this one's history that was acknowledged before {@code timeMillis}. */
    Version findAcknowledgedBefore(long timeMillis) {
        Version version = this;
        while (version.parent != null && version.acknowledgedMillis >= timeMillis) {
            version = version.parent;
        }
        return version;
    }

    @Override
    public String toString() {
        return "version " + number + (parent == null ? "" : " (parent " + parent.number + ")");
    }
}
