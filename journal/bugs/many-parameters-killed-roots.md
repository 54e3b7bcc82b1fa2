# Requests with many parameters killed the root

**Class:** crash. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** 300 exports at once, each with 9,900 unknown parameters in 48 KB, killed a root of 64 MiB.

**Cause.** Four times the encoded size was reserved. Each name also takes an entry in a map, a slice, and a place in two sorted lists.

**Fix.** Parameters, and the headers of a multipart body, are counted before they are parsed, and each reserves 256 bytes. The gate counts those of a URL too, for the routes that read no form.

**Test.** `TestReadingParametersTakesWhatWasReserved` in `internal/httpapi/params`.
