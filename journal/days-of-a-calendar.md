# Steps that follow a calendar

## The problem

`--start 2026-10-01 --end 2026-10-31 --tz Europe/Oslo --step 1d --agg count` gave 32 days, and from the 25th on each began at 23:00. The zone only chose the range's ends. Steps were all 24 hours long,
and every operator relied on that: it worked out a step's time by multiplying its number. The steps of a query are called its *grid*.

## Where the days are made

| Option | Verdict |
|---|---|
| The client asks once for each stretch between changes of the clocks | Each series would come several times, out of order, and there would be no one trailer. HTTP clients would gain nothing. |
| The root lists every step's time in the plan | `--all-time` has 3.6 million days. |
| The root lists the zone's changes in the plan | No node needs the zone, but all time has 16,000 changes, for each grid of each stage. |
| **A grid names its zone, and works out a step's time when asked** | Built. A day has tens to thousands of samples, so a few look-ups of the zone for each step cost nothing that shows. |

A leaf of the second release refuses a plan with a zone, as it does any unknown field, and its parent tries a spare. But its root would ignore the parameter `tz`, and answer with the old days. So a response now says that
its server knows `tz` and `lookback_delta`, and a client that needs them takes no other.

`time.Date` may pick either side of an hour that comes twice or never. So `calendar` finds the first instant itself, and is tested against a loop that watches the date change, in zones that skip or repeat midnight.

## What `[1d]` means

With steps at local midnights and a range of 24 hours, the long day loses an hour and the short day counts one twice. Nobody who asks for daily energy wants that. So on such a grid, ranges and offsets of whole days are days of the calendar too.

A PromQL range includes its end and not its start, and ends at its step. The manual's own example, `avg_over_time(m[1h])` for a `--day`, therefore covered 23:00 to 23:00. We considered letting `--agg` go on top of `--query`, with
the query run each minute. That hides a second step from the user. `offset (1ms - 1d)` does the job in plain PromQL, so an offset still counts as whole days if it is off by that one millisecond.
