# Single sign-on

## Problem

Tokens were static, in a file on every node. A firm with many teams removes a person at its identity provider, and expects that to end the access. But the provider may be
in the region that is lost, so it must never be needed for a recovery.

## Options

| Question | Options | Choice |
|---|---|---|
| The flow | An authorization code needs a redirect URL for each of 128 nodes and each name under which one is reached, and a local listener for the CLI. The device grant needs neither | The device grant, for both clients |
| Who talks to the provider | Each client: two implementations, a browser library, and CORS and a wider content security policy for the provider. Or the node | The node relays, with the Nimbus SDK. The clients only poll two routes |
| The bearer token | A session of our own needs a store, and so a quorum, or a key that lets one region issue the other's tokens. Access tokens have no standard format | The ID token, verified on each request, as Kubernetes does |
| Long commands | Accepting an expired ID token breaks the specification | The clients renew at half of the lifetime. The CLI locks its file, because a provider may revoke a login whose refresh token is used twice |
| The configuration | The node's file needs a restart | The `tokens_file`, which is reread, and is the same on all nodes |

## Costs and limits

- Two routes need no token and cause calls to the provider. At most 8 run at once, with a timeout of 3 s, and their bodies have 16 KiB.
- A device code can be phished, like any. The provider's confirmation page is the defence.
- A viewer of all groups who operates some sees only those. One role with one list of groups is all that a caller has, and the narrower one is safe.
- The test's provider is `oidc-provider` 8.8.1. No other was tried.
