# A verification after a reseed read the replaced copy

`FlippedBitIT` found a block still unreadable after a reseed. A pin lasts 60 s, and the reseed of an idle group stores the same snapshot ID in a new layer. Since
every digest call renews the pin, an existing pin was reused, and it still named the old layer. No release had the bug.

A pin whose layer differs from the chain's now counts as absent: the primary pins again, and a follower asks for a retry until it has applied that entry.
`ReplicaVerificationTest` covers it.
