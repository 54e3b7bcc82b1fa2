# A byte order mark hid a line, and one byte of text lost another

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** The first line of a file from Windows got 204, and went to a series whose name only looked right. A line with a text field in Latin-1 lost all its numbers, also with `ignore_text=true`.

**Cause.** The mark became a part of the measurement. InfluxData's parser checks that text is UTF-8, and any error refused the whole line.

**Fix.** A mark at the start of any line is passed over, since files get joined. In a line that is not UTF-8, the text is blanked before the parser sees it. Names in another encoding are still refused.

**Test.** `TestScript` in `internal/format/gateway/influx`.
