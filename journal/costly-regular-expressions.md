# Costly regular expressions

## The problem

`(?:[a-z]?.?){600}[0-9]` is within every limit, and takes about a millisecond on a value of 60 letters. The store tried it on all the values of a
group of 32,768 series inside one call, holding the scan's lock. On 30,000 values, all three replicas worked for 17 to 34 s after the client had left.
Sealing waits for that lock, so small nodes also stopped taking writes. And one match has no useful bound: 16,000 instructions on a 30 KiB value are 500 million steps.

## Options

| Option | Why not |
|---|---|
| Refuse such expressions | The cost depends on the data. Fifty alternatives like `.*substation-00007/feeder-9[0-9]+/.*` are a fair query, and took as long on 700,000 series. |
| Check the context in each of the store's loops | It ends the work, but a query that is not cancelled still holds the lock. Every new loop must remember it. It does not end a single match. |
| Make the evaluation of postings resumable | Each seal replaces the view and would restart it, so a slow group might never finish. |
| Match costly expressions only above the store | It reads every series even where a label has ten values, and lists of labels have no keys to match above the store. |

## The choice

The matcher, which every loop has to call, now both ends cancelled work and limits the time under the lock.

- `Filter.WithContext` makes regular expressions match nothing once the context has ended, so any loop over them ends quickly. The one caller checks the
  context before it trusts a record or the end of the stream. A long match reads its value through `regexp.MatchReader`, from a reader that ends with the context.
- A `Prefilter` matches exactly for 50 ms, and then accepts every value untried. The store confirms each series after it has released its lock, and reports progress for those that fail.
  So postings still serve every cheap query, and a costly one pays by reading one piece of some series that it does not want.

The generator of synthetic series has no lock. It counts each match as more work the larger the compiled expression is, and so reports progress as often as before.

A long match also tells the stream's parent that the node is working, so that no spare is raced against it.

## Fifty alternatives

Prometheus looks for a pattern's literal text before it runs the program, but not for the texts of alternatives. The matcher now does. On 700,000 stored series with distinct values of 55 bytes
(one shard, 256 MiB a node, a shared 32-core machine), fifty alternatives like the one above took 59 s before, 71 s with the prefilter alone, and 1.34 to 1.36 s with this search. All gave the same trailer.
Three cheaper selectors on the same data, five alternating runs each, took as long as before within the noise: medians of 0.60, 0.19 and 0.28 s against 0.57, 0.18 and 0.27.

## Memory

The first estimate of a compiled expression's size followed the syntax tree through the rules of both package regexp and Prometheus's optimiser. It now charges the compiled
program a flat number of bytes for each instruction, each entry of a short program's table, and each choice. A test compares them with the heap for 30 expressions.
The new estimate errs further on the high side. A list of 9,000 names in parentheses holds 3.4 MB and is charged 59 MB, where the old model charged about 16 MB. Plain lists, without parentheses, are charged as before.
