# Times under a zone that import did not list were read as UTC

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently, as a lead.

**How it showed.** Times under `Time (WAT)` or `Time (WIB)` were saved as UTC, one and seven hours late, with exit 0 and a note.

**Cause.** A name gave a zone only if it had one of a list of abbreviations.

**Fix.** A name that ends in three or four capitals with a final T, in brackets or after a word in lower case, also asks for `--tz`. The list has more of the rest. To add all of them would stop names with `west`, `cat` or `art` in them.

**Test.** `TestOnlyWhatIsSpeltLikeAZoneNeedsTheFlag` in `internal/format/mapping`.
