package dev.custody.control;

import dev.custody.transport.Message;

/** Tells the peer region which nodes this region has, so that added and moved nodes need no new pairing. */
public record PeerDirectoryMessage(RegionIdentity sender) implements Message {}
