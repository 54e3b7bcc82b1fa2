# A folder means its contents

**Problem.** Import had two ways in. Named files were opened one by one: exports were verified, and backups put in order. A folder was walked by rules of its own, and read as one table.
So `import night` differed from `import night/*`, and mostly with exit 0. On small made-up inputs it:

- saved 4 of 5 samples of an export that lacked a part;
- brought back a sample that a later backup showed as deleted;
- took the rows of an unfinished export;
- saved 1 of 3 samples, since it left out files that end in `.tsv` or in nothing;
- could not read a folder or a bucket's prefix of `native` backups at all.

The other way lost something too: named one by one, the files of `feeder=north` and `feeder=south` became one series.

| Option | Why not, or why |
|---|---|
| Teach the walk about manifests and more endings | Mends these five, and leaves two ways to drift apart. |
| Refuse folders | A shell cannot list a bucket, and a large table exceeds the length of a command. |
| **Expand every argument to files and exports first** | Chosen. `files.Find` is the only code that walks, for `verify` too, and nothing after it knows how a file was named. |

Nothing is left out without a word. Hidden names and schedulers' markers are passed over by name, an unfinished export is refused, and any other file must be data.
A `NAME=VALUE` folder gives its column wherever it stands in the path, since otherwise the result would depend on where the argument ends.

**The price.** Each file gets its own inference. A dry run of 20,000 CSV files of ten rows took 7.0 s where it had taken 4.3 (one run each, on a busy machine).
One file's clear date no longer settles the order of day and month for the next, so such a folder may need `--date-order`.
And a file with one meter may not show that its number is a label, so import stops if a column is a label in one file and holds readings in another.
