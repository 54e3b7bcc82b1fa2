# The warning that names `--colocate` came only by chance

**Class:** flaky test. **State:** fixed.

**Found by** the test suite.

**How it showed.** A test exported a scattered 8% of 100,000 series again and again, and waited two minutes for a warning that storage reads many times the size of the export. It passed in some runs, and on a busy machine not at all. The exports were right.

**Cause.** The warning needed 64 MiB of reads in vain, summed over the scans as they ended. A build that printed the sum gave 0 to 53 MB for the same export of the same layout, in 16 exports.
So the figure described the run, and not the layout. By reading, a scan that is opened again reads and counts its pages again, and one whose end nobody waits for counts nothing.
The whole store of the test was only 69 MB, so the test passed when enough was read twice. The first guess, that seals fell differently from run to run, was wrong: all eight stores had the same four files.

**Fix.** The warning is taken out, with its counters in the store and its message between nodes. No release had it, and it was only advice on speed, which [the nightly job's page](../../docs/nightly.md) still gives.
A larger store would have steadied the test, and left users with a warning that comes on some nights.

**Test.** None is left, since the code is gone.
