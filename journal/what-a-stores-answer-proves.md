# What a store's answer proves

The client of S3 took a status for the result. That held on SeaweedFS, the only store in the tests. A proxy that spoiled single requests, MinIO, and the documents of other stores showed three ways in which it does not:

- **A 200 may be empty.** S3 sends the status before it has joined an upload's parts, and a gateway may end that answer early. AWS's library then returns an empty result and no error. An export exited with 0 and named a file that did not exist.
- **A 4xx may pass:** `OperationAborted`, an expired token, KMS's throttling, a wrong clock, a bit that flipped in the request.
- **An error inside a 200 may be final.** The library makes each a 500, so a lost upload blocked its prefix.

We played ten such answers against ten kinds of request, once each. On commit 3d8839f, 65 of the 100 gave an error or a wrong result. Now none does.

| Option | For | Against | |
|---|---|---|---|
| The library's retryer | No code | Parts go without the library, so there would be two policies. It takes an empty 200 for success too. | Not built |
| A longer list of codes that pass | Small | A damaged request can draw any code, and each store has its own. | Kept for codes that deserve the whole `--retry-for` |
| **Each request needs its result, and a final refusal must come three times** | Needs no list to be whole | A true refusal costs two more requests, and about 60 ms. | Built |

A result is a whole XML document, an ETag, a 204, or the range that was asked for. A listing that says it goes on must say where. Only four codes mean that an upload is lost, whatever their status, and only if the object at its key is not that upload's.

A part's ETag is compared with its MD5. Under KMS it is no MD5, so it counts as damaged only if half of it matches. `ListParts` checks the rest before a commit. A store that answers that with 501, or credentials without the right, pass: the manual did not ask for that right before.

## Where stores differ

| Difference | Choice | Rejected |
|---|---|---|
| Ceph finds no match for its own quoted ETag | After a 412, look at the object. If the ETag holds, try it bare, and keep that form. | A setting: nothing would point to it. |
| R2 wants all parts but the last equal | A checkpoint sends no short part. It comes just after a part's end, and the rest lies in the record. Parts grow only after 48 GB, and never on R2. | Refusing single files on R2. |
| A slow store | Each timeout doubles the silence that the next try allows. Completing gets ten minutes. | One long timeout: a dead connection would cost as much. |
| A wrong clock | Sign by the `Date` of the store's answers. | The library's correction, which leaves presigned parts out. |
| Google's store, and directory buckets | Refused by name, before any request. | A probe: by their documents it would end in a bare 403, or pass and leave the parts to fail. |
| A policy that demands encryption headers | Two variables, beside AWS's own. | Only saying so. |

MinIO applies such a policy to parts too, which carry no such header. There the bucket's default encryption is the way.

Amazon S3, Ceph and R2 were not run. The store in memory plays their documented answers, and runs the same test as SeaweedFS and MinIO, so that it is known to agree with real ones where they can be compared.
