package dev.custody.security;

import io.netty.channel.Channel;

/** Protects the Netty channels of one port. Each method puts its handlers first in the channel's pipeline. */
public interface ChannelSecurity {
    /** For a node that listens only on loopback. */
    ChannelSecurity PLAIN = new ChannelSecurity() {
        @Override
        public boolean isEncrypted() {
            return false;
        }

        @Override
        public void secureAcceptedChannel(Channel channel) {}

        @Override
        public void secureDialedChannel(Channel channel) {}

        @Override
        public CertificateGrants getPeerGrants(Channel channel) {
            return CertificateGrants.ALL_GROUPS;
        }
    };

    boolean isEncrypted();

    void secureAcceptedChannel(Channel channel);

    void secureDialedChannel(Channel channel);

    /** Call it only once data has arrived through the handlers, which proves that the handshake has succeeded. */
    CertificateGrants getPeerGrants(Channel channel);
}
