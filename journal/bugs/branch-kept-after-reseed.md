# A reseed left the survivor's branch as a backup

The simulator found a `peer_branch` backup that no request explained. Nothing was lost, but its space was never returned.

The first guess was the copy of a recovery point during the split, because that operation was new. A print at the decision disproved it. The branch was kept 22 s
after a reseed, on the first fresh answer after several crashes and a cut. By then the survivor had mirrored a later snapshot and dropped the branch's. A source that
no longer lists a snapshot may have lost it, so the branch was kept.

The reseed's own check is already a fresh answer that lists the snapshot, so the branch is now discarded there. `ReseedTest` drops all later queries.
