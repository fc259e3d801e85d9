package dev.custody.lab.check.recording;

import java.net.URI;

/** A node's NBD server. */
record Gateway(String name, URI nbdUrl) {}
