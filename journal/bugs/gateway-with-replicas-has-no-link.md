# A node restarted with `storage: false` led groups that it could not mirror

- **Found by** an independent, model-run test of maintenance and upgrade.
- **Symptom.** Its groups were `peer_unreachable` with the link up, and their lag passed the RPO.
- **Cause.** The region announced only the link addresses of storage nodes.
- **Fix.** It also announces each node that a placement names.
- **Tests.** `MaintenanceTest.announcesLinkAddressOfGatewayOnlyWhileItHoldsReplicas`.
