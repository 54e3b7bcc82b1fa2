# A store that wants equal parts refused a table's copy of a night

**Class:** sound work refused. **State:** fixed.

**Found by** an independent tester (a model), with a proxy that follows Cloudflare R2's documents.

**How it showed.** A night with small row groups and many label columns never got into its table.

**Cause.** The table's file is the night's, which the store copies as one part, and then a new footer. A footer of over 8 MiB went up in two parts. R2 wants all parts but the last to have one size, and the last to be no larger. The model of a store in the tests could not copy a part, so no test had met that rule here.

**Fix.** The footer is always one part. If it is larger than the file, the copy passes through the client. That holds for every store, since R2 behind another name cannot be recognised.
The copy also passes through the client if a store answers 501 to the copy of a part.

**Test.** `TestAStoreExtendsAFileOrLeavesThatToTheCaller` in `internal/base/objects`.
