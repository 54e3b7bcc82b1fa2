# A manifest on a full disk

Files leave a store with a new manifest, so a full disk must still take one. The store used to remove a reserve file, write the manifest, and make the reserve again.
[That fails](bugs/a-deletion-freed-nothing-on-a-full-xfs.md) where creating a file takes more than the reserve, and wherever another program takes the space in between.

## The swap

The reserve is two files, each large enough for a manifest. If the usual write finds the disk full, the store:

1. syncs the folder, so that no crash can undo the last swap, and make the file that is about to be overwritten the manifest again;
2. writes the manifest over one of the two, in place, and syncs it;
3. links the present manifest to the other name, unless that has a file at least as large;
4. renames the written file to `MANIFEST`, and syncs the folder.

From the second swap on, two files change places for as long as the disk is full. Nothing is allocated, and the folder never has more names than it had.
Once there is room, both reserve files are made anew, since a former manifest may have the selectors of deletions.

A crash between steps 3 and 4 leaves a reserve file that is the manifest. So a file is overwritten only if its bytes differ from the manifest's.

## The format is the same

A manifest's size says where its second copy begins, and cutting the file would free its space. So each copy is padded, before its checksum, until the manifest fills the file.
No release reads past the end of the JSON. The padding is random, so two files with the same manifest still differ.

## What still lends

The old way remains for a write in place that finds no room: on ZFS, after a snapshot on Btrfs, or for a manifest that has outgrown the files.
A file system without hard links frees the former manifest's space at each swap, and the store takes it again.

`TestACrashInAnySwapLeavesAManifest` fails each operation of five swaps in turn, and cuts the power in the middle of every write.
