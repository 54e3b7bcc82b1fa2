# Test a recipe against an answer that it did not give

**Problem.** The planners' page was run from top to bottom in CI, and its three readers had to agree. They did, on 237 kW for the top feeder, where the truth is ten times that.
All three grouped by `timestamp`, and no two meters report in the same millisecond, so each "sum" held one meter. The same kind of test had passed three more wrong recipes:

| Recipe | Its test checked | It missed |
|---|---|---|
| A pair of Prometheus servers | That both copies arrive | `sum` gave 800 kW for 400. |
| Comparing two clusters | That it passes after a copy, and fails before | Two failed exports gave two empty strings, which are equal. The test's `bash -e` hid that. |
| Restoring | Added samples | [Corrected and deleted ones](the-last-backup-decides.md) |

**Rule.** A test takes the recipe's text from the page, and gets the answer elsewhere: from samples whose answer is known by construction, or by plain loops over raw samples.
The data must be able to tell right from nearly right. The planners' meters never report together, and they peak near local midnight, so a query that takes UTC days, or days of 24 hours, puts the peak on the wrong date.

**For the pair of Prometheus servers** we considered four ways to count each meter once:

| Query | Why not |
|---|---|
| `{replica="a"}` | Nothing while that server is down. |
| `max without (replica)` | A dead server's last sample counts for five more minutes, so a load that falls is too high. |
| Dropping one copy on arrival, as Cortex does | Query servers hold no state, and saved samples would be lost in each failover. |
| **The copy with the newer sample,** by `topk` of `timestamp` | Chosen. The test lowers the load after it has killed a server. |

The tutorial counts a moved meter once in the same way. That check runs on the root: a day of 50,000 meters took 10 s on one machine of 32 cores, against 0.7 s for a plain `--match`.

Not run from their pages: the commands that install on a machine as root, and those that only start tests and benchmarks.
