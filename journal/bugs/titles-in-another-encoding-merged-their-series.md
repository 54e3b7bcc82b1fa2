# Titles in another encoding merged their series

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two files in windows-1252 had the titles `Substation Høvik` and `Substation Håvik`. Both were saved as `substation="H?vik"`, with exit status 0. Two titles in windows-1251 both read `? ?`, so nothing asked.

**Cause.** Bytes that are not UTF-8 were replaced before titles were compared or matched. So it was with footers and unsaved header text, and with every cell under `--encoding utf-8`.

**Fix.** No byte is replaced. Titles are compared as they are. Import asks for `--encoding` if a label or a draft would take such bytes, or if a pattern does not fit them.

**Test.** `TestTitlesInAnotherEncodingDiffer` in `internal/importer`, and `TestATitlesPatternTakesLabelsOrRefuses` in `internal/importer/mapping`.
