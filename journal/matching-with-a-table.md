# Matching with a table

## The problem

A deletion's selectors are tried inside `Apply`, on each series of a late or repeated write, and nothing can interrupt that. Prometheus's matcher gave no bound on it:
it backtracks over nested `.*literal(group)`, and its compilation is quadratic in some texts. Even in linear time, 500 names in one case-insensitive pattern
stopped a shard's writes for 31 s when 19,500 late readings came.

## Options

None but the last was built, so the others have no figures of their own.

| Option | Why not |
|---|---|
| Package `regexp` alone | It ends the backtracking. But the 500 names already ran there, so writes would still stop. It takes only text, so removing groups means printing the tree, which folds each wide class letter by letter. With groups kept, every thread holds a copy of all of them. |
| Refuse deletions over some number of instructions | 500 names are about 6,000 instructions, and are a fair request. |
| The leader resolves a deletion to series numbers, and logs a bitmap | Apply would test a bit. But it is a new kind of tombstone for purges, mends and snapshots, series that arrive between resolving and applying need a rule, and stored deletions and queries gain nothing. |
| A lazy DFA with a cache, as in RE2 | It is fast on average, has no bound that a leader could check, and needs a lock or a copy for each reader. |
| **A whole DFA, built within a budget** | Chosen. |

## The choice

A pattern is a list, a DFA or an NFA (`internal/model/selector`).

- A list of values, escaped or not, is split and sorted. It is never parsed.
- Any other pattern is parsed by `regexp/syntax`, and compiled to its program. The subset construction then runs until it ends, or has used up memory and steps in proportion to the text.
- If it does not end, matches follow the program's threads. That is linear and can be interrupted. A leader refuses such a pattern in a deletion beyond 32 instructions.

Four things were needed for lists of names to fit the budget:

| Step | Without it |
|---|---|
| Alternatives share their beginnings, `.*` and `\b` included | Each state has a thread for every name. 500 names between `\b` did not fit until that was shared too. |
| A thread that reaches a final `.*` ends the match | Each set of names that has been seen is a state. `.+name.+` for 500 names did not fit until the step into that loop ended it too. |
| Characters that no instruction tells apart share a column | Ignoring case doubles the columns. |
| Rows share chunks of eight columns | 500 Chinese names have hundreds of columns, nearly all the same in each row. |

`TestWhatUsersBringTakesOneStepForEachCharacter` lists what fits, up to 10,000 names that ignore case. `.*7.{20}` does not: it needs two million states.

With the table, the live sender beside those 19,500 late readings waited 0.9 s at most (one shard, nodes of 2 GiB, a busy machine).

## What it costs

About 600 lines that a library had. They are checked against package `regexp` on 20,000 random patterns. Each scan builds its table anew, so
one filter may spend 64 million steps on that. The speed of ordinary queries was not measured again.
