# Sums that ignore the tree

A trailer's checksum covers every bit of every point. If a sum depends on the order of its terms, then it depends on which leaf died, and a resumed export cannot be compared with anything.

Measured on 1,920 sums of 75,000 terms, split into partials at random:

| Accumulator | ns a term | Sums with a wrong bit: decimals / 6 decades / 200 decades |
|---|---|---|
| Plain | 0.35 | 1,755 / 1,877 / 1,810 |
| Prometheus's compensated sum, each partial rounded to one float | 2.3 | 134 / 781 / 887 |
| Two floats, and a fallback when they lose a bit | 2.0 | 0 / 0 / 0 |
| A fixed-point number of 544 bytes | 3.3 | |
| `math/big` | 95 to 199 | |

A binned sum was ruled out: it gives 0 for `2 + 8 + 1e100 - 1e100`, and Prometheus's tests demand 10.

The fallback was first meant to be the wide fixed-point number. That would have needed its own wire form, and twice the width for the squares of `stddev`, which need it on nearly every term.
Instead the two floats go on as a cascade: what the second loses goes to a third column, and so on. A partial is then only ever a list of float columns, and merging is adding each as a term.
Terms that could overflow, and squares that could underflow, are scaled by a power of two into cascades of their own. `math/big` is used once for each finished point, and only where a third column has something.

The variance is (n Σx² − (Σx)²) / n², which is unstable in floats and right in exact numbers.

Cells, the partial results that go up the tree, carry raw floats and not chunks. Averages and rates hardly compress, and the root, which reads every cell, saves the decoding.
