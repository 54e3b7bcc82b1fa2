# Bugs

Each bug has a file: who found it, how it showed, its cause, its fix, and the test that shows it. 85 are open in whole or in part, and 1,036 are fixed or closed.

## Open

- [A copy of a cluster loses its archived days](a-copy-loses-its-archived-days.md) (loss)
- [A correction in the wrong zone overwrote its neighbours](a-correction-in-the-wrong-zone-overwrote-its-neighbours.md) (loss)
- [A few sums replaced readings](a-few-sums-replaced-readings.md) (lost data)
- [A later layout undid a return to copies](a-later-layout-undid-a-return-to-copies.md) (loss)
- [A loss that no disk and no query server remembers goes unnoticed](a-loss-that-nobody-remembers.md) (loss)
- [A map that forgets a fresh record](a-map-that-forgets-a-fresh-record.md) (loss)
- [A read error hides a damaged store from an override](a-read-error-hides-a-damaged-store-from-an-override.md) (loss)
- [A running restore replaces a later write](a-running-restore-replaces-a-later-write.md) (loss)
- [A stopped spare loses what its overridden disk needs](a-stopped-spare-loses-what-its-overridden-disk-needs.md) (loss)
- [An edit erased a write that waited in the leader](an-edit-erased-a-write-that-waited-in-the-leader.md) (loss)
- [An override of damage can still drop or change sound samples](an-override-of-damage-can-still-drop-sound-samples.md) (loss)
- [An override of damage drops confirmed writes of version 4](an-override-of-damage-drops-confirmed-writes-of-version-4.md) (loss)
- [Notaries that were dismissed in their absence vouched for an old disk](dismissed-notaries-vouched-for-an-old-disk.md) (loss)
- [Readings that repeat pass for sums](readings-that-repeat-pass-for-sums.md) (loss)
- [A given-up replica vouches for an old disk](a-given-up-replica-vouches-for-an-old-disk.md) (wrong answer)
- [A line without a time is saved twice if it is retried](a-line-without-a-time-is-saved-twice.md) (wrong answer)
- [A meter without a sample in the range gets no warning](a-meter-without-a-sample-in-the-range-gets-no-warning.md) (wrong answer)
- [A read of later times names no override](a-read-of-later-times-names-no-override.md) (wrong answer)
- [A server forgets what an absent root recorded for it](a-server-forgets-what-an-absent-root-recorded.md) (wrong answer)
- [An unconfirmed export stays with a cut-off site](an-unconfirmed-export-stays-with-a-cut-off-site.md) (wrong answer)
- [An unconfirmed read prefers a given-up disk](an-unconfirmed-read-prefers-a-given-up-disk.md) (wrong answer)
- [Both sides of an override answer until they meet](both-sides-of-an-override-answer-until-they-meet.md) (wrong answer)
- [Empty cells passed for a long day's last hour](empty-cells-passed-for-a-long-day.md) (wrong answer)
- [Former placers can form a quorum](former-placers-can-form-a-quorum.md) (wrong answer)
- [Sums without a manifest pass for raw samples](sums-without-a-manifest-pass-for-raw-samples.md) (wrong answer)
- [The planners' recipes lost energy, and counted moved meters twice](the-recipe-for-registers-lost-energy.md) (wrong answer)
- [A chunk without its ends needs the bucket](a-chunk-without-its-ends-needs-the-bucket.md) (hang)
- [A follower whose seals fail confirms more than a full disk lets it apply](a-follower-whose-seals-fail-confirms-too-much.md) (hang)
- [A full disk keeps the segment of a deleted replacement](a-full-disk-keeps-a-deleted-replacement.md) (hang)
- [A hung disk holds up an unconfirmed read](a-hung-disk-holds-up-an-unconfirmed-read.md) (hang)
- [A leader on a slow link stayed, just after a follower's link had been slow](a-mended-link-stays-slow-for-seconds.md) (hang)
- [A named edit can cut a ticketed one short](a-named-edit-cuts-a-ticketed-one-short.md) (outage)
- [A new voter that the map never heard of](a-new-voter-that-the-map-never-heard-of.md) (hang)
- [A pair cannot recover through the third site](a-pair-cannot-recover-through-the-third-site.md) (hang)
- [A read error at a start can set sound logs aside](a-lasting-read-error-sets-sound-logs-aside.md) (hang)
- [A restart beside a dead replica needs the map](a-restart-beside-a-dead-replica-needs-the-map.md) (hang)
- [A slow link beside a fence stops writes](a-slow-link-beside-a-fence-stops-writes.md) (hang)
- [An override right after another can lose its seed](an-override-right-after-another-can-lose-its-seed.md) (hang)
- [Behind a proxy, lists and eval have no heartbeats](behind-a-proxy-lists-and-eval-have-no-heartbeats.md) (hang)
- [Failures that nobody has explained yet](failures-that-nobody-has-explained.md) (hang)
- [Forty sums at once got no answer](forty-sums-at-once-got-no-answer.md) (hang)
- [nginx stays with a frozen root](nginx-stays-with-a-frozen-root.md) (hang)
- [Notaries stopped shards that would have gone on without them](notaries-stopped-shards-that-would-have-gone-on.md) (outage)
- [One stuck shard holds up a growth](one-stuck-shard-holds-up-a-growth.md) (hang)
- [Two moves still stall](two-moves-still-stall.md) (hang)
- [Two sound replicas wait for the third](two-sound-replicas-wait-for-the-third.md) (hang)
- [Waits that the design still has](waits-that-the-design-still-has.md) (hang)
- [A cut-off root can still have the last word for plain clients](a-cut-off-root-can-still-have-the-last-word.md) (promise)
- [A cut-off root fails its small queries](a-cut-off-root-fails-its-small-queries.md) (promise)
- [A frozen leaf holds up its spare's verdict](a-frozen-leaf-holds-up-its-spares-verdict.md) (promise)
- [A join is told to retry for ever](a-join-is-told-to-retry-for-ever.md) (promise)
- [A large shard held writes for ten seconds](a-large-shard-held-writes-for-ten-seconds.md) (promise)
- [A live series that lagged could not be deleted](a-live-series-that-lagged-could-not-be-deleted.md) (promise, in no release)
- [A longer path passes for a queue](a-longer-path-passes-for-a-queue.md) (promise)
- [A lost last block in two logs stops the shard](a-lost-last-block-in-two-logs-stops-the-shard.md) (promise)
- [A lost machine cost a task one timeout for each of its replicas](a-lost-machine-costs-a-timeout-for-each-replica.md) (promise)
- [A night tries every server of a cut-off site](a-night-tries-every-server-of-a-cut-off-site.md) (promise)
- [A partial answer over some days drops a sound shard](a-partial-answer-over-some-days-drops-a-sound-shard.md) (promise)
- [A partial eval stays with a cut-off root](a-partial-eval-stays-with-a-cut-off-root.md) (promise)
- [A rebuilt map reports a loss in a whole shard](a-rebuilt-map-reports-a-loss-in-a-whole-shard.md) (promise)
- [A removed machine blocks `machine add`](a-removed-machine-blocks-machine-add.md) (promise)
- [A row of splits keeps senders behind](a-row-of-splits-keeps-senders-behind.md) (promise)
- [A second missing shard gets no wait](a-second-missing-shard-gets-no-wait.md) (promise)
- [A split on slow disks fails writes](a-split-on-slow-disks-fails-writes.md) (promise)
- [A stopped shard stopped the root that recorded for another](a-stopped-shard-stopped-a-stand-in.md) (promise, in no release)
- [A trickle of handovers slows all writes](a-trickle-of-handovers-slows-all-writes.md) (promise)
- [An added node could not change its address](an-added-node-could-not-change-its-address.md) (promise)
- [An export can go inside a table](an-export-can-go-inside-a-table.md) (promise)
- [An old disk can be kept for nothing](an-old-disk-can-be-kept-for-nothing.md) (promise)
- [Beside a cut link, the wait for shards multiplies](beside-a-cut-link-the-wait-for-shards-multiplies.md) (promise)
- [Cancellation and memory have remaining gaps](cancellation-and-memory-have-remaining-gaps.md) (promise)
- [Exports with long queries locked small queries out](long-plans-locked-small-queries-out.md) (sound work refused)
- [Gateways' writes wait for slow readers](gateways-writes-wait-for-slow-readers.md) (promise)
- [nginx sends withdrawals to a frozen root](nginx-sends-withdrawals-to-a-frozen-root.md) (promise)
- [One expired point has all reported as rejected](one-expired-point-has-all-reported-as-rejected.md) (promise)
- [One late ping keeps a slow leader](one-late-ping-keeps-a-slow-leader.md) (promise)
- [Probes of InfluxDB's clients need a token](probes-of-influx-clients-need-a-token.md) (promise)
- [Short stalls and stray files remain](short-stalls-and-stray-files-remain.md) (promise)
- [Slow readers of sums fill a leaf](slow-readers-of-sums-fill-a-leaf.md) (sound work refused)
- [Small frames overfill a slow link](small-frames-overfill-a-slow-link.md) (promise)
- [Some bulk work still delays writes](some-bulk-work-still-delays-writes.md) (promise)
- [The empty filters of vmauth fail every request](the-empty-filters-of-vmauth-fail-every-request.md) (promise)
- [The first crowd of small queries is slow](the-first-crowd-of-small-queries-is-slow.md) (promise)
- [Too few spares leave a shard weaker](too-few-spares-leave-a-shard-weaker.md) (promise)
- [True means and peaks are refused](true-means-and-peaks-are-refused.md) (sound work refused)

## Fixed

### Lost data

- [`--keep 35` removed every backup older than 35 seconds](keep-took-a-bare-number-for-seconds.md)
- [`--keep 6m` removed six months of backups](keep-took-months-for-minutes.md)
- [`--keep` forgot the disks in `overridden`](keep-forgot-overridden-disks.md)
- [`--keep` removed the last copy of what was deleted a moment ago](keep-removed-a-deletion-of-a-moment-ago.md)
- [`--keep` trusted a replica whose disk hung](keep-trusted-a-replica-whose-disk-hung.md)
- [`--table-keep 6m` and `--keep-local 6m` meant six minutes](six-months-to-keep-were-six-minutes.md)
- [`delete` removed more than it had counted, beside a retention cutoff](delete-does-not-count-hidden-days.md)
- [`init` deleted a running spare's map](init-deleted-a-running-spares-map.md)
- [`init` made an old copy of a replacement disk](init-formatted-a-replacement-disk.md)
- [`settle` overwrote a value that was saved while it waited](settle-overwrites-a-saved-value.md)
- [`start` in a copied folder ran on the original's disks](start-in-a-copy-uses-the-originals-disks.md)
- [`up` overwrote an edited `data_dir`, and ran on stale copies](up-overwrites-an-edited-data-dir.md)
- [A 404 from a proxy let a night be replaced](a-404-let-a-night-be-replaced.md)
- [A backup after the loss of all disks kept the restore from bringing anything back](a-restore-took-a-loss-for-a-deletion.md)
- [A backup in a bucket never noted the logs at its start](backups-in-buckets-noted-no-start.md)
- [A backup silently got no lineage, and its restore took a loss for a deletion](a-backup-silently-had-no-lineage.md)
- [A backup that was resumed across a rollback lost to the next one](a-backup-resumed-across-a-rollback.md)
- [A backup to another kind of URL stayed on the client's disk](a-backup-to-a-url-stayed-on-the-client.md)
- [A backup was complete without its files](a-backup-was-complete-without-its-files.md)
- [A busy root recorded nothing beside a slow replica](a-busy-root-recorded-nothing-beside-a-slow-replica.md)
- [A copied folder ran on its moved original's disks once anything had taken the old place](a-copy-passed-once-its-originals-place-was-taken.md)
- [A copied folder ran on its original's disks once the original had moved](a-copy-passed-for-its-moved-original.md)
- [A copied folder without `cluster.json` ran on its original's disks](a-copy-without-its-cluster-file-ran-on-the-originals-disks.md)
- [A copied folder's root deleted the original's data](a-copys-root-reached-the-originals-nodes.md)
- [A copy of a cluster reached its original's added nodes](a-copy-reached-its-originals-added-nodes.md)
- [A copy of the disks took the original's backups](a-copy-of-the-disks-took-the-backups.md)
- [A copy that got newer disks lost its archived days](a-refreshed-copy-lost-its-archived-days.md)
- [A copy that takes its original's name runs on the original's disks](a-copy-that-takes-its-originals-name.md)
- [A damaged log with lost writes was deleted](a-damaged-log-with-lost-writes-was-deleted.md)
- [A damaged store with lost writes was deleted](a-damaged-store-with-lost-writes-was-deleted.md)
- [A dead first server kept a backup from noting its start](a-dead-server-hid-a-backups-start.md)
- [A dead run's `DELETE` removed the manifest of a newer export](a-late-delete-removed-a-newer-manifest.md)
- [A deletion or replacement that names no attempt can land after its client has given up](an-unnamed-edit-can-land-late.md)
- [A deletion that was withdrawn with 204 still arrived](a-withdrawn-call-was-already-on-its-way.md)
- [A deletion's end in nanoseconds deleted all time](a-deletion-bound-in-nanoseconds.md)
- [A deposed leader called known series new](a-deposed-leader-called-known-series-new.md)
- [A disk that had forgotten its fork won when the whole shard started](a-disk-that-forgot-its-fork-won-at-a-start.md)
- [A disk that was given up returned with a higher era, and undid all later writes](a-disk-that-was-given-up-returned-with-a-higher-era.md)
- [A failed restore permitted a take-over, and a lost file barred it for good](the-wrong-restores-permitted-a-take-over.md)
- [A failed restore replaced a later write](a-failed-restore-replaced-a-later-write.md)
- [A few times of day were taken for series](a-few-times-of-day-were-taken-for-series.md)
- [A first table was dropped as a title](a-first-table-was-dropped-as-a-title.md)
- [A folder and its copy that started at once took each other's nodes for their own](two-starts-on-the-same-ports-took-each-others-nodes.md)
- [A folder that was copied in was not synced](a-copied-folder-was-not-synced.md)
- [A forgotten leap lowered the name of an edit, and a held-up edit undid a correction](a-forgotten-leap-lowered-the-name-of-an-edit.md)
- [A forked map gave a shard to old disks](a-forked-map-gave-a-shard-to-old-disks.md)
- [A full disk took the earlier export away from its path](a-full-disk-took-the-earlier-file-away.md)
- [A job without `--if-changed` replaced an old night by half of it](a-plain-job-shrank-a-night-without-a-history.md)
- [A large file failed at its very end on a store that wants equal parts](unequal-parts-failed-on-r2.md)
- [A large loss after an old client's backup passed for a deletion](a-large-loss-after-an-old-clients-backup.md)
- [A late admin request undoes its successor](a-late-admin-request-undoes-its-successor.md)
- [A later map undoes a return to copies](a-later-map-undoes-a-return-to-copies.md)
- [A lone period missed its saved day](a-lone-period-missed-its-saved-day.md)
- [A lone range was taken for an offset](a-lone-range-was-taken-for-an-offset.md)
- [A manifest that was cut twice at the same byte passed for whole](an-answer-that-was-cut-twice-passed-for-whole.md)
- [A mend refused the last good copy, because it had missed a deletion](a-mend-refused-a-copy-that-had-missed-a-deletion.md)
- [A new disk's vote outvotes the right retention](a-new-disks-vote-outvotes-the-right-retention.md)
- [A new flag cost an old night its first steps](a-new-flag-cost-a-night-its-first-steps.md)
- [A new manifest forgot its cluster](a-new-manifest-forgot-its-cluster.md)
- [A part of a table is read unlike the whole](a-part-of-a-table-is-read-unlike-the-whole.md)
- [A part replaced another of its job that the last release had written](a-part-replaced-one-of-the-last-release.md)
- [A partial export replaced a whole one](a-partial-export-replaced-a-whole-one.md)
- [A partial restore hid a gap from --keep](a-partial-restore-hid-a-gap-from-keep.md)
- [A power cut made an override undo a sound mend](a-power-cut-made-an-override-undo-a-sound-mend.md)
- [A printed correction relabelled the whole input](a-printed-correction-relabelled-the-whole-input.md)
- [A rebuilt map seated founders that had been formatted again](a-rebuilt-map-seated-formatted-founders.md)
- [A refill overwrote the last disk with lost writes](a-refill-overwrote-a-disk-with-lost-writes.md)
- [A refilled store does not show an override that the logs had forgotten](a-refilled-store-does-not-show-a-forgotten-override.md)
- [A refilled store named only its last era](a-refilled-store-named-only-its-last-era.md)
- [A region's export erased the others on import](a-regions-export-erased-the-others-on-import.md)
- [A regrown shard vouched for writes that it never had](a-regrown-shard-vouched-for-writes-it-never-had.md)
- [A replayed attachment, or an old disk, pointed at removed files](a-replayed-attachment-pointed-at-removed-files.md)
- [A replica said ready with damage that it had copied, and the last good copy was destroyed](a-replica-said-ready-with-copied-damage.md)
- [A replica that caught up by the log undid an override of damage](a-refill-undid-an-override-of-damage.md)
- [A replica that missed the taking back of a step kept its old hold](a-replica-missed-that-a-step-was-taken-back.md)
- [A restart makes a replica forget its damage, and say that it is ready](a-restart-made-a-replica-forget-its-damage.md)
- [A restore behind a proxy relabelled other regions](a-restore-behind-a-proxy-relabelled-other-regions.md)
- [A restore took the loss from a way back of an upgrade for a deletion](a-second-upgrade-hid-a-rollback.md)
- [A restore took the loss on rolled-back or replaced disks for a deletion](rolled-back-disks-passed-for-a-deletion.md)
- [A root behind a firewall was taken for dead, and its deletion erased a later write](a-refused-connection-passed-for-a-dead-root.md)
- [A root forgot its attachments](a-root-forgot-its-attachments.md)
- [A root forgot its withdrawals, and a held deletion erased a correction](a-restart-forgot-a-withdrawal.md)
- [A root that thawed could carry out a deletion whose client had already hung up](a-thawed-root-outruns-the-hang-up.md)
- [A run that gave way hid the latest backup](a-run-that-gave-way-hid-the-latest-backup.md)
- [A running copy on several machines lost its archived days](a-copy-on-several-machines-lost-its-days.md)
- [A second override of damage dropped what the peers held](a-second-override-of-damage-dropped-what-the-peers-held.md)
- [A second override set aside the store that it was adopting](a-second-override-set-a-mended-store-aside.md)
- [A shard deleted half of its series on hearsay](a-shard-cut-itself-on-hearsay.md)
- [A small loss between backups of earlier releases passes for a deletion](a-small-loss-between-old-backups.md)
- [A step of the cutoff that came a second time was final at once](a-hold-outlasted-the-step-that-was-taken-back.md)
- [A stop while a folder was replaced let the next run delete both exports](a-failed-publishing-destroyed-both-exports.md)
- [A store does not show its branch after an override of an earlier release](a-store-does-not-show-an-earlier-releases-override.md)
- [A store was set aside for an override that it had rejoined](a-store-was-set-aside-for-an-override-that-it-had-rejoined.md)
- [A store without its log did not show its branch](a-store-without-its-log-does-not-show-its-branch.md)
- [A store without its log is refilled unseen](a-store-without-its-log-is-refilled-unseen.md)
- [A store without its log overwrote two sound disks](a-store-without-its-log-overwrote-two-sound-disks.md)
- [A table took a night from after a loss](a-table-took-a-night-from-after-a-loss.md)
- [A ticket forgot `extra_label`](a-ticket-forgot-extra-label.md)
- [A time zone hid the rest of a title](a-time-zone-hid-the-rest-of-a-title.md)
- [A withdrawal never reached a root that was added later](a-withdrawal-missed-an-added-root.md)
- [A wrong retention on two replicas was final at once, if it was wrong by two days or less](a-small-step-of-retention-is-final-at-once.md)
- [Added machines got stale settings](added-machines-got-stale-settings.md)
- [After a power cut, a disk with lost writes was overwritten](a-power-cut-let-lost-writes-be-overwritten.md)
- [After a reseed, the end of a returning log was overwritten](after-a-reseed-a-lost-tail-was-overwritten.md)
- [After a take-over, `--keep` removed a day's last copy](keep-took-a-take-overs-loss-for-a-deletion.md)
- [After an override of damage, a store that had been set aside was deleted](an-override-of-damage-deleted-the-store-set-aside.md)
- [After an override, a late call passed once the new log reached its index](a-late-call-met-its-index-after-an-override.md)
- [After an override, the late copy of a deletion erased later writes](a-late-deletion-passed-after-an-override.md)
- [An admin ticket outlives the state that it names](an-admin-ticket-outlives-its-state.md)
- [An adopted store entered its eras again, so an old copy passed for a later one](an-adopted-store-entered-its-eras-again.md)
- [An edit that had failed erased a later write](an-edit-that-failed-erased-a-later-write.md)
- [An edit's ticket is judged at the wrong time](a-ticket-is-judged-at-the-wrong-time.md)
- [An empty answer passed for success, and an export exited with 0 without a file](an-empty-200-passed-for-success.md)
- [An ended history released an override's replicas](an-ended-history-released-an-overrides-replicas.md)
- [An export replaced one of another query](an-export-replaced-one-of-another-query.md)
- [An export to a bucket deleted other programs' files](an-export-deleted-other-programs-files.md)
- [An old night of steps follows a rollback](an-old-night-of-steps-follows-a-rollback.md)
- [An old release's record of a restore permitted a take-over](an-old-record-permitted-a-take-over.md)
- [An older `catalog.json` hid the later backups, and `--keep` removed them](an-older-catalog-hid-later-backups.md)
- [An older catalog forgets holders and gaps](an-older-catalog-forgets-holders.md)
- [An older catalog forgot which copy of a cluster had taken over](an-older-catalog-forgot-which-copy-had-taken-over.md)
- [An older log vouches for a store without a manifest](an-older-log-vouches-for-a-store-without-a-manifest.md)
- [An older run overwrote its successor's parts of one file in a bucket](an-older-run-overwrote-its-successors-parts.md)
- [An override dropped half of the copies after a growth](the-manuals-override-dropped-half-of-the-copies.md)
- [An override forgot withdrawals, so a withdrawn deletion erased later writes](an-override-forgot-withdrawals.md)
- [An override gave up a replica that was ready](an-override-gave-up-a-replica-that-answered.md)
- [An override gave up a running replica whose certificate had expired](an-override-gave-up-a-replica-whose-certificate-had-expired.md)
- [An override of damage dropped all series after a lost block of keys](an-override-of-damage-dropped-the-series-after-lost-keys.md)
- [An override of damage dropped samples that a peer could read](an-override-dropped-what-a-peer-could-read.md)
- [An override of damage dropped sound samples](an-override-of-damage-drops-sound-samples.md)
- [An override of damage passed over a replica that was behind](an-override-of-damage-passed-over-a-replica-that-was-behind.md)
- [An override set the last store aside](an-override-set-the-last-store-aside.md)
- [An unreadable log with lost writes was deleted](an-unreadable-log-with-lost-writes-was-deleted.md)
- [An upgrade from a9136c6 sets aside every store of a shard that once had an override](an-upgrade-set-aside-the-stores-of-a-once-overridden-shard.md)
- [Another cluster's backup was replaced if its manifest could not be read](an-unreadable-manifest-dropped-the-guard.md)
- [Backups stay hidden once cbf88cf3 has added to an older catalog](an-old-program-passes-over-hidden-backups.md)
- [Backups, nights and tables took a rollback for a deletion](nightly-jobs-took-a-rollback-for-a-deletion.md)
- [Catching up an older catalog took the wrong backup for the latest, and missed five cases](catching-up-an-older-catalog-missed-cases.md)
- [Columns of nulls, 16-bit floats and some decimals were left out](typed-columns-were-left-out.md)
- [Common sheets slipped past import's questions](common-sheets-slipped-past-the-questions.md)
- [Cut-off founders answer for their former shard](cut-off-founders-answer-for-their-former-shard.md)
- [Damage in a log passed for a torn write](damage-passed-for-a-torn-write.md)
- [Export, verify and import removed `..` by text](exports-removed-dot-dot-by-text.md)
- [Formatted founders with a longer log take their shard back](formatted-founders-with-a-longer-log-take-their-shard-back.md)
- [Healthy spares counted as retired](healthy-spares-counted-as-retired.md)
- [Heirs returned to an archive that the cluster had left](heirs-returned-to-an-abandoned-archive.md)
- [Heirs took their settings from each other](heirs-took-their-settings-from-each-other.md)
- [Import and `verify` stopped at the end of the first Arrow stream](import-read-the-first-of-two-arrow-streams.md)
- [Import's fifth repair failed both ways](imports-fifth-repair-failed-both-ways.md)
- [Import's sixth repair has gaps both ways](imports-sixth-repair-has-gaps.md)
- [In a rolling upgrade, an old replica deleted more than a pattern matched](an-old-replica-deleted-more-than-a-pattern-matched.md)
- [Leaving a seat erased what an override gave up](leaving-a-seat-erased-what-an-override-gave-up.md)
- [Narrower rules let misreadings back in](narrower-rules-let-misreadings-back-in.md)
- [Nothing noticed removed files, or a damaged map](nothing-noticed-removed-files-or-a-damaged-map.md)
- [Of two Parquet files joined by `cat`, only the first was imported](import-read-the-first-of-two-parquet-files.md)
- [One backup by an earlier release hid a loss that the others showed](an-old-releases-backup-hid-a-rollback.md)
- [One bad bit in a table's metadata made the next job drop or delete sound nights](damaged-metadata-cost-a-table-its-nights.md)
- [One day's export replaces a backup of all time](a-day-replaces-a-backup-of-all-time.md)
- [One lost block in each log stopped the shard](one-lost-block-in-each-log-stopped-the-shard.md)
- [One lost file kept sound ones out of a restore](one-lost-file-took-sound-ones-along.md)
- [One passing refusal of the store lost the new export and the earlier one](one-refusal-lost-both-exports.md)
- [One shard's retention cutoff cut a backup short for all shards](one-shards-cutoff-cut-a-backup.md)
- [Ranges that overlap were taken for offsets](ranges-that-overlap-were-taken-for-offsets.md)
- [Replaced disks forgot an override of damage, and a restore took it for a deletion](replaced-disks-forgot-an-override-of-damage.md)
- [Replaced disks hid a second upgrade from a restore](replaced-disks-hid-a-second-upgrade.md)
- [Restarts hide a rollback from a restore](restarts-hide-a-rollback-from-a-restore.md)
- [Retention took months for minutes](retention-took-months-for-minutes.md)
- [Rows that began with `#group` were dropped from any CSV file](rows-that-began-with-group-were-dropped.md)
- [Some second files merged or counted twice](some-second-files-merged-or-counted-twice.md)
- [Splitting an old segment punched holes in a hard-linked copy](a-split-punches-a-linked-copy.md)
- [Stale settings could still reach a shard](stale-settings-can-still-reach-a-shard.md)
- [Successors confirmed the retention that heirs had guessed](successors-confirmed-the-heirs-guess.md)
- [Telegraf lost samples with the manual's settings](telegraf-lost-samples-with-the-manuals-settings.md)
- [Text that was constant in the first 2 MB stayed a label, whatever followed](a-guessed-label-was-never-checked-again.md)
- [The archive was known by its spelling](the-archive-was-known-by-its-spelling.md)
- [The commands printed for a title did harm](the-commands-printed-for-a-title-did-harm.md)
- [The manual's Telegraf processor could drop text before it became a number](the-manuals-telegraf-processor-ran-too-early.md)
- [The manual's way back from a failed upgrade deleted all three old stores](going-back-deletes-the-old-stores.md)
- [The manual's way to undo a mistake failed if a backup was under way](a-backup-that-ran-across-a-mistake.md)
- [The map on a disk that returns undoes a restore](a-returning-disks-map-undoes-a-restore.md)
- [The parts of one plan replaced each other at one `--out`](parts-replaced-each-other.md)
- [The replicas differed after an override of damage](replicas-differed-after-an-override-of-damage.md)
- [The upgrade from format 1 deleted the only copy of writes that an override had given up](the-conversion-drops-an-overridden-disk.md)
- [The upgrade from format 1 finished a store that an earlier release had made without one disk](the-conversion-finished-a-store-that-lacked-a-disk.md)
- [The upgrade from format 1 took one replica's cutoff, and deleted the rest](the-conversion-takes-one-replicas-cutoff.md)
- [The upgrade from format 1 trusted the fence on an old disk](the-conversion-trusts-an-old-fence.md)
- [Three sound replicas gave way to a damaged file](three-sound-replicas-gave-way-to-a-damaged-file.md)
- [Topologies of an earlier release put two replicas in one rack, and nothing said so](old-topologies-put-two-replicas-in-a-rack.md)
- [Two disks went back in time, and only a mid or a leaf knew what they had lost](a-loss-that-only-a-leaf-knew-of.md)
- [Two disks went back in time, and only a root knew what they had lost](a-loss-that-only-a-root-knew-of.md)
- [Two forecasts were offered one label](two-forecasts-were-offered-one-label.md)
- [Two kinds of late request could still land](two-kinds-of-late-request-remain.md)
- [Two local exports could hold the staging lock at once](two-exports-held-one-lock.md)
- [Two old disks of an earlier pair pass for all three](two-disks-of-an-earlier-pair-pass-for-all-three.md)
- [Two old disks that held a fence vouched for each other](two-old-disks-vouched-for-each-other.md)
- [Two overrides of one era shared an edit's name](two-overrides-of-one-era-shared-an-edits-name.md)
- [Two replicas said for all where the archive is](two-replicas-spoke-for-the-whole-archive.md)
- [Two stray quotes swallowed the rows between them](stray-quotes-swallowed-rows.md)

### Wrong answers

- [--all-time spoiled a range with @](all-time-spoiled-a-pinned-range.md)
- [24:00 in a Parquet `TIME` column landed a day early](a-typed-2400-landed-a-day-early.md)
- [`**/*.parquet` counted the rows of an interrupted export twice](readers-found-unfinished-parts.md)
- [`--absent -9999` missed `-9999.0`](absent-matched-only-one-spelling.md)
- [`--agg sum` ended with a short step, unmarked](a-sum-ended-with-a-short-step.md)
- [`--day-start` moved times that end in Z](day-start-moved-times-in-utc.md)
- [`--label-column` was overruled by the column `labels`](label-column-was-overruled-by-labels.md)
- [`--repeated-hour first` could put readings into the last](repeated-hour-first-meant-last.md)
- [`aggregate=sum` was ignored, and the export was `complete`](a-misspelt-parameter-was-ignored.md)
- [`CORRECTED_DATE` was taken for the time of a reading](the-time-of-a-correction-was-taken-for-the-readings.md)
- [`kw` and `kvar` merged under one name](kw-and-kvar-merged-under-one-name.md)
- [`last_over_time` kept a unit that Prometheus drops a second time](last-over-time-keeps-a-unit-that-came-back.md)
- [`sluice up` kept a link's name for the disks, and then ran on others](up-kept-a-links-name-for-the-disks.md)
- [`up` removed `..` by text, and made a second cluster](up-removes-dot-dot-by-text.md)
- [`verify` joined parts of two cutoffs if one named none](verify-joined-a-part-without-a-cutoff.md)
- [A backup that was gzipped no longer counted as one](a-gzipped-backup-lost-its-manifest.md)
- [A backup that was unpacked, or packed by zstd, no longer counted as one](an-unpacked-backup-lost-its-manifest.md)
- [A broken ndjson response never named its missing shard](a-broken-ndjson-response-named-no-gap.md)
- [A bucket took an export inside another](a-bucket-takes-an-export-inside-another.md)
- [A byte order mark hid a line, and one byte of text lost another](a-byte-order-mark-hid-a-line.md)
- [A client's clock orders the backups of earlier releases](clocks-order-old-backups.md)
- [A client's clock undid a correction and a deletion](a-clients-clock-ordered-backups.md)
- [A column `battery` with `ok` and `low` cut a device's series up](a-batterys-state-cut-its-series-up.md)
- [A column of delays in whole hours was taken for the zone](a-delay-of-whole-hours-was-taken-for-the-zone.md)
- [A column of meter numbers was dropped without a word](meter-numbers-were-dropped-without-a-word.md)
- [A column of milliseconds became a label](milliseconds-became-a-label.md)
- [A column of numbered zones was not compared with `--tz`](a-numbered-zone-was-not-compared.md)
- [A complete backup had an expired day for some series only](a-day-expired-in-the-middle-of-a-backup.md)
- [A complete query export counted an expired day for some series only](a-query-counted-an-expired-day-for-some-series.md)
- [A correction could be read in another spelling than its table](a-correction-can-be-spelt-unlike-its-table.md)
- [A correction of one column made a second series](a-correction-of-one-column-made-a-second-series.md)
- [A correction with respelt labels counts twice](a-respelt-correction-counts-twice.md)
- [A counter named `lifetime_wh` was taken for the time](a-counter-was-taken-for-the-time.md)
- [A CSV export that was cut at the end of a line was imported as whole](a-cut-csv-export-was-imported.md)
- [A cut file in a bucket stayed fresh](a-cut-file-in-a-bucket-stayed-fresh.md)
- [A daily reading lost its time of day beside a local midnight](a-daily-readings-time-was-left-out.md)
- [A daily table's samples moved to its `peak_time` or `runtime`](a-days-peak-time-moved-its-sample.md)
- [A date written as midnight in UTC overruled `--tz`](a-date-in-utc-overruled-the-zone.md)
- [A day's end that was written 00:00 landed a day early](a-days-end-written-0000-landed-a-day-early.md)
- [A day's end written 00:00 is missed if the rows give their own offset](a-days-end-is-missed-beside-an-offset.md)
- [A dead run's manifest landed beside two exports' files](a-dead-runs-manifest-landed-late.md)
- [A dead shard hid the cutoff from a partial export, which then counted expired samples](a-gap-hid-the-cutoff-from-a-partial-export.md)
- [A deletion on a full disk, and then an override, brought a replaced value back](an-override-uncovered-a-replaced-value-after-a-full-disk.md)
- [A deletion that one shard refused hid that the others had carried it out](a-refused-deletion-hid-that-others-had-saved-it.md)
- [A draft had guesses without a mark](a-draft-had-guesses-without-a-mark.md)
- [A dry run of two backups counted their series twice](a-dry-run-counted-series-twice.md)
- [A filter on `night` found no rows in pyiceberg](a-filter-on-night-found-no-rows.md)
- [A floor of a higher term stopped no shard](a-floor-of-a-higher-term-stopped-no-shard.md)
- [A folder like `dt=20261201` made each day a new series](a-folder-of-a-day-became-a-label.md)
- [A follower took another history from an old disk, and then vouched for it](a-follower-took-another-history-from-an-old-disk.md)
- [A frozen patch made a restore undo corrections](a-frozen-patch-made-a-restore-undo-corrections.md)
- [A gap counted as the start of a read, so a partial result had expired samples](a-gap-counted-as-the-start-of-a-read.md)
- [A gap from before a growth was fetched only in part](an-old-gap-was-fetched-in-part.md)
- [A gap in each day hid that the days ran past midnight](a-gap-hid-that-a-day-ran-past-midnight.md)
- [A given-up layout came back](a-given-up-layout-came-back.md)
- [A growth ended a root's refusal](a-growth-ended-a-roots-refusal.md)
- [A header could say whose a table is, and import left that out](a-header-can-say-whose-a-table-is.md)
- [A join missed duplicates that nothing matched](a-join-missed-duplicates-that-nothing-matched.md)
- [A label with a character from U+100000 on in its name had no values](a-label-name-from-the-last-plane-had-no-values.md)
- [A label with the values AM and PM joined its series](a-label-of-am-and-pm-joined-its-series.md)
- [A large file that began at midnight was timed by the wrong column](first-rows-at-midnight-chose-the-wrong-time.md)
- [A large pivot hid its earliest date](a-large-pivot-hid-its-earliest-date.md)
- [A last backup without its manifest brought deleted samples back](a-last-backup-without-its-manifest.md)
- [A late attachment undid a deletion](a-late-attachment-undid-a-deletion.md)
- [A limit on new series dropped sound samples](one-new-series-counted-many-times.md)
- [A list showed a value whose samples were deleted](a-list-showed-a-value-whose-samples-were-deleted.md)
- [A marker for absent readings ignored the decimal mark](an-absent-marker-ignored-the-decimal-mark.md)
- [A mean so far counted time that had not come](a-mean-so-far-counted-the-future.md)
- [A mend from a peer that was ahead, and then an override, brings a replaced value back](an-override-uncovered-a-replaced-value-after-a-mend.md)
- [A meter's date of installation was taken for the time of its reading](a-meters-installation-was-taken-for-the-time.md)
- [A meter's id was saved as a reading](a-meters-id-was-saved-as-a-reading.md)
- [A minimum was taken for the minute](a-minimum-was-taken-for-the-minute.md)
- [A new client took an old root's days of 24 hours as complete](a-new-client-took-an-old-roots-days.md)
- [A night stayed fresh across a changed engine](a-night-stays-fresh-across-a-changed-engine.md)
- [A night whose look-back passed the retention was never refreshed](a-long-look-back-froze-every-night.md)
- [A padded title gave a label with a space](a-padded-title-gave-a-label-with-a-space.md)
- [A part that met no cutoff vouched for later ones that record none](a-part-that-met-no-cutoff-vouched-for-later-ones.md)
- [A part's claim on its list of series has gaps](a-parts-claim-on-its-list-has-gaps.md)
- [A partial backup let a series of a sound shard come back](a-partial-backup-brought-a-deleted-series-back.md)
- [A partial export of expired time said complete beside a dead shard](a-partial-export-of-expired-time-said-complete.md)
- [A pivot with its newest date on top was saved a day late](a-pivot-with-its-newest-date-on-top.md)
- [A plain HTTP export that resumes with only `after` can change its cutoff or calendar](a-plain-resume-can-change-its-cutoff-or-calendar.md)
- [A plan that was opened again forgot that two series collide](a-plan-that-was-opened-again-forgot-a-collision.md)
- [A power cut brought back the last plan](a-power-cut-brought-back-the-last-plan.md)
- [A process that had been replaced went on answering reads](a-replaced-process-answered-reads.md)
- [A published night stayed wrong after late readings and corrections](a-published-night-stays-stale.md)
- [A query with `range()` failed when its export was divided](a-survey-changed-a-querys-range.md)
- [A range that slid within its day lost its warning](a-range-that-slid-within-its-day-lost-its-warning.md)
- [A reader on a disk mixed two exports of one night](a-reader-on-a-disk-mixed-two-exports.md)
- [A refill or a mend that ended after an override made a store skip new entries](a-refill-that-ended-after-an-override-skipped-new-entries.md)
- [A refresh and a table overlooked three changed flags](changed-flags-were-overlooked.md)
- [A refresh doubled or dropped a sample that a resumed export had misfiled](a-refresh-trusted-a-misfiled-range.md)
- [A refreshed night recorded no removal](a-refreshed-night-records-no-removal.md)
- [A region's export passed for the whole](a-regions-export-passed-for-the-whole.md)
- [A register's code was taken for a range of times](a-registers-code-was-taken-for-a-range.md)
- [A renamed label column became readings](a-renamed-label-column-became-readings.md)
- [A repeated row passed for the clocks' step back](a-repeated-row-passed-for-the-clocks-step-back.md)
- [A repeated write outlasts an override of damage on one replica](a-repeated-write-outlasts-an-override-of-damage-on-one-replica.md)
- [A replaced process is believed beside a peer that has missed its successor](a-replaced-process-beside-a-peer-that-missed-it.md)
- [A replica copied an adopted store while the shard went on without it](a-store-was-adopted-beside-an-older-release.md)
- [A restarted leaf hid its record of a new shard](a-restarted-leaf-hid-its-record-of-a-new-shard.md)
- [A restore succeeded over a damaged file](a-restore-succeeded-over-a-damaged-file.md)
- [A restore that attached a damaged file exited with 0](an-attaching-restore-missed-damage.md)
- [A restore undoes a correction that an override has lost, although a backup holds it](a-restore-undid-a-correction-that-an-override-had-lost.md)
- [A resumed export exited with 0 after an override](a-resumed-export-hid-an-override.md)
- [A resumed export kept stale work, and said that it was complete](a-resumed-export-kept-stale-work.md)
- [A resumed export lacked the readings that had come between its runs](a-resumed-export-lacked-late-readings.md)
- [A resumed join and a partial result missed duplicates](parts-and-partial-results-missed-duplicates.md)
- [A retried write got 400 for a sample that had been saved](a-retried-write-was-refused-for-its-replacement.md)
- [A root of the last release cuts PromQL to one shard's cutoff](an-old-root-cuts-promql-to-one-shards-cutoff.md)
- [A root served a history without the writes that it had confirmed](a-root-served-a-history-without-its-own-writes.md)
- [A root that starts late hides a running leaf](a-late-root-hides-a-running-leaf.md)
- [A root's own retry brought back deleted samples](a-cut-retry-undoes-a-deletion.md)
- [A row of units replaced the header](a-row-of-units-replaced-the-header.md)
- [A run that found a night fresh left an older run to publish deleted readings](a-fresh-verdict-left-an-older-run-to-publish.md)
- [A salvage of lost keys saved a value that had been refused](lost-keys-let-a-refused-value-in.md)
- [A salvage saved a refused value, after it had given up the saved one](a-salvage-judged-a-run-by-more-files.md)
- [A sample that only an odd replica holds reached a query](an-odd-replica-still-shows-in-two-cases.md)
- [A second column for the repeated hour was dropped](a-second-column-for-the-repeated-hour-was-dropped.md)
- [A second settlement counted twice](a-second-settlement-counted-twice.md)
- [A second table's header was skipped](a-second-tables-header-was-skipped.md)
- [A series that was written between two readings of a subquery kept its unit](a-series-written-between-two-readings-kept-its-unit.md)
- [A server confirmed writes that it could not record](a-server-confirmed-writes-that-it-could-not-record.md)
- [A shard that died before the last check left a partial export complete](a-shard-missed-the-last-check-of-a-partial-export.md)
- [A shard that missed the search for duplicates, but answered the read, made a wrong answer complete](a-shard-missed-the-search-and-answered-the-read.md)
- [A shared answer repeated its remarks](a-shared-answer-repeated-its-remarks.md)
- [A slow job took a table's night back to an older export](a-slow-job-took-a-tables-night-back.md)
- [A sorted sheet swapped the repeated hour](a-sorted-sheet-swapped-the-repeated-hour.md)
- [A status column cut each meter in two, and doubled a feeder's peak](a-status-column-doubled-the-peak.md)
- [A status made a correction count twice](a-status-doubled-a-correction.md)
- [A store of another branch was mixed with the shard's log](a-store-of-another-branch-was-mixed-with-the-shards-log.md)
- [A time after a dash, and a folder of a day, were dropped](a-time-after-a-dash-was-dropped.md)
- [A time of day written in 1899 overruled the column of dates](a-placeholder-day-overruled-the-dates.md)
- [A title's pattern took its shortest fit](a-titles-pattern-took-its-shortest-fit.md)
- [A word passed readings off as totals](a-word-passed-readings-off-as-totals.md)
- [A zone in the row of units was dropped](a-zone-in-the-row-of-units-was-dropped.md)
- [A zone with a reversed sign was read as an offset](a-zone-with-a-reversed-sign-was-read-as-an-offset.md)
- [After a move to more shards, a restore brought back what was deleted since](a-restore-after-a-move-brought-deletions-back.md)
- [After an override had adopted a mended store, a merge changed a saved value](a-merge-after-an-override-changed-a-saved-value.md)
- [After an override, a merge can change a value that a mend did not see](a-merge-after-an-override-can-change-a-value-that-a-mend-did-not-see.md)
- [After an override, deletions could get 204 and delete nothing](deletions-after-an-override-deleted-nothing.md)
- [An emptied former placer vouched for old disks](an-emptied-former-placer-vouched-for-old-disks.md)
- [An empty column of ids became a label](an-empty-column-of-ids-became-a-label.md)
- [An estimate counted only the series of the last step](an-estimate-counted-only-the-last-step.md)
- [An excerpt of a day's last hour passed for the whole day](an-edge-passed-for-its-whole-day.md)
- [An export from a pipe was saved before its trailer was checked](a-bad-export-from-a-pipe-was-half-saved.md)
- [An export of sums went in among the raw samples](an-export-of-sums-went-in-among-raw-samples.md)
- [An id for each row made a series of each sample](a-row-id-made-a-series-of-each-sample.md)
- [An import that stopped left wrong samples](a-stopped-import-left-wrong-samples.md)
- [An index that pandas had only described was lost](an-index-of-pandas-was-lost.md)
- [An odd sample showed for 30 s after a replica had returned](an-odd-sample-showed-after-a-replica-returned.md)
- [An offset of 389 days left the calendar](a-long-offset-left-the-calendar.md)
- [An old disk mended a peer with samples that had been given up](an-old-disk-mended-a-peer-with-what-was-given-up.md)
- [An old disk with other damage kept the samples that were given up](an-old-disk-with-other-damage-passed-a-loss.md)
- [An old leaf ended a root's refusal](an-old-leaf-ended-a-roots-refusal.md)
- [An old store kept samples that an override had given up](an-old-store-kept-what-an-override-gave-up.md)
- [An order is lost by an operation that changes ranks](an-order-is-lost-by-a-change-of-ranks.md)
- [An override in a rolling upgrade filed samples under other series](an-override-among-mixed-releases.md)
- [An override mixed two foundings of a grown cluster](an-override-mixed-two-foundings-of-a-grown-cluster.md)
- [An override of damage brought back values that had been replaced](an-override-of-damage-brought-back-replaced-values.md)
- [An override of damage turns refused values into saved samples](an-override-of-damage-saves-refused-values.md)
- [An override through an old root still filed samples under other series](an-override-went-through-an-old-root.md)
- [An override took effect before its time was recorded](an-override-took-effect-before-its-record.md)
- [An override's loss went unsaid on some routes](a-loss-went-unsaid-on-some-routes.md)
- [An unset variable widened a restore](an-empty-flag-widened-a-restore.md)
- [Any column of cells like `+00:05` was taken for the zone](any-signed-time-was-taken-for-the-zone.md)
- [Asked again, a query with `step()` gave 0 for its newest point](a-remembered-range-gave-step-as-zero.md)
- [Backups of earlier releases brought deleted samples back](old-backups-brought-deletions-back.md)
- [Bare names and years in titles merged in one run](bare-names-and-years-in-titles-merge.md)
- [Behind a proxy, import compared other series than it wrote](behind-a-proxy-import-compared-other-series.md)
- [Behind a root of the last release, one shard's cutoff cut a backup again](an-old-root-let-one-cutoff-cut-a-backup.md)
- [Behind nginx, a partial answer passed for whole](behind-nginx-a-partial-answer-passed-for-whole.md)
- [Columns of hours beside a local midnight became 24 series](hours-beside-a-local-midnight-became-series.md)
- [Columns of hours that began at 7 stayed on one date](hours-that-began-at-7-stayed-on-one-date.md)
- [Columns of periods were timed by their position](periods-were-timed-by-position.md)
- [Columns of ranges were an hour off in autumn](columns-of-ranges-were-an-hour-off-in-autumn.md)
- [Columns of times that were not in rising order put readings a day late](columns-out-of-order-moved-a-day.md)
- [Corrections made a label of a status](corrections-made-a-label-of-a-status.md)
- [Depths were taken for times of day, and some hours were not](numbered-columns-were-misjudged.md)
- [Different meters, hosts and retention policies merged into one series](different-senders-merged-into-one-series.md)
- [Edits of other series let an odd replica's value pass](edits-let-an-odd-value-pass.md)
- [Ends of intervals lost a reading in autumn](ends-of-intervals-lost-a-reading-in-autumn.md)
- [Exports inside an imported folder were neither verified nor put in order](a-folders-exports-were-not-verified.md)
- [Exports named no gap after an override](exports-name-no-gap-after-an-override.md)
- [fastparquet read wrong times from an export, in silence](fastparquet-misread-sparse-times.md)
- [Files that were named one by one lost their folder's label](named-files-lost-their-folders-label.md)
- [Five kinds of correction counted twice](five-kinds-of-correction-counted-twice.md)
- [Four spellings of a table were misread](four-spellings-of-a-table-were-misread.md)
- [Four ways of writing a zone shifted the times](written-zones-were-misread.md)
- [Hourly meters and resumed series lacked the warning about the look-back](hourly-and-resumed-series-lacked-the-warning.md)
- [Hours or periods beside a local midnight became a label](periods-beside-a-local-midnight-became-a-label.md)
- [Ids in long titles are missed](ids-in-long-titles-are-missed.md)
- [Import believed names and types](import-believed-names-and-types.md)
- [Import exited with 0 for one part of two, and when every sample had expired](import-exited-0-for-a-part.md)
- [Import left out a folder's files by their endings](a-folders-files-were-left-out-by-their-ending.md)
- [Import left out three things that can tell tables apart](import-leaves-out-three-things-that-tell-tables-apart.md)
- [Import restored a split job that lacked a part, without a word](import-took-a-job-that-lacked-a-part.md)
- [Import skipped every row, and exited with 0](skipping-every-row-was-a-success.md)
- [Import's advice about periods left the other labels or readings out](the-advice-about-periods-left-other-columns-out.md)
- [Import's advice doubled each time of day](the-advice-doubled-the-time-of-day.md)
- [Import's second repair misread plain tables](imports-second-repair-misread-plain-tables.md)
- [Import's stated mapping had gaps](imports-stated-mapping-had-gaps.md)
- [Meters that only titles name merge across runs](meters-in-titles-merge-across-runs.md)
- [No override ended a root's refusal, and other roots went on answering](no-override-ended-a-roots-refusal.md)
- [Nodes with different releases of tzdata mixed two calendars in one result](nodes-with-different-tzdata-mix-calendars.md)
- [Nothing checked a table's files](nothing-checked-a-tables-files.md)
- [Numbers of devices that neither name nor rhythm shows are read as readings](numbers-of-devices-that-nothing-shows.md)
- [One replacement let a query take either value for the rest of a shard](one-replacement-excused-all-later-differences.md)
- [One server's dead link failed an export, or left a sound shard out of it](one-workers-trouble-failed-the-job.md)
- [One shard's retention cutoff cut PromQL and remote read for all shards](one-shards-cutoff-cut-queries.md)
- [Overlapping downloads swapped the repeated hour](overlapping-downloads-swapped-the-repeated-hour.md)
- [Parquet's types changed ids and zones](parquet-types-changed-ids-and-zones.md)
- [Part of a remembered range lacked its warning](part-of-a-remembered-range-lacks-its-warning.md)
- [Parts of the last release join although their steps had different cutoffs](parts-of-the-last-release-join-across-cutoffs.md)
- [Parts of the time in unknown columns became series or labels](parts-of-the-time-became-series-or-labels.md)
- [Parts overwrote each other's list of series](parts-overwrote-each-others-list-of-series.md)
- [Periods that no name shows become a label beside local midnights](periods-that-no-name-shows.md)
- [Printed answers moved other data](printed-answers-moved-other-data.md)
- [Prometheus counted a long series twice in a remote read](prometheus-took-a-frame-for-a-series.md)
- [Prometheus counted twice behind a proxy](prometheus-counts-twice-behind-a-proxy.md)
- [Ranges and offsets of whole days ignored the calendar at other steps](days-ignored-the-calendar-at-other-steps.md)
- [Ranges of hours were taken for offsets](ranges-of-hours-were-taken-for-offsets.md)
- [Readings were taken for a spreadsheet's days](readings-were-taken-for-a-spreadsheets-days.md)
- [Resuming kept a NaN that a staleness marker had replaced](resuming-kept-a-replaced-nan.md)
- [Retired founders served from disks of version 4](retired-founders-served-from-disks-of-version-4.md)
- [Retired placers began a second map beside the true one](retired-placers-began-a-second-map.md)
- [Retired placers kept their old copies of the map](retired-placers-kept-their-old-copies.md)
- [Rounded ids merged their meters](rounded-ids-merged-their-meters.md)
- [Rows that ran past midnight under one date landed a day early](rows-past-midnight-landed-a-day-early.md)
- [Rows under a merged date were skipped](rows-under-a-merged-date-were-skipped.md)
- [Seats with the same names passed for the same](seats-with-the-same-names-passed-for-the-same.md)
- [Series that came to have the same labels counted twice](series-with-the-same-labels-counted-twice.md)
- [Sheets lost rows, labels and digits](sheets-lost-rows-labels-and-digits.md)
- [Some columns get a wrong role unasked](some-columns-get-a-wrong-role-unasked.md)
- [Telegraf saved zeros that nobody measured, with the manual's settings](telegraf-saved-zeros-with-the-manuals-settings.md)
- [The 10 in `Time UTC 10 min` was taken for an offset](a-length-after-utc-was-taken-for-an-offset.md)
- [The column `0100` was read as hour 100](column-0100-was-hour-100.md)
- [The days of typed instants were those of UTC](typed-instants-had-the-days-of-utc.md)
- [The empty rows of an outage hid the numbers of devices](an-outages-rows-hid-the-numbers-of-devices.md)
- [The end of a range was dropped, with its zone or its p.m.](the-end-of-a-range-was-dropped-with-its-zone.md)
- [The estimate for Parquet was about 15% too high](the-estimate-for-parquet-was-too-high.md)
- [The Go client exported nothing for a Query without a range](a-go-query-without-a-range-exported-nothing.md)
- [The Go client stopped a write at its first refused sample](the-go-client-stopped-at-a-refused-sample.md)
- [The Go client's days began at 00:43 if a query had no start](the-go-clients-days-began-at-odd-times.md)
- [The last hour of a gas day landed a day early](the-last-hour-of-a-gas-day-landed-a-day-early.md)
- [The last release could add a day to a table of months](a-day-went-into-a-table-of-months.md)
- [The manual's exports shared a folder](the-manuals-exports-shared-a-folder.md)
- [The manual's query for a pair of senders overstated energy](the-query-for-a-pair-overstated-energy.md)
- [The manual's query for energy gave 0.75 kWh for an hour of 1 kW](the-manuals-energy-was-too-low.md)
- [The nightly export went on from a run that began before the day had ended](yesterday-resumed-a-run-of-today.md)
- [The nineties landed in 2099](the-nineties-landed-in-2099.md)
- [The numbers of panels that report in turn became readings](numbers-of-panels-became-readings.md)
- [The offset of a range's end reached across a change of the clocks](the-offset-of-an-end-reaches-across-a-change.md)
- [The planners' SQL gave peaks that were too low on the nightly job's files](the-manuals-recipes-gave-low-peaks.md)
- [The recipe for joins dropped meters that had never moved](the-recipe-for-joins-dropped-old-meters.md)
- [The status counted free space in the wrong unit](free-space-was-counted-in-the-wrong-blocks.md)
- [The warning that sums are too low for want of look-back was lost](the-warning-about-the-look-back-was-lost.md)
- [The wrong columns gave the time](the-wrong-columns-gave-the-time.md)
- [Three small corrections missed their readings](three-small-corrections-missed-their-readings.md)
- [Times on a placeholder day were missed in some files, and taken in others](placeholder-days-were-missed-and-misjudged.md)
- [Times under `Time (EST)`, or beside a numeric `timezone`, were read as UTC](a-named-zone-was-read-as-utc.md)
- [Times under a zone that import did not list were read as UTC](unlisted-zones-were-read-as-utc.md)
- [Titles in another encoding merged their series](titles-in-another-encoding-merged-their-series.md)
- [Two backups in no known order brought deleted samples back](two-unordered-backups-vouched-for-each-other.md)
- [Two histories of a shard used the same terms, and passed for each other](forked-logs-passed-for-each-other.md)
- [Two mends and a merge undid a replacement](two-mends-and-a-merge-undid-a-replacement.md)
- [Two old backups that agreed brought back what a third showed as deleted](two-old-backups-outvoted-a-third.md)
- [Two rows of one time passed for the clocks' step back](a-tie-passed-for-the-step-back.md)
- [Verify joined parts from both sides of a move of the cutoff](verify-joined-parts-across-a-cutoff.md)
- [Verify passed a folder from which pandas read every row twice](verify-passed-a-folder-with-extra-rows.md)
- [Verify passed a split job of which one part existed](verify-passed-a-job-with-one-part.md)
- [Verify skipped the CRC of a file whose size had changed](verify-skipped-the-crc-of-a-file-of-another-size.md)
- [Verify took last week's part for one of this week's job](verify-joined-parts-of-two-plans.md)
- [Where two replicas held different values, an export took either](an-export-took-either-of-two-values.md)
- [Whole readings became labels](whole-readings-became-labels.md)
- [Whole readings or a large fleet hid the periods beside local midnights](whole-readings-or-a-fleet-hid-the-periods-of-a-day.md)
- [Whole-number readings under a name like `transformer` became a label](readings-named-transformer-became-a-label.md)
- [With `--period`, a row's offset or zone was ignored](periods-ignored-the-zone-of-their-row.md)
- [With a flag for columns, a restore brought deleted samples back](a-flag-for-columns-undid-a-restores-order.md)
- [With the manual's settings for a pair, Prometheus counted a series twice](a-pair-read-a-series-back-twice.md)
- [With TLS, nginx passed a cut export on as whole](tls-hid-a-cut-response-from-nginx.md)
- [Zeros over the end of a log pass for an older disk](zeros-over-the-end-of-a-log-pass-for-an-older-disk.md)

### Crashes

- [A damaged seat note stops its node](a-damaged-seat-note-stops-its-node.md)
- [A fetch that brought an override crashed a replica](a-fetch-that-brought-an-override-crashed-a-replica.md)
- [A label set above a chain of `or` killed the root](a-chain-of-or-took-exponential-time-to-compile.md)
- [A late handshake crashed a node](a-late-handshake-crashed-a-node.md)
- [A padded selector was compiled before its memory was reserved](padded-repeats-killed-nodes.md)
- [A replica that had missed 300 deletions was killed at each start](missed-deletions-killed-a-replica.md)
- [A replica whose store was stuck outgrew its memory](a-stuck-store-let-its-log-outgrow-memory.md)
- [A root ran out of memory after a site was lost](a-root-ran-out-of-memory-after-a-site-was-lost.md)
- [A selector of commas killed the root](a-malformed-selector-killed-roots.md)
- [A selector panicked at the end of a column](a-selector-panicked-at-the-end-of-a-column.md)
- [A survey of one series with a long label killed both roots](a-survey-of-one-long-label-killed-roots.md)
- [A task's message killed the server that it named](a-json-message-killed-query-servers.md)
- [A waiting write kept the message that it had given back](a-waiting-write-kept-its-message.md)
- [A withdrawal that failed crashed the client](a-withdrawal-that-failed-crashed-the-client.md)
- [An archive could exhaust a small replica](an-archive-can-exhaust-a-small-replica.md)
- [An empty line was taken for the header](an-empty-line-was-taken-for-the-header.md)
- [An export's history could be cleared before it had its timer](a-history-races-its-timer.md)
- [Dirty pages got a small storage node killed](dirty-pages-got-a-small-storage-node-killed.md)
- [Every growth crashed its heirs](every-growth-crashed-its-heirs.md)
- [Long text in a plan killed the root](long-text-in-a-plan-killed-the-root.md)
- [Long warnings got a root killed](long-warnings-got-a-root-killed.md)
- [Machine add took any text](machine-add-took-any-text.md)
- [One task with the read token killed any query server](one-task-killed-a-query-server.md)
- [Remote read parsed its patterns with nothing reserved](remote-read-parsed-without-memory.md)
- [Replacements on very many days grew the manifest until nodes were killed](replaced-days-grew-the-manifest.md)
- [Requests for a frozen or slow node outlived their query, and the OS killed servers](requests-for-a-frozen-node-outlive-their-query.md)
- [Requests with many parameters killed the root](many-parameters-killed-roots.md)
- [SIGHUP ended a node without a line in its log](a-hang-up-ended-a-node-without-a-word.md)
- [Some inputs of a node had no limit](some-inputs-had-no-limit.md)
- [Sorting a long range took unreserved memory, and could not be cancelled](sorting-a-long-range-killed-servers.md)
- [The upgrade from format 1 was killed after a budget had been lowered](the-first-formats-upgrade-was-killed-after-a-budget-was-lowered.md)
- [Viewers got a root killed at its cap](viewers-got-a-root-killed.md)

### Hangs and stalls

- [`--keep` failed while an old disk was mended](keep-failed-while-an-old-disk-was-mended.md)
- [A backlog on a full link saved a seventh of what the link carried](a-backlog-on-a-full-link-collapsed.md)
- [A backup failed on a root that had not heard of a growth](a-backup-failed-on-a-root-that-lagged.md)
- [A broken link to its successor stopped a drain](a-broken-link-to-its-successor-stopped-a-drain.md)
- [A call whose items cut one another stopped its shard](a-call-whose-items-cut-one-another-stopped-its-shard.md)
- [A copy rested until its snapshot was dropped](a-copy-rested-until-its-snapshot-was-dropped.md)
- [A copy's root blocked the original](a-copys-root-blocked-the-original.md)
- [A correction needed the samples that it replaced](a-correction-needed-the-samples-that-it-replaced.md)
- [A crowd of starting nodes starved the map](a-crowd-of-starting-nodes-starved-the-map.md)
- [A cut link between two sites made two placers overtake each other for as long as it lasted](a-cut-link-made-two-placers-duel.md)
- [A cut manifest lost both of its copies](a-cut-manifest-lost-both-copies.md)
- [A damaged draft of the manifest stops seals](a-damaged-draft-of-the-manifest-stops-seals.md)
- [A damaged inode of the map stopped a cold start](a-damaged-inode-of-the-map-stopped-a-cold-start.md)
- [A damaged inode of the map's folder stops a cold start](a-damaged-inode-of-the-maps-folder-stops-a-cold-start.md)
- [A damaged inode stopped its node](a-damaged-inode-stopped-its-node.md)
- [A damaged segment of months was neither mended nor split](a-damaged-old-segment-needed-room-for-all-of-it.md)
- [A day that the archive had lost could not be replaced from a second backup](a-lost-archived-day-could-not-be-replaced.md)
- [A dead founder stopped upgraded shards](a-dead-founder-stopped-upgraded-shards.md)
- [A death just after an addition stops a shard](a-death-just-after-an-addition-stops-a-shard.md)
- [A deletion freed a full disk, but the seal that needed the room was not tried again](a-seal-is-not-tried-again-after-a-purge.md)
- [A deletion freed nothing on a full XFS](a-deletion-freed-nothing-on-a-full-xfs.md)
- [A deposed leader that is busy keeps its writers](a-deposed-leader-that-is-busy-keeps-its-writers.md)
- [A deposed leader's cutoff refused replacements for good](a-deposed-leaders-cutoff-refused-replacements.md)
- [A deposed leader's reply pinned writes to it for 20 s](a-deposed-leader-pins-the-route.md)
- [A detour waited for a machine without power](a-detour-waited-for-a-machine-without-power.md)
- [A disk that an override gave up can halt its shard](a-disk-that-was-given-up-halts-its-shard.md)
- [A drain can hang with its learner caught up](a-drain-can-hang-with-its-learner-caught-up.md)
- [A drain counted one machine twice for a shard](a-drain-counted-one-machine-twice-for-a-shard.md)
- [A drain that cannot end is accepted](a-drain-that-cannot-end-is-accepted.md)
- [A failing bucket delayed the reads and writes of local days](a-failing-bucket-delayed-local-days.md)
- [A fence that only its own replica held stopped writes beside a full follower](a-fence-that-only-its-replica-held-stopped-writes.md)
- [A file for each generator was refused](a-file-for-each-generator-was-refused.md)
- [A final error inside a 200 blocked its prefix](a-final-error-inside-a-200-blocked-a-prefix.md)
- [A frozen replica did not say that it was blocked](a-frozen-replica-did-not-say-that-it-was-blocked.md)
- [A harmless late reading failed the nightly job for days](a-harmless-reading-failed-the-job-for-days.md)
- [A healed root waited for its frozen relay](a-healed-root-waited-for-its-frozen-relay.md)
- [A job waited silently for a frozen one's lock](a-job-waited-silently-for-a-frozen-ones-lock.md)
- [A large selector waited for memory that its own request held](a-selector-waited-for-its-own-memory.md)
- [A late reply to a fetch halted three sound replicas](a-late-fetch-halted-three-sound-replicas.md)
- [A leader appended a fence that its other follower could no longer commit](a-fence-was-appended-beside-a-silent-third.md)
- [A leader on a slow link kept the lead of a pair](a-slow-leader-kept-the-lead-of-a-pair.md)
- [A leader that could not call its peers kept the lead](a-leader-that-could-not-dial-kept-the-lead.md)
- [A leader that could not seal stopped deletions](a-leader-that-could-not-seal-stopped-deletions.md)
- [A leader that lost large packets kept the lead](a-leader-that-lost-large-packets-kept-the-lead.md)
- [A leader that nobody could call kept the lead](a-leader-that-nobody-could-call-kept-the-lead.md)
- [A leader with no room to mend its store kept the lead, and refused repeats](a-leader-with-no-room-to-mend-kept-the-lead.md)
- [A lift that could not be committed ended the leader's vouching](a-lift-that-could-not-be-committed.md)
- [A log that hung stalled its node's tasks](a-hung-log-stalled-its-node.md)
- [A lost file of the archive stopped the restore of other days](a-lost-archive-file-stopped-the-restore-of-other-days.md)
- [A machine that was cut off stalled two roots' writes for 10 s](a-cut-off-machine-stalled-two-roots.md)
- [A mend stalled for minutes beside another damaged segment](a-mend-stalled-beside-a-damaged-segment.md)
- [A nearly full disk refused the deletion that would free it](nearly-full-disk-refuses-the-deletion-that-frees-it.md)
- [A new cluster was ready before its map had moved, and two faults in turn then stopped it](a-new-cluster-was-ready-before-its-map-had-moved.md)
- [A new order of sites moved the map without end](a-new-order-of-sites-moved-the-map-without-end.md)
- [A new replica can misjudge its shard's retention](a-new-replica-can-misjudge-its-shards-retention.md)
- [A passing read error gave up a sound file](a-passing-read-error-gave-up-a-sound-file.md)
- [A patch just under the limit of memory stopped all backups](a-patch-just-under-the-limit-stopped-backups.md)
- [A placer that could not be called was never ready](a-placer-that-could-not-be-called-was-never-ready.md)
- [A placer that restarted behind a cut link never became ready](a-placer-behind-a-cut-link-never-became-ready.md)
- [A placer whose disk hung held every request to the map](a-placer-whose-disk-hung-held-every-request.md)
- [A power cut at the step to version 5 lost two logs](a-power-cut-at-the-step-to-version-5-lost-two-logs.md)
- [A query never ended if only another root reached one of its shards](a-query-waited-for-ever-for-another-roots-shard.md)
- [A query that was in its own way was told to retry, for 30 minutes](a-query-in-its-own-way-is-told-to-retry.md)
- [A query timed out behind its twin](a-query-timed-out-behind-its-twin.md)
- [A rebuilt map refused every growth](a-rebuilt-map-refused-every-growth.md)
- [A rebuilt site kept placers on its dead machines](a-rebuilt-site-kept-dead-placers.md)
- [A refill that could not fit went on until the disk was full](a-copy-that-could-not-fit-filled-the-disk.md)
- [A refilled store took room that it had promised to writes](a-refilled-store-had-no-reserve.md)
- [A regular expression of 103 bytes ran for ever](nested-wildcards-never-ended.md)
- [A removed machine's root kept the map](a-removed-machines-root-kept-the-map.md)
- [A removed seat note went unnoticed](a-removed-seat-note-went-unnoticed.md)
- [A replaced heir fits only its old seat](a-replaced-heir-fits-only-its-old-seat.md)
- [A replaced machine forked the map](a-replaced-machine-forked-the-map.md)
- [A replica that stopped in good order had a sound one fenced](a-stopping-replica-had-a-sound-one-fenced.md)
- [A replica that waited for a refill left saved entries unapplied, and answered no reads](a-replica-that-waited-for-a-refill-answered-no-reads.md)
- [A replica with 380 damaged files was not ready in 90 s](many-damaged-files-were-mended-slowly.md)
- [A replica with no room at all won every election](a-replica-without-room-won-every-election.md)
- [A request never gave up beside a full root and a dead one](a-request-never-gave-up-beside-a-full-and-a-dead-root.md)
- [A retired follower never caught up as a learner](a-retired-follower-never-caught-up.md)
- [A seal could take the space that was kept for deletions](a-seal-could-take-the-space-that-was-kept-for-deletions.md)
- [A sender that repeated lost samples failed the other senders' writes](a-refused-repeat-failed-other-senders.md)
- [A shard stayed down after a return to copies, beside a server that kept running](a-shard-stayed-down-beside-a-server-that-kept-running.md)
- [A shard stopped for 188 s while a refill waited for its dead source](a-refill-waited-minutes-for-a-dead-source.md)
- [A shard that a job does not read stopped it](a-shard-that-a-job-does-not-read-stopped-it.md)
- [A shard that was down failed exports that did not read it](a-down-shard-failed-exports-that-did-not-read-it.md)
- [A site that has just returned stands in slowly](a-site-that-has-just-returned-stands-in-slowly.md)
- [A slow leader's call put off a stand-in](a-slow-leaders-call-put-off-a-stand-in.md)
- [A slow log set its node's pace](a-slow-log-set-its-nodes-pace.md)
- [A slow refill could use up its source's disk and memory](a-slow-refill-filled-its-source.md)
- [A spare on a full disk exited when it was given a seat](a-spare-on-a-full-disk-exited.md)
- [A spare that only a root reached stopped healing](a-spare-that-only-a-root-reached-stopped-healing.md)
- [A start on a full XFS forgot the log's reserve](a-start-on-a-full-xfs-forgot-the-logs-reserve.md)
- [A start read all the log that was kept for a dead peer](a-start-read-all-the-log-that-was-kept-for-a-dead-peer.md)
- [A stop beside a dead peer stopped reads seconds early](a-stop-beside-a-dead-peer-stopped-reads-early.md)
- [A stop gave up its fence too soon, and the replica then waited for an operator](a-stop-gave-up-its-fence-too-soon.md)
- [A stop misjudged a slow replica, and left no fence](a-stop-misjudged-a-slow-replica-and-left-no-fence.md)
- [A stop under load spoiled the way back to copies](a-stop-under-load-spoiled-the-way-back-to-copies.md)
- [A stopped export published without its lineage](a-stopped-export-published-without-its-lineage.md)
- [A stopping leader waited for an older release to agree to a fence](a-stopping-leader-waited-for-an-older-release-to-agree.md)
- [A store from before an adoption halted its shard](a-store-from-before-an-adoption-halted-its-shard.md)
- [A store without a branch is not taken back](a-store-without-a-branch-is-not-taken-back.md)
- [A void move of the map failed an override](a-void-move-of-the-map-failed-an-override.md)
- [A waiting deletion's expression held up writes and cancellation](a-waiting-deletion-held-up-writes.md)
- [A write on both sides of lost samples stopped the shard](a-write-around-lost-samples-stopped-the-shard.md)
- [A write that repeats lost samples stopped the shard](a-repeat-of-lost-samples-stopped-the-shard.md)
- [After a roll call, a witness opened on the same node for ever](a-witness-kept-opening-on-the-same-node.md)
- [After an override of damage, all three replicas waited to copy each other](a-logged-loss-that-no-disk-could-pass.md)
- [An empty log made sound disks pass for old](an-empty-log-made-sound-disks-pass-for-old.md)
- [An export's task starved its own query on an idle server](a-task-starved-its-own-query.md)
- [An idle leader whose store hung stopped reads](an-idle-leader-whose-store-hung-stopped-reads.md)
- [An idle replica did not notice that its syncs hung](an-idle-replica-missed-its-hung-disk.md)
- [An old client could not restore during an upgrade](an-old-client-could-not-restore-during-an-upgrade.md)
- [An override failed when empty disks learned their founding](an-override-failed-when-empty-disks-learned-their-founding.md)
- [An override had to be repeated](an-override-had-to-be-repeated.md)
- [An override that adopted a store with damage stopped the shard for good](an-adoption-with-damage-stopped-the-shard.md)
- [An override waited for each placer in turn](an-override-waited-for-each-placer-in-turn.md)
- [An override whose calls arrive apart can be needed twice](an-override-whose-calls-arrive-apart-is-needed-twice.md)
- [An unlisted old root is not asked](an-unlisted-old-root-is-not-asked.md)
- [An upgrade leaves a quiet root refusing a sound shard](an-upgrade-leaves-a-quiet-root-refusing.md)
- [Another shard's restarts stopped an override](another-shards-restarts-stopped-an-override.md)
- [Beside any other query, one that never fits was retried, and kept others waiting](a-query-that-never-fits-kept-others-waiting.md)
- [Certificates missed added machines](certificates-miss-added-machines.md)
- [Compiling one selector took minutes](compiling-a-selector-took-minutes.md)
- [Deletions of lists used up a full disk's reserve, so that deleting whole days freed nothing](deletions-of-lists-used-up-a-full-disks-reserve.md)
- [Disks that fill far ahead of their stores stop reads](disks-that-fill-far-ahead-of-their-stores.md)
- [Disks that filled under full memtables stopped reads](disks-that-filled-under-full-memtables-stopped-reads.md)
- [Edits with tickets fail each other halfway](ticketed-edits-fail-each-other.md)
- [Frozen shards were waited for one after another](frozen-shards-were-waited-for-in-turn.md)
- [Full Btrfs disks stopped reads](full-btrfs-disks-stopped-reads.md)
- [Giving up many chunks is slow, and the status meanwhile says that the mend has failed](giving-up-many-chunks-is-slow.md)
- [Healing judges a node by its answers alone](healing-judges-a-node-by-its-answers-alone.md)
- [Import refused four ordinary forms](import-refused-four-ordinary-forms.md)
- [Import's comparison gave up too soon](the-comparison-gave-up-too-soon.md)
- [In an upgrade from a9136c6, its replicas count a replaced machine that boots](replicas-of-the-second-release-count-a-replaced-machine.md)
- [Keys that are lost on all three replicas cannot be given up](keys-that-are-lost-everywhere-cannot-be-given-up.md)
- [Needless traffic on a narrow link held up the lift of a fence](needless-traffic-held-up-a-lift.md)
- [Newcomers that restart stop a move of the map](newcomers-that-restart-stop-a-move-of-the-map.md)
- [No day left a full disk for the archive](no-day-left-a-full-disk-for-the-archive.md)
- [No override freed a shard whose stores were lost](no-override-freed-a-shard-without-stores.md)
- [No override gives up damage beside an old disk that needs a refill](no-override-gives-up-damage-beside-an-old-disk.md)
- [Notaries were void, and nothing said so](notaries-were-void-in-silence.md)
- [Nothing was mended, though each sample was sound on some replica](a-damaged-chunk-hid-the-sound-one-before-it.md)
- [On a full disk, a deletion and a mend waited for each other](a-purge-and-a-mend-waited-for-each-other.md)
- [One broken link stopped a move](one-broken-link-stopped-a-move.md)
- [One cut chunk makes a growth wait for the bucket](one-cut-chunk-makes-a-growth-wait-for-the-bucket.md)
- [One cut-off server failed a job](one-cut-off-server-fails-a-job.md)
- [One flipped bit made a mend fetch the whole store](a-mend-fetched-the-whole-store.md)
- [One lease starved edits of other series](one-lease-starved-edits-of-other-series.md)
- [One lost archived file stopped all backups](one-lost-archived-file-stopped-all-backups.md)
- [One lost or frozen manifest stopped `--keep`](one-bad-manifest-stopped-keep.md)
- [One override was not enough beside an old copy of a replica that had been given up](one-override-was-not-enough-beside-a-given-up-copy.md)
- [One sick leader stopped a restore from the archive](one-sick-leader-stopped-an-attaching-restore.md)
- [Other rounds starved a rebuild of the map](other-rounds-starved-a-rebuild-of-the-map.md)
- [Plain titles and steady numbers were refused](plain-titles-and-steady-numbers-were-refused.md)
- [Printed commands failed, or went in circles](printed-commands-failed-or-went-in-circles.md)
- [Renewing machines can cost the map](renewing-machines-can-cost-the-map.md)
- [Replicas missed an added machine](replicas-missed-an-added-machine.md)
- [Restarted heirs gave up their stores](restarted-heirs-gave-up-their-stores.md)
- [Restarts at both ends of a cut link stop a shard](restarts-at-both-ends-of-a-cut-link-stop-a-shard.md)
- [Short pauses of a root failed or starved jobs](short-pauses-failed-or-starved-jobs.md)
- [Silent spares stopped a cold start](silent-spares-stopped-a-cold-start.md)
- [Spares copy damage that a replaced replica could mend](spares-copy-damage-that-a-replaced-replica-could-mend.md)
- [Stores that were set aside mend no peer](stores-that-were-set-aside-mend-no-peer.md)
- [Sustained edits kept splits, merges and the dropping of series from running](sustained-edits-starved-other-jobs.md)
- [Tasks kept going through a root that was cut off](tasks-kept-going-through-a-cut-off-root.md)
- [The checks of nights crowded each other out](the-checks-of-nights-crowded-each-other-out.md)
- [The conversion from format 1 could fill a disk with sorted logs](the-conversion-filled-a-disk-with-sorted-logs.md)
- [The first SIGTERM did not end a wait at a stalled pipe](a-signal-did-not-end-a-wait-at-a-pipe.md)
- [The floor of an undone growth blocked the next](the-floor-of-an-undone-growth-blocked-the-next.md)
- [The log that was kept for an absent replica filled its peers' disks](the-log-for-an-absent-replica-filled-the-disks.md)
- [The manual's nginx had two mistakes](the-manuals-nginx-had-two-mistakes.md)
- [The map listed a voter that could not vote](the-map-listed-a-voter-that-could-not-vote.md)
- [The ranges of one export starved each other, without end](ranges-of-one-export-starve-each-other.md)
- [The right to read broke a restore](the-right-to-read-broke-a-restore.md)
- [The runbook for halted replicas left the shard down](the-runbook-for-halted-replicas-left-the-shard-down.md)
- [The step to version 5 is unsafe](the-step-to-version-5-is-unsafe.md)
- [Three regressions in choosing spares](three-regressions-in-choosing-spares.md)
- [Two calls of the client waited too long](two-calls-of-the-client-wait-too-long.md)
- [Two copies from before an override halt a shard beside its good disk](two-copies-from-before-an-override-halt-the-shard.md)
- [Two late samples of a dense series are never saved](two-late-samples-of-a-dense-series-are-never-saved.md)
- [Two placers overtook each other in step](two-placers-overtook-each-other-in-step.md)
- [Verify failed a whole backup after a file was put back](verify-failed-after-a-file-was-put-back.md)
- [With a slow store, `--in-cluster` never finished](a-worker-had-half-the-clients-patience.md)
- [With one replica on a hung disk, reads waited a minute and failed](a-hung-disk-stops-reads.md)
- [Withdrawals used up the room that full disks keep for deletions](withdrawals-used-up-a-full-disks-reserve.md)
- [Without hard links, a large segment was never split or purged](without-hard-links-a-segment-was-never-split.md)
- [Writes of the same samples filled the disk with log](repeated-writes-filled-the-disk.md)

### Security

- [`export_to` took a host with a dotted İ for a listed one](export-to-took-another-host-for-a-listed-one.md)
- [A gap named another team's series](a-gap-named-another-teams-series.md)
- [A part's signature could reach a worker's log](a-signature-reached-a-workers-log.md)
- [A proxy on a Unix socket passed for the operator](a-proxy-on-a-unix-socket-passed-for-the-operator.md)
- [A proxy's extra_label was ignored](a-proxys-extra-label-was-ignored.md)
- [A restore replaced without a trace of its client](a-restore-replaced-without-a-trace-of-its-client.md)
- [A reverse tunnel passes for the operator of a node without credentials](a-reverse-tunnel-passes-for-the-operator.md)
- [A revoked token still wrote, deleted, and added an admin token](a-revoked-token-finished-its-requests.md)
- [A usage error quoted the password in a server's URL](a-usage-error-quoted-a-password.md)
- [A write that got no answer can be saved after its token is revoked](an-undecided-write-outlasts-its-token.md)
- [A write that waits in a socket outlasts its token](a-write-in-a-socket-outlasts-its-token.md)
- [Behind a proxy on its machine, a node without credentials let anyone delete](a-local-proxy-opened-the-admin-routes.md)
- [Clients could take more than their share](clients-can-take-or-see-more-than-their-share.md)
- [Links without TLS trust whoever has the port](links-without-tls-trust-the-port.md)
- [Readiness named series to anybody](readiness-named-series-to-anybody.md)
- [Revoked credentials could still work](revoked-credentials-can-still-work.md)
- [Silent connections shut out writes and health checks](silent-connections-shut-others-out.md)
- [Strangers could pass for the operator or a node](strangers-can-pass-for-the-operator-or-a-node.md)
- [The fixes to tokens and slots had six faults](the-security-fixes-had-six-faults.md)
- [The manual's command could grant the empty token](the-empty-token-could-be-granted.md)
- [The metrics named tokens to anybody, and believed any reader](the-metrics-trust-and-tell-everybody.md)
- [Up forgot outside credentials](up-forgets-outside-credentials.md)

### Other broken promises

- [`--in-cluster` asked for a bucket when it had been given one](in-cluster-blamed-the-path-for-the-format.md)
- [`--in-cluster` tried a failing store four times as long as `--retry-for`](in-cluster-outlasted-retry-for.md)
- [`--out s3:lake/night` made a local folder](a-misspelt-bucket-became-a-folder.md)
- [`--quiet` hid that a resumed export was not compared](quiet-hid-that-a-resume-was-not-compared.md)
- [`_SUCCESS` kept an export from being replaced](a-schedulers-marker-blocked-an-export.md)
- [`delete` failed in a rolling upgrade if its range began before the retention cutoff](delete-failed-in-a-rolling-upgrade.md)
- [`delete` said nothing of stores that were set aside](deleted-samples-stayed-in-stores-set-aside.md)
- [`increase` took time in the square of its range](a-long-range-took-quadratic-time.md)
- [`settle` failed in a rolling upgrade if the shard had ever had an edit](settle-failed-in-a-rolling-upgrade.md)
- [`sluice certs` kept the certificates of another authority](certs-kept-those-of-another-authority.md)
- [`sluice delete` could not delete a series with a contested sample](a-contested-sample-could-not-be-deleted.md)
- [`sluice down` killed nodes in their drain](down-killed-nodes-in-their-drain.md)
- [`start` and `up --host` sometimes exited with 0 for a node that refused its disk](start-exits-0-for-a-refused-disk.md)
- [`status` and `cancel` missed the queries of a root that was added later](status-and-cancel-missed-an-added-root.md)
- [`verify` mistook two split backups for one](verify-mistook-two-split-backups-for-one.md)
- [A backup or a restore could fail just because one of its tasks had succeeded](a-losing-attempt-failed-its-backup.md)
- [A cancelled export went on after its root restarted](a-cancelled-export-went-on.md)
- [A cancelled job keeps the scans of a frozen worker for 8 s](a-cancelled-job-keeps-a-frozen-workers-scans.md)
- [A cancelled list was asked for again](a-cancelled-list-was-asked-for-again.md)
- [A clock change stopped all nights of --last](a-clock-change-stops-all-nights-of-last.md)
- [A command that import prints may fit only one table of a folder](a-printed-command-fits-one-table-of-a-folder.md)
- [A control character in a prefix broke an export's listings](a-control-character-in-a-prefix.md)
- [A copy of a cluster took over its original's backups](a-copy-took-its-originals-backups.md)
- [A count that was cut got 499](a-count-that-was-cut-got-499.md)
- [A crash could make a log forget a leap](a-crash-could-make-a-log-forget-a-leap.md)
- [A cut, frozen or denied file ended a backup or a restore](a-cut-or-frozen-file-ended-backups-and-restores.md)
- [A date without a midnight was refused](a-date-without-a-midnight-was-refused.md)
- [A day's third patch stopped all backups on small servers](a-third-patch-stopped-a-small-servers-backups.md)
- [A dead relay gave up a sound shard](a-dead-relay-gave-up-a-sound-shard.md)
- [A deleted series' labels could stay in the file `compare`](a-deleted-key-stayed-in-the-compare-file.md)
- [A deleted series' labels stayed in what was left of a split segment](a-deleted-key-stayed-in-the-rest-of-a-segment.md)
- [A deletion of ten customers by first and last name was refused](a-deletion-of-ten-names-was-refused.md)
- [A deletion was refused if its list of names stood in a group beside another alternative](a-list-in-a-group-could-not-be-deleted.md)
- [A failed `sluice up` changed the addresses of running nodes](a-failed-up-moved-running-nodes.md)
- [A failed night raised no alert](a-failed-night-raised-no-alert.md)
- [A failed read passed for a cut or changed file](a-failed-read-passed-for-a-cut-file.md)
- [A fenced replica's old disk was kept for nothing](a-fenced-replicas-tail-was-kept-for-nothing.md)
- [A follower that had just caught up excused a slow leader](a-follower-that-had-caught-up-excused-a-slow-leader.md)
- [A frozen client kept its tasks for 10 s](a-frozen-client-kept-its-tasks.md)
- [A frozen root kept cancelled queries for 10 s](a-frozen-root-kept-cancelled-queries.md)
- [A gateway that lost an early 412 blocked a place for every later run](a-lost-refusal-blocked-a-place.md)
- [A gateway's limit on the rate failed reads of archived days](a-gateways-rate-limit-failed-archived-reads.md)
- [A killed root left an override's time on one disk](a-killed-root-left-an-overrides-time-on-one-disk.md)
- [A large replacement failed at each change of leader, because of its own edit](a-large-replacement-was-overtaken-by-itself.md)
- [A large round delayed the fence on a dead follower](a-large-round-delayed-a-fence.md)
- [A leader is deposed by chance on uneven links](a-leader-is-deposed-by-chance-on-uneven-links.md)
- [A leader whose disk dies says that no peer can supply the samples](a-leader-whose-disk-dies-blames-its-peers.md)
- [A leaf that could not reach storage failed queries, and named a sound shard as missing](a-leaf-without-storage-names-a-sound-shard.md)
- [A live follower on a slow link was fenced at every large round](a-follower-on-a-slow-link-was-fenced-at-every-large-round.md)
- [A loss was named for ever](a-loss-was-named-for-ever.md)
- [A lossy link pauses writes](a-lossy-link-pauses-writes.md)
- [A lost block at an election stopped the shard](a-lost-block-at-an-election-stopped-the-shard.md)
- [A lost link added over a second to an export](a-lost-link-adds-over-a-second-to-an-export.md)
- [A mean so far could not replace yesterday's](a-mean-so-far-could-not-replace-yesterdays.md)
- [A misspelt `--credentials` stayed for every later start](misspelt-credentials-stayed-for-later-starts.md)
- [A new operator made an older leaf panic](a-new-operator-made-an-older-leaf-panic.md)
- [A night that the object store had refused raised no alert](a-stores-failure-raised-no-alert.md)
- [A parked list of labels did its work again for each frame](a-parked-list-of-labels-began-again.md)
- [A Parquet export to MinIO never published](minio-never-got-a-parquet-export.md)
- [A partial answer named shards without their count](a-partial-answer-named-shards-without-their-count.md)
- [A partial export fails if a shard dies before its last check](a-partial-export-fails-at-its-last-check.md)
- [A partial export waited for a dead shard two or three times](a-partial-export-waited-for-each-probe.md)
- [A placer was ready with an old map](a-placer-was-ready-with-an-old-map.md)
- [A plain HTTP export with steps from the oldest day failed at midnight](steps-from-the-oldest-day-failed-at-midnight.md)
- [A policy that demands encryption headers refused every export](a-policy-for-encryption-refused-every-export.md)
- [A probe that timed out counted as missing no shard](a-slow-probe-counted-as-missing-no-shard.md)
- [A query from the beginning could not be divided or estimated](a-query-from-the-beginning-could-not-be-divided.md)
- [A quiet export printed an unasked answer](a-quiet-export-printed-an-unasked-answer.md)
- [A read-only state folder stopped clients behind proxies](a-read-only-state-folder-stopped-clients-behind-proxies.md)
- [A reader far below the least rate was never dropped](a-trickling-reader-is-never-dropped.md)
- [A ready root refused all writes beside an older one](a-ready-root-refused-writes-beside-an-older-one.md)
- [A record from an undone upgrade stopped the next one](a-record-of-an-undone-upgrade-stopped-the-next.md)
- [A refill copied the store twice](a-refill-copied-the-store-twice.md)
- [A refill that was interrupted in a large file began again from nothing](an-interrupted-refill-began-again.md)
- [A refilled replica said ready with 37 of 132 saved entries](a-replica-said-ready-without-saved-writes.md)
- [A refilled store lost its branch in a crash](a-refilled-store-lost-its-branch-in-a-crash.md)
- [A refresh after an upgrade blamed an override that nobody had run](a-refresh-took-an-upgrade-for-an-override.md)
- [A repeated write that was too old got 503](a-sample-that-was-too-old-got-503.md)
- [A replacement of other series ended a ticket](a-replacement-of-other-series-ended-a-ticket.md)
- [A replica that had been frozen said ready while far behind, once its fence was lifted](a-thawed-replica-said-ready-once-its-fence-was-lifted.md)
- [A replica that had been frozen said ready while it was fenced](a-thawed-replica-said-ready-while-fenced.md)
- [A replica that was cut off and fenced said that it was ready](a-cut-off-replica-said-ready.md)
- [A replica's start could pause writes for 290 ms](a-start-paused-writes.md)
- [A restore that could not attach saved nothing](a-restore-that-could-not-attach-saved-nothing.md)
- [A restore's read-back is too broad](a-restores-read-back-is-too-broad.md)
- [A resumed export of steps named a cutoff that it did not use](a-resumed-export-named-the-wrong-cutoff.md)
- [A returning site stalls the shard of the map's placers](a-returning-site-stalls-the-placers-shard.md)
- [A root that computed without output could not be cancelled](a-root-without-output-could-not-be-cancelled.md)
- [A root that is partly cut off has the last word on a shard](a-partly-cut-off-root-has-the-last-word.md)
- [A root that is the only node to run names no missing shard](the-only-node-that-runs-names-no-missing-shard.md)
- [A root that was cut off from its cluster blamed sound shards](a-cut-off-root-blamed-sound-shards.md)
- [A root that was partly cut off told plain clients that sound shards were missing](a-cut-off-root-told-plain-clients-that-shards-were-missing.md)
- [A row of facts was taken for the header](a-row-of-facts-was-taken-for-the-header.md)
- [A script with a port of its own was taken for a proxy](a-script-with-a-port-was-taken-for-a-proxy.md)
- [A seat that was out stayed empty](a-seat-that-was-out-stayed-empty.md)
- [A second export that could not run still stopped the first](a-run-that-could-not-work-stopped-a-sound-one.md)
- [A second try silenced a loss](a-second-try-silenced-a-loss.md)
- [A server that is full of slow readers refuses newcomers in no order](a-full-server-refuses-in-no-order.md)
- [A shard awaited another node than the layout's, and stayed a pair](a-shard-awaited-another-node-than-the-layouts.md)
- [A shard that saved nothing showed a quorum](a-shard-that-saved-nothing-showed-a-quorum.md)
- [A signal could reach a process that had reused a node's id](a-signal-could-reach-a-reused-process-id.md)
- [A silence that nobody had observed counted as long](a-silence-that-nobody-had-observed-counted-as-long.md)
- [A slow leader blamed its followers for its own syncs, and kept the lead](a-slow-leader-blamed-its-followers-for-its-own-syncs.md)
- [A slow leader deposed its own successor](a-slow-leader-deposed-its-successor.md)
- [A small correction read a whole region](a-small-correction-read-a-whole-region.md)
- [A small query with many selectors is refused by a full server](a-small-query-with-many-selectors-waits-on-a-full-server.md)
- [A sort by labels below a function outlived its client](a-sort-by-labels-below-a-function-outlived-its-client.md)
- [A stand-in made every replica replay its log](a-stand-in-made-every-replica-replay-its-log.md)
- [A start looked for each archived day in turn](a-start-looked-for-each-archived-day-in-turn.md)
- [A storage node's address cannot be changed by a rolling restart](a-replicas-address-cannot-change-in-a-rolling-restart.md)
- [A store that throttled failed reads of archived days](a-throttling-store-failed-archived-reads.md)
- [A store that took long to complete an upload failed the export](a-slow-completion-was-taken-for-dead.md)
- [A store that wants equal parts refused a table's copy of a night](equal-parts-refused-a-tables-copy.md)
- [A sudden herd delays probes](a-sudden-herd-delays-probes.md)
- [A table could not regain a lost file](a-table-could-not-regain-a-lost-file.md)
- [A table of pages, the newest first, needs a flag](pages-that-are-newest-first-need-a-flag.md)
- [A table with semicolons was cut at its commas](a-semicolon-table-was-cut-at-its-commas.md)
- [A task with long keys passed the limit on parameters](a-task-with-long-keys-was-too-large.md)
- [A task's message kept its polls out](a-tasks-message-kept-its-polls-out.md)
- [A thawed root overrides a whole shard](a-thawed-root-overrides-a-whole-shard.md)
- [A ticket comes before the refusals that only a leader makes](a-ticket-comes-before-a-leaders-refusal.md)
- [A time of day like 001500 could not be imported](six-digits-were-no-time-of-day.md)
- [A token of four selectors could not import](a-token-of-four-selectors-could-not-import.md)
- [A trailer's gaps were not on the ledger](a-trailers-gaps-were-not-on-the-ledger.md)
- [A voter emptied its disk on an old release](a-voter-emptied-its-disk-on-an-old-release.md)
- [A whole object was refused as the answer to a range that covers it](a-whole-object-for-a-whole-range-was-refused.md)
- [A wide table took quadratic time](a-wide-table-took-quadratic-time.md)
- [A write that could not read its keys again kept their memory for good](keys-that-could-not-be-read-again-kept-their-memory.md)
- [A write that meets a stopping leader after a deletion gets 503](a-write-that-meets-a-stop-after-a-deletion-fails.md)
- [A write waited for a follower that had just caught up](a-write-waited-for-a-follower-that-had-just-caught-up.md)
- [A wrong secret, a missing right and a wrong clock all said "Forbidden"](a-stores-first-refusal-named-no-cause.md)
- [A year cost three times its twelve months](a-year-cost-three-times-its-months.md)
- [Admin commands side by side starved](admin-commands-side-by-side-starved.md)
- [After a loss, `--overwrite` was needed again and again](overwrite-once-was-not-once.md)
- [After one failed call, a follower with slow syncs got small calls for good](a-slow-follower-got-small-calls-for-good.md)
- [After one missing shard, a partial export gave up a sound one in a rolling restart](a-partial-export-gave-up-a-sound-shard.md)
- [An `up` that still waited stopped the nodes of the next](a-waiting-up-stopped-the-next-ones-nodes.md)
- [An added root hid a shared rack, or invented one](an-added-root-renumbered-the-racks.md)
- [An election that began late failed the writes that had waited for it](a-late-election-failed-writes.md)
- [An emptied replica said ready for a moment](an-emptied-replica-said-ready-for-a-moment.md)
- [An expired token or a throttled KMS ended an export](an-expired-token-ended-an-export.md)
- [An export failed with `ExpiredToken`, though new keys lay in the credentials file](new-keys-in-the-credentials-file-were-not-read.md)
- [An export from the beginning skipped kept samples, and named the cutoff as its start](a-skipped-step-was-not-named.md)
- [An export of several dates in another time zone replaced the earlier one](another-time-zone-replaced-an-export.md)
- [An export paused every 5 s beside light writes](an-export-pauses-for-light-writes.md)
- [An export saved its record up to eight times a second](the-record-was-saved-too-often.md)
- [An export that was stopped while it published did not say so](a-cancelled-commit-did-not-say-so.md)
- [An export waits for a lost site on every tier](an-export-waits-for-a-lost-site-on-every-tier.md)
- [An export was refused for another name of the same time zone](another-name-of-a-zone-was-refused.md)
- [An export yielded although nothing else ran](an-export-yields-to-nothing.md)
- [An idle store made no excerpt of a forecast](an-idle-store-made-no-excerpt-of-a-forecast.md)
- [An import's tickets expired on a slow link](an-imports-tickets-expired-on-a-slow-link.md)
- [An override exited with 0 beside a shard that it had refused](an-override-succeeded-beside-a-refused-shard.md)
- [An override gives up beside the map that it has rebuilt](an-override-gives-up-beside-its-rebuilt-map.md)
- [An override of damage raised a false SluiceReplicasDiffer](an-override-of-damage-raised-a-false-difference.md)
- [An override took a refusal for silence, and left a shard down](an-override-took-a-refusal-for-silence.md)
- [An overtaken and killed job left files in a table](an-overtaken-job-left-files-in-a-table.md)
- [An unfinished `native` export of the first two releases could not be resumed](an-old-native-checkpoint-matched-no-flags.md)
- [An upgrade keeps needless copies](an-upgrade-keeps-needless-copies.md)
- [An upgraded root forgot what an older root had cancelled](an-older-roots-cancellation-was-forgotten.md)
- [Beside a shard without a quorum, writes to sound shards were refused](a-herd-of-retries-shuts-out-other-writes.md)
- [Building a pattern's table outlived the query's cancellation](building-a-table-outlived-its-query.md)
- [Cancelled statistics ran on](cancelled-statistics-ran-on.md)
- [Ceph refused an export at its end, since its upload had a part that the list left out](ceph-refused-uploads-with-a-spare-part.md)
- [Columns from 18:00 round to 17:00 need a flag](a-whole-day-from-the-evening-needs-a-flag.md)
- [Columns from 18:00 to 06:00 needed a flag](columns-of-a-night-needed-a-flag.md)
- [Copies of an export are compared in pairs](copies-of-an-export-are-compared-in-pairs.md)
- [Deleted samples stayed in the backups after a move and a growth](deleted-samples-stayed-after-a-move-and-a-growth.md)
- [Deleted samples stayed in the backups if their series had gained as many](new-samples-hid-a-deletion-from-the-backups.md)
- [Deleted values stayed in the backups if others were written at their times](deleted-values-stayed-beneath-new-ones.md)
- [Deleting one sample made a returning replica rewrite 136 days](a-returning-replica-rewrote-every-day.md)
- [Each range of a partial export waited anew for the same missing shard](each-range-waited-anew-for-a-missing-shard.md)
- [Each selector of a query has the whole query's share of a leaf](a-querys-selectors-each-have-its-share-of-a-leaf.md)
- [Empty old days failed a minimum that was set later](empty-old-days-failed-a-later-minimum.md)
- [Every export failed on a store that refuses its own quoted ETag](a-store-refused-its-own-etag.md)
- [Exports on full cores delay writes](exports-on-full-cores-delay-writes.md)
- [fastparquet's LZ4 was refused](fastparquets-lz4-was-refused.md)
- [Files from fastparquet were refused if they had INT96 times, or many categories](files-from-fastparquet-were-refused.md)
- [Four plain tables were refused](four-plain-tables-were-refused.md)
- [Frames for a frozen parent stayed in memory, unreserved, for 8 s](frames-for-a-frozen-parent-stay-in-memory.md)
- [Gaps were sent after their memory was given back](gaps-were-sent-after-their-memory-was-freed.md)
- [Ids like 2104-01 were taken for dates](ids-were-taken-for-dates.md)
- [Import asked of Unix times whether 00:00 meant the day's end](unix-times-were-asked-for-the-days-end.md)
- [Import lost the first reason of a refusal](import-lost-the-first-reason-of-a-refusal.md)
- [Import made 24 requests for each object, and ignored --retry-for in buckets](import-asked-24-times-for-each-object.md)
- [Import refused ordinary pieces and corrections](import-refused-ordinary-pieces-and-corrections.md)
- [Import stops at some sound tables](import-stops-at-some-sound-tables.md)
- [Import's guesses about hours and periods stopped sound tables](guesses-about-periods-stopped-sound-tables.md)
- [In the alerts, one cluster hid another's lost quorum](one-cluster-hid-anothers-lost-quorum.md)
- [Lists dropped an override's warning](lists-dropped-an-overrides-warning.md)
- [Long queries waited for old nodes during an upgrade](long-queries-waited-for-old-nodes.md)
- [Long tables with text under an unknown name needed a flag](long-tables-needed-a-flag.md)
- [Looking for duplicates got queries refused that had none](looking-for-duplicates-refused-sound-queries.md)
- [MEZ was refused in Berlin](mez-was-refused-in-berlin.md)
- [No override freed a shard from a lost block](no-override-freed-a-shard-from-a-lost-block.md)
- [Numbered sensors, and a flag beside each hour, were taken for periods](numbered-sensors-and-flags-needed-a-flag.md)
- [On a full server, a query that waits for memory stops the writes](a-waiting-query-stops-the-writes-of-a-full-server.md)
- [On a full server, a small query's operators found no memory](a-small-querys-operators-found-no-memory.md)
- [On a full server, a sudden herd keeps its own large writes out](a-sudden-herd-keeps-its-large-writes-out.md)
- [On a full server, a write that cannot fit holds up small ones](a-write-that-cannot-fit-holds-up-small-ones.md)
- [On a full server, a write waited for the memory of its own body](a-write-waited-for-its-own-body.md)
- [On a full server, writers took the slots of small queries](writers-took-the-slots-of-small-queries.md)
- [On a full server, writers' connections crowd out their writes](writers-connections-crowd-out-their-writes.md)
- [One cheap write undid the shares of an overloaded shard](a-cheap-write-undid-the-shares-of-an-overload.md)
- [One fault in each shard cost the map its quorum](two-empty-disks-of-two-shards-stopped-the-map.md)
- [One frozen leaf kept an import from going on through another root](a-withdrawal-needed-every-query-server.md)
- [One late sample cost a request for each chunk](one-late-sample-cost-a-request-for-each-chunk.md)
- [One lost object kept the rest of a backup from being restored or verified](one-lost-object-hid-a-whole-backup.md)
- [One node's refusal for memory ended a new query, while its spares were idle](one-nodes-refusal-ends-a-query.md)
- [One root's expired certificate failed commands that named a sound spare](one-expired-root-failed-its-spares.md)
- [Ordinary names and titles stopped sound tables](names-and-titles-stopped-sound-tables.md)
- [Overlapping ranges were searched anew at every step](overlapping-ranges-were-searched-at-every-step.md)
- [Parquet footers departed from the format in three fields](parquet-footers-departed-from-the-format.md)
- [Periods were refused beside `CET` in summer](periods-refused-a-zones-winter-name.md)
- [Plotting on the status page needed the token that deletes](plotting-needed-the-admin-token.md)
- [Probes waited behind a herd of writers](probes-waited-behind-a-herd.md)
- [Readers waited for a cut that was lost](readers-waited-for-a-lost-cut.md)
- [Remarks of several lines were refused as stray quotes](remarks-of-several-lines-were-refused.md)
- [Replaced disks lost an override's time](replaced-disks-lost-an-overrides-time.md)
- [Replicas gave one edit different names, so each failover failed the writes in flight](replicas-gave-one-edit-different-names.md)
- [Runs that failed kept an export's saved work from ever growing too old](failed-runs-kept-old-work-young.md)
- [Scattered differences cost a round trip each](scattered-differences-cost-a-round-trip-each.md)
- [Scattered hours were taken for steps](scattered-hours-were-taken-for-steps.md)
- [Senders were blamed for the server's delay](senders-were-blamed-for-the-servers-delay.md)
- [Shards wait 16 s if a site returns just after another has died](a-round-from-before-a-sites-return-holds-up-the-map.md)
- [Six messages misled their readers](six-messages-misled.md)
- [Slow readers filled the leaves, and small queries were refused](slow-readers-on-the-leaves-shut-out-small-queries.md)
- [Slow readers of an archived day held up a late write](slow-readers-held-up-a-late-write.md)
- [Slow readers used up the memory for archived days](slow-readers-use-up-the-memory-for-archived-days.md)
- [Small queries waited behind an export's bursts](small-queries-wait-behind-an-exports-bursts.md)
- [Some labels that are set on the root make it sort every series](labels-set-on-the-root-take-its-passes.md)
- [Some sound tables that went in before now stop](sound-tables-that-look-like-faulty-ones.md)
- [Sorting an answer outlasted its timeout](sorting-an-answer-outlasted-its-timeout.md)
- [Sound tables stop if their numbers look like hours or periods](numbers-that-look-like-hours-or-periods.md)
- [Spares that were switched off stopped `backup --keep`](switched-off-spares-stopped-keep.md)
- [Sparse or slow readings seemed to be devices that take turns](sparse-readings-seemed-to-take-turns.md)
- [target_info counted as a rejected point](target-info-counted-as-a-rejected-point.md)
- [The disabled key of one old file stopped all backups](a-disabled-key-stopped-all-backups.md)
- [The expiry of an operator's own authority was not seen by the alert](an-authority-expires-unseen.md)
- [The index of a filtered table needed a flag](a-filtered-index-needed-a-flag.md)
- [The logs of `up` grew for ever](the-logs-of-up-grew-for-ever.md)
- [The manual in the release archive had 21 dead links](the-release-archive-had-dead-links.md)
- [The manual promised `--plain-values` for a Spark that cannot read it](plain-values-did-not-serve-spark-3-2.md)
- [The manual's `export_to` did not fit Amazon's addresses](the-manuals-export-to-did-not-fit-amazon.md)
- [The manual's check of a vmctl copy passed while nothing was saved](the-check-of-a-vmctl-copy-passed-with-nothing-saved.md)
- [The manual's edits of a small topology invented moves](the-manuals-edits-invented-moves.md)
- [The map stayed on a dead machine, and the next restart stopped every shard](the-map-stayed-on-a-dead-machine.md)
- [The only mid gave its own clients no drain](the-only-mid-gave-its-clients-no-drain.md)
- [The onset of an overload left senders without an answer](the-onset-of-an-overload-left-senders-without-an-answer.md)
- [The onset of an overload moved a leader](the-onset-of-an-overload-moved-a-leader.md)
- [The onset of an overload on a server that has been running stops the shard for the others](the-onset-of-an-overload-on-a-warm-server-stops-the-others.md)
- [The operators `</` and `>/` ended in a 500, or in a 503 that blamed the servers](trim-operators-ended-in-a-panic.md)
- [The order of a query's selectors chose its cutoff](the-order-of-selectors-chose-the-cutoff.md)
- [The parts of a plan for a range of keys do not verify](the-parts-of-a-plan-for-a-range-of-keys-do-not-verify.md)
- [The passes of nested joins multiply](the-passes-of-nested-joins-multiply.md)
- [The placeholder of a single file could replace its own commit's manifest](a-placeholder-followed-its-own-manifest.md)
- [The probe of a killed export stayed open on MinIO](a-killed-runs-probe-stayed-on-minio.md)
- [The rights that the manual named were not enough for an export](the-manuals-rights-were-not-enough.md)
- [The way back from the upgrade of format 1 forgot a node on an empty disk](the-way-back-forgot-an-empty-disk.md)
- [The way back to copies of all disks named only the roots](the-way-back-to-copies-named-only-the-roots.md)
- [Things that report on change needed a flag](things-that-report-on-change-needed-a-flag.md)
- [Thirty viewers lock small panels out](thirty-viewers-lock-small-panels-out.md)
- [Times with a no-break space were not read](a-no-break-space-hid-a-time.md)
- [Too many queries stopped all writes, and then all queries](too-many-queries-stopped-all-writes.md)
- [Two stores that speak S3 could not work, and nothing said so](the-manual-promised-any-s3-store.md)
- [Under overload a shard confirms less than it can](overload-lowers-what-a-shard-confirms.md)
- [Verify refused a folder of backups if one was split](verify-refused-a-folder-of-several-jobs.md)
- [Waiting deletions made an export take up to 62 times as long](waiting-deletions-slowed-exports.md)
- [When 2,000 senders began at once on a new tree, some got 503](a-cold-start-refused-some-senders.md)
- [While a leaf was added, the status invented shards without a quorum](the-status-invents-a-lost-quorum.md)
- [With shards by name, the probe for a cutoff asked one shard or none](the-probe-for-a-cutoff-asked-one-shard.md)
- [With TLS, a cancelled export held its memory for 5.5 s](cancellation-took-five-seconds-with-tls.md)
- [Writes and small queries slow down beside many exporting servers](writes-slow-down-beside-many-exporting-servers.md)

### Flaky tests

- [A cached result let a mutant pass](a-cached-test-let-a-mutant-pass.md)
- [A fuzz target asked Prometheus what it cannot answer](a-fuzz-target-asked-prometheus-what-it-cannot-answer.md)
- [A mutant of small grants escaped by chance](a-mutant-of-small-grants-escaped-by-chance.md)
- [A mutant of the scrub was caught only by chance](a-mutant-of-the-scrub-was-caught-by-chance.md)
- [A server that a test had frozen answered it](a-frozen-server-answered-a-test.md)
- [A spare that lost its trial was tried again at once, and a test failed now and then](a-lost-trial-is-repeated-at-once.md)
- [A stopped cluster lost its ports to a new one](a-stopped-cluster-loses-its-ports.md)
- [A storage node kept 64 KiB after one schedule of the tree](a-storage-node-kept-memory-after-a-schedule.md)
- [A test changed a limit under a running queue](a-test-changed-a-limit-under-a-running-queue.md)
- [A test of a copy from VictoriaMetrics met that program's cache](a-test-of-a-copy-met-its-sources-cache.md)
- [A test of cancellation mostly timed its own probes](timing-a-cancellation-timed-the-probes.md)
- [A test of crowds depended on who answered first](a-test-of-crowds-depended-on-who-answered-first.md)
- [A test of recorded jobs failed once they were twelve hours old](a-test-of-recorded-jobs-aged.md)
- [A test of the heap failed under the race detector](a-test-of-the-heap-failed-under-the-race-detector.md)
- [A test of the status waited for a state that passes](a-status-test-waited-for-a-passing-state.md)
- [A test raced the finding of damage](a-test-raced-the-finding-of-damage.md)
- [A test sent frames without credit](a-test-sent-frames-without-credit.md)
- [A test took a won race for a dead node](a-test-took-a-won-race-for-a-dead-node.md)
- [A test took all memory before a call had ended](a-test-took-the-memory-before-a-call-had-ended.md)
- [A test took any answer for a saved draft](a-test-took-any-answer-for-a-saved-draft.md)
- [A test's retry crossed the end of an idle connection](a-retry-crossed-the-end-of-an-idle-connection.md)
- [An expected failure passed by chance](an-expected-failure-passed-by-chance.md)
- [Checks of cancellation were eased, or timed the machine](tests-of-cancellation-were-eased-or-timed-the-machine.md)
- [Mutants were caught by chance](mutants-were-caught-by-chance.md)
- [Tests depended on the machine's speed and on the hour](tests-depended-on-the-machines-speed-and-the-hour.md)
- [Tests failed by chance on a busy machine](tests-failed-by-chance-on-a-busy-machine.md)
- [Tests of cancellation took the replicas' comparison for a query's memory](tests-of-cancellation-met-the-replicas-comparison.md)
- [Tests read what other goroutines owned](tests-read-what-other-goroutines-owned.md)
- [The benchmark mistook the form of a peer's block](the-benchmark-mistook-the-form-of-a-peers-block.md)
- [The checker summed beyond its record](the-checker-summed-beyond-its-record.md)
- [The checker took a restore's question for a violation](the-checker-took-a-restores-question-for-a-violation.md)
- [The proxy that tests the checker hardly ever lied about PromQL](the-lying-proxy-rarely-lied.md)
- [The simulated operator ignored a forked map](the-simulated-operator-ignored-a-forked-map.md)
- [The status blamed a closed connection for a frozen node](the-status-blamed-a-closed-connection-for-a-frozen-node.md)
- [The store's model test forgot that a replay was inexact](the-store-model-forgot-an-inexact-replay.md)
- [The test of a crowd waited for a client that had been dropped](a-crowds-test-waited-for-a-dropped-client.md)
- [The test of rented links failed by chance](a-test-of-rented-links-fails-by-chance.md)
- [The tests of stripes needed a fast machine](the-tests-of-stripes-needed-a-fast-machine.md)
- [The tests of stuck stripes raced the clock](the-tests-of-stuck-stripes-raced-the-clock.md)
- [The tests' stopwatch missed waits for a core](the-tests-stopwatch-missed-waits-for-a-core.md)
- [The warning that names `--colocate` came only by chance](the-colocate-warning-came-by-chance.md)
- [Three of CI's own checks failed by chance](three-checks-of-ci-failed-by-chance.md)
