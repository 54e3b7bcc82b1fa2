# A CSV export that was cut at the end of a line was imported as whole

**Class:** wrong answer. **State:** fixed.

**Found by** a model that listed the faults which the manual admitted, and reproduced them.

**How it showed.** In `sluice export --format csv | sluice import -`, the root was killed, and the import exited with 0 after 142,000 of 6,000,000 samples. A cut copy without its manifest gave 3,500 of 10,000.

**Cause.** A CSV export's trailer is in its manifest. Without one, import took the file for any other table.

**Fix.** Import knows an export by its header, whose names other programs write without quotes, and wants the manifest or `--unchecked`. It says so at once, before it reads the rest of a pipe.
The price is that a whole CSV export needs that flag too, if it came from standard output or lost its manifest. Two other ways were weighed and not built.
A last line as an end mark would be a row to every other reader. A broken last line from a failing export would not cover a killed client, or a cut copy.

Another program's CSV file has no mark of its end, and nothing can show that it was cut at the end of a line.

**Test.** `TestACSVExportNeedsItsManifest` in `internal/transfer/upload`, and `TestACSVExportCutInAPipeIsRefused` in `internal/dev/e2e/planners`.
