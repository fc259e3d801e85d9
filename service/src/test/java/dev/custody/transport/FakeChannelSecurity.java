package dev.custody.transport;

import dev.custody.security.CertificateGrants;
import dev.custody.security.ChannelSecurity;
import io.netty.channel.Channel;

/** Makes a transport act as it does with TLS, while a {@link RawPeer} can still read its frames. */
final class FakeChannelSecurity implements ChannelSecurity {
    @Override
    public boolean isEncrypted() {
        return true;
    }

    @Override
    public void secureAcceptedChannel(Channel channel) {}

    @Override
    public void secureDialedChannel(Channel channel) {}

    @Override
    public CertificateGrants getPeerGrants(Channel channel) {
        return PLAIN.getPeerGrants(channel);
    }
}
