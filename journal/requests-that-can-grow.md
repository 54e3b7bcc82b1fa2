# Requests that can grow

## The problem

In the first release a request between nodes was its fields in a fixed order, and a link needed the same protocol version at both ends. So any new field meant stopping all 2,841 nodes.
Each field was also written twice, in the struct and in a codec. Two features that need new fields were next: PromQL plans, and edits.

## The encoding

| Option | Verdict |
|---|---|
| The old codec, with a tag before each field | Each field is still written twice, and we keep 100 lines of plumbing. |
| JSON | It replaces bytes that are not UTF-8, which label values may hold. |
| `gob` | It describes the type again in each message, unless a connection keeps an encoder. |
| Protobuf | A schema, generated types, and code that copies between them and ours: each field three times. |
| **CBOR with numbered fields** (`fxamacker/cbor`) | One struct tag for each field. Chosen. |

Only the last was built. Small queries on the full tree send about 2,000 requests each, and it costs them about 7% more CPU, as [measured here](mechanisms-that-earn-their-place.md#side-by-side).

## Unknown fields are refused

Protobuf's habit is to ignore a field that it does not know. Here that would be a wrong answer: a leaf that ignored a PromQL plan would send raw samples. So a field that is zero is not sent,
and a node refuses a field that it does not know, as unavailable. During an upgrade, old kinds of query run anywhere, and new kinds move to a spare that has been upgraded, or fail with a clear error.

The price is that a new field must not be set on every request. We considered a second kind of field, a hint that may be ignored, and left it out until something needs one.

Answers grow by the same rule: a child sends a new kind of record only if a field asks for it.

## Versions

A change to the messages themselves needs a version. Each end names a range, and the listener answers with the newest that both speak. Nothing reads that number yet, since there is only one version,
but it must be on the wire one release before it is needed. Nodes no longer speak the first release's version, so the upgrade from the first release is the last that stops every node.
