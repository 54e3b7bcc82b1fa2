# Six messages misled their readers

**Class:** promise. **State:** fixed.

**Found by** running the manual's commands. No data or answer was wrong.

| How it showed | Cause, and fix | Test |
|---|---|---|
| `limitk` and `limit_ratio` advised `--enable-feature`, which Sluice lacks. | Prometheus's parser refused them. Now the compiler does. | `TestEveryWordOfTheParserIsAnsweredOrRefused` |
| `sluice verify FOLDER` printed several trailers without their paths. | Standard error now names each path. Standard output is unchanged, for scripts. | `TestVerifyTakesAFolderOfSeveralJobs` |
| An import with a conflict gave its count three times, and never named `--replace`. | Three layers each added a count. The server now gives one, and import puts its own total in that one's place. | `TestImportReplaces` |
| A request without a valid token had the `errorType` "internal". | Prometheus has no type for that. It is now "unauthorized". | `TestARefusalComesInTheEnvelopeOfItsRoute` |
| During a sound split, a new node said that it "empties its disk". | Until its first sync, its log is blank and names no voters, so it took itself for a replaced node. The status now consults the layout too. | `TestNoHeirSaysThatItEmptiesItsDisk` |
| A drained replica called itself fenced, and said that it waited for that to end. | A drain takes a voter out by fencing it. The status now names the node that takes its seat. | `TestADrainedReplicaDoesNotCallItselfFenced` |
