# How a command survives a node failure

## Problem

A killed node refuses connections at once, but a paused one accepts them and never answers. No single request timeout
separates that from a slow answer: `group diff` reads all diverged data, and applying 4,000 groups took 6.9 s.

## Design

The alternative, a timeout for each route, was not built: it must be long for those two, and they would then hang that
long on a frozen node. Instead the client asks whether the node is alive, separately from the request:

- It selects a node with `/v1/ready` probes that start 200 ms apart and overlap, so a frozen first endpoint costs 200 ms.
- While a response is outstanding it probes that node every second, and abandons the request when a probe gets no answer
  in 4 s. Every request is safe to resend.
- A stream uses a 20 s read timeout and resumes at its last verified offset. With the serving node paused in the middle, a
  512 MiB export took 24.9 s instead of 5.7 s, and was byte-identical.

A resend must not count as the operator's retry, which would restart a group that a crash interrupted before its point of
no return. The client therefore fixes the attempt number before the first send, and every resend carries it.

## What the first version got wrong

- It looked the request ID up once, and failed if the region did not answer. A takeover against a region without a
  ZooKeeper quorum showed that every node then answers 503, as it would during the election that follows one node's
  failure. Job lookups now wait up to 15 s while any node responds, and still fail at once when none does.
- `resync` exited with 0 when a group split again while it waited. It now does so only if the group was already done
  before the command, which is the replay of an old request.
- Errors in a group file's values named the group and the field but not the line. Running 143 re-saved variants of the
  four kinds of input file found that, along with raw escape sequences in messages, an empty `token_file` reported as a
  directory, and no-break spaces reported as a wrong structure. It found no silent misread.
