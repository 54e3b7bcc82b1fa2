Replaced by [Import sorts before it sends](import-sorts-before-it-sends.md).

# Import reads everything first

The cluster never changes a saved value. So a misread import is worse here than in most databases: `1,234` taken for 1234, or 1 February taken for 2 January, can't be put right by importing again.

| Option | Why not, or why |
|---|---|
| Send rows as they are read, and stop at a bad one | One pass. But a damaged export is found only at its trailer, with everything sent, and an ambiguous first row can't wait for a clear later one. Kept for pipes, where there is no choice. |
| Guess the dialect from the first rows | A month of meter readings begins with twelve days of ambiguous dates. |
| Skip bad rows and list them | A zero exit status would no longer mean that the file is in. |
| **Read the file to its end, then send** | Twice the reading. A bad file saves nothing, and any row may settle the decimal mark or the order of dates. |

Three things are assumed, each said in the docs: a time without a zone is UTC, as everywhere else in Sluice; `1.234` in a comma-separated file has a decimal point; and `03.01.2027` has the day first.

A Unix time's unit is taken from its size only between 1980 and 2100, where no two units overlap, and must then hold for the whole file. That is what catches one row in milliseconds among seconds.

We ran the reader on 195 generated variants of three small files (other delimiters, encodings, titles, and spellings of dates and numbers). No time or value was misread. Three gave other
labels without a word: a column of remarks became a label, twice, and so did `__NAME__`. The import now says which columns it takes for labels, and knows `__name__` in any case.
