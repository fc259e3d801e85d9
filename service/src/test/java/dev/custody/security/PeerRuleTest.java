package dev.custody.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.cert.CertificateException;
import org.junit.jupiter.api.Test;

class PeerRuleTest {
    /** The witness takes the name from a request, and halts on an unchecked exception. */
    @Test
    void refusesAnInvalidRegionNameLikeAnyOther() {
        PeerRule rule = PeerRule.requireNodeOf(() -> "no name!");

        assertThatThrownBy(() -> rule.checkGrants(CertificateGrants.createForNode("north")))
                .isInstanceOf(CertificateException.class);
    }
}
