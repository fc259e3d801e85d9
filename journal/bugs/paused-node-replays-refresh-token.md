# A paused node replays a refresh token, and the provider revokes the login

- **Found by** a model tester, with `paused_node_replays_refresh_token`.
- **Symptom.** A renewal timed out at a paused node, and another node renewed the login. The first node resumed and relayed its request, and the provider took that for a stolen token.
- **Cause.** The console and the CLI sent the refresh token to the node that they had last used, whatever had happened to it since.
- **Fix.** Both probe the node first, so one that is already paused gets no token.
- **Cost.** One more request for each renewal. A node that stops between the probe and its answer can still cause a second use, and the operator must then sign in again. No client can tell whether such a node has relayed the token.
- **Tests.** `LoginFileTest`, and `login-renewal.test.js`.
