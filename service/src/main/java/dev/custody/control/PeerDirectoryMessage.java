package dev.custody.control;

import dev.custody.model.Wire;
import dev.custody.transport.Message;

/** Tells the peer region which nodes this region has, so that added and moved nodes need no new pairing. */
@Wire(1)
public record PeerDirectoryMessage(@Wire(1) RegionIdentity sender) implements Message {}
