# Limits on request memory and descriptors

## Problem

The API limited one body to 32 MiB and nothing else. Two bodies of `{},{},...` halted a node with a 2 GiB heap, because the
audit trail parsed each into a tree and the route parsed it again. No port limited its connections, and a failed `open` in
storage halts the node.

## Memory

Retained heap, measured with compact object headers after a full collection, in MiB:

| Body | Bytes | Tokens | Records | Tree | Charge |
|---|---|---|---|---|---|
| 1 million `{}` | 2.9 | 2.0 million | 43 | 74 | 131 |
| 1 million `"a"` | 3.8 | 1.0 million | 43 | 58 | 72 |
| A map of 1 million short strings | 10.4 | 2.0 million | 116 | 131 | 153 |
| 4,000 groups, 32,000 servers, 64,000 disks | 4.9 | 0.95 million | 22 | 47 | 73 |

| Option | Verdict |
|---|---|
| A smaller body limit | Refuses files of 40,000 groups that applied before, and bounds no sum |
| A charge per byte | The records take 4.5 to 15 times the bytes, so a safe factor overcharges real files |
| A charge by `Content-Length` | A header alone would hold the memory, and a chunked body has none |
| **3 bytes per byte received, and 64 per token from a streaming pass** | Chosen. The audit trail now streams too, which removed the tree |

Waiting for memory while holding some can deadlock, so the excess is refused. Two large bodies that arrive together can
therefore both get 503. The node reads the rest of a refused body, because common clients read no response before they have sent it.

Bodies were only half of the problem: a listing of 4,000 groups has no body and holds megabytes. Calls to groups and
responses are charged as well, until Jetty has sent the response. Those charges are estimates, and `bugs/api-undercharges-group-details.md` corrects one.

## Descriptors

Refusing new connections at a limit would let idle sockets without a certificate lock out real nodes. The oldest connection
that is still in its handshake is closed instead. Authenticated nodes are not counted, because their number follows the
regions' sizes and the link's stripes, and no fixed share suits both 4,096 descriptors and 64 nodes. `bugs/connections-without-credentials-fill-limits.md`
covers the ports of Jetty and ZooKeeper.
