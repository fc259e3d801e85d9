package dev.custody.transport;

import dev.custody.security.CertificateGrants;
import dev.custody.security.ChannelSecurity;
import io.netty.channel.Channel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Makes a transport act as it does with TLS, while a {@link RawPeer} can still read its frames. */
final class FakeChannelSecurity implements ChannelSecurity {
    final Queue<Channel> dialedChannels = new ConcurrentLinkedQueue<>();

    @Override
    public boolean isEncrypted() {
        return true;
    }

    @Override
    public void secureAcceptedChannel(Channel channel) {}

    @Override
    public void secureDialedChannel(Channel channel) {
        dialedChannels.add(channel);
    }

    @Override
    public CertificateGrants getPeerGrants(Channel channel) {
        return PLAIN.getPeerGrants(channel);
    }
}
