# Explicit wire and stored formats

## Problem

A message's tag was a checksum of its Java record and field names. Any rename or new field made two builds refuse each
other, although releases are installed by rolling restart. Stored CBOR used Java identifiers as its keys, so a rename would
have made released data unreadable, and no test would have noticed.

## Options for messages

| Option | Verdict |
|---|---|
| Classes generated by `protoc` | Not built. About 130 records would be declared twice, with a mapping between them, or the protocol code would lose records, sealed switches and nullness checks. `ByteString` copies each block array once more unless it is aliased to a pooled buffer |
| Jackson CBOR for control messages, fixed layouts for data | Not built. Jackson had been removed from this path for its allocation (write-path.md), and it makes two encodings. A storm sends 4,000 groups' reports through it |
| The Protocol Buffers encoding through `CodedInputStream` and `CodedOutputStream`, bound to the records by `@Wire` numbers | Chosen. The library does the parsing, the limits and the skipping of unknown fields. Large arrays are still referenced, not copied |

The binding is about as long as the codec that it replaces, so this removed no code. A nullable list has no encoding in
Protocol Buffers; the one that existed became a record. A message that is cut between two fields is valid, so the recovery
port, which had no framing, gained a length.

An unknown record drops one message and keeps the connection. Closing it would let one new feature stop every group on that shard.

## Stored names

`@JsonProperty` was not usable: several records are also API JSON, where an explicit name overrides snake_case. `@Stored` is read
only by the CBOR mapper, which refuses a field without one. The names equal the identifiers of 0.1.0, so no byte changed.

## What went wrong

- The naming strategy first threw for `UUID`, whose getters Jackson inspects before it picks a scalar serializer.
- Two branches each took the next free request number. They merged without a conflict, and no node started. `WireSchemaTest` now
  builds the codec, so a unit test fails instead.

## Failpoints

The crash tests named private methods and local variables in strings, for a debugger. Options for the replacement:

| Option | Verdict |
|---|---|
| An HTTP endpoint, as etcd has | A production node would contain a way to hold its threads |
| A handler injected through constructors | It would pass through about ten classes of three packages that never use it |
| An enum whose handler is named by a JVM option | Chosen. The only handler is a test class, and it is driven by files, so there is no port at all |

One trigger file per failpoint was wrong: the flapping-link test holds the same failpoint in both regions at once, and the second
file replaced the first. Each hold now has its own.
