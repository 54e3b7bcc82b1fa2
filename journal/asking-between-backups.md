# Asking between backups

## The problem

A backup's run writes its manifest, and then publishes it by a conditional write of `catalog.json`. A finished manifest that the catalog does not list therefore has one of two pasts:

- Its run gave way to a newer one. Nobody was told of a backup, and `--keep` may have removed its files.
- It was published, and an older copy of the catalog has since been put back. Somebody relies on it.

Today's program catches up to later manifests before it takes a number, so it hides none. Release cbf88cf3 went on from the older copy's number, and the backups that it hid are still in buckets. Three fixes in a row [tried to tell](bugs/an-old-program-passes-over-hidden-backups.md) the two pasts apart by numbers and times. Each left a case in which `--as-of` gave the wrong backup with status 0, or `--keep` removed a young one.

The last case cannot be decided. Run 2 finished at 10:01, and run 3 at 10:00. Either run 2 gave way to run 3, or it was made from an older catalog and supersedes run 3. A manifest of cbf88cf3 does not record when its run began, so the bucket is the same in both.

## Options

| Option | Why not |
|---|---|
| A new version of the catalog, which cbf88cf3 refuses | An older copy brings the old version back, and the hidden backups exist already. |
| List every finished manifest | A run that gave way would be restored in place of the newer backup. |
| List none | That was the first bug. |
| Store the hidden ones in the catalog | Holders, gaps and `--keep` rely on numbers that rise with time and come once. |
| Ask | Chosen. |

## The rule

A finished manifest is doubtful if the catalog neither lists it nor can catch up to it, and the recorded times do not prove that its run gave way.

A restore stops if a doubtful manifest within `--as-of` is not before its choice by both number and time. `--backup NAME` decides. `--keep` judges a doubtful backup as it does a listed one, by its age, holds, gaps and a sound successor. But a doubtful one is never another's successor, or a backup that was never published could retire one that was.

The first design knew one proof of giving way: a newer run finished while this one ran. That covers a run that was paused. It misses the commonest overlap, in which a run is overtaken in its last second and the newer one finishes after it. Each such overlap would have left a question for as long as `--keep`. So there is a second proof: the catalog lists a newer run that was under way when this one finished. That run's catalog would list this one, had it been published.

## What it costs

- A question, where cbf88cf3 has hidden backups. Sound use leaves one only if a run is overtaken as it ends and the newer run then fails, or if `--keep` is killed between the catalog and the manifests. Only an `--as-of` in that stretch asks.
- A restore needs the right to list, or a backup's name. Before, it silently took the catalog's latest.
- A restore lists the manifests once, where it did so twice. It reads the same objects. Twenty dry runs on a folder of 300 backups took 0.57 to 0.63 s of CPU, against 0.57 to 0.65 s before, in three turns on a busy machine.
