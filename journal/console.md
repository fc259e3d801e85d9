# The console

## Problem

An operator has to compare both sides of 600 groups, often while the link is still cut. A node's API speaks only for its own
region.

## Where the two regions' views are merged

| Option | Consequence |
|---|---|
| The serving node proxies to the peer over the link | Blind to one side during a cut, and the page dies with its node. Not built |
| The browser calls both regions, as the CLI does | Chosen. It needs the peer's API addresses, CORS, and a route from the browser to both regions |

The addresses travel with the link addresses, which nodes already exchange every 2 s. The cost is that the merge of two
statuses and the plan's totals exist in both Java and JavaScript. Whether a row may act is still decided only by the regions.

CORS allows every origin. A list of the nodes' origins would break a console opened through a DNS alias or a load balancer,
and would protect nothing while the only credential is a header that the page sets itself.

The last answer of a silent region is left out of the merge. Combined with the other region's current answer, an old
`protected` from the active side would have been shown as current.

## Rendering

Preact comes from a WebJar, with an import map and no bundler, so that building needs only Maven. Tables keep 50 rows in the
document, and filter and sort all groups on each render. At 4,000 groups and a load average of about 100, the first run took
30 to 122 ms from an input to its frame, so virtual scrolling and indexes were not tried.

## Mistakes

- The history drawing assumed that events carry the job's action, `resync`. They carry the group's, `stand_down`, so the
  loser stayed active in the drawing. The browser test caught it; the generated types could not, as the field is a string.
- "Older events" first paged the audit trail by time. The trail is in the order of recording, so that could skip events. It now
  keeps a cursor for each region.
- Over an emulated 200 Mb/s link, the review promised under 1 s for a transfer of about 15 s, and link use showed 2%. Both are
  relative to the nodes' `link_rate`, which a local cluster leaves at its default. The review now says "configured link rate".
- The confirmation first read "Stop the servers on the side that stands down", which in the screenshot looked like an option.
