# One state machine for spares

This keeps the rules of [switching where the merge runs dry](switching-where-the-merge-runs-dry.md) and [telling slow from busy](telling-slow-from-busy.md), and changes their form.

## The problem

Replacing a node was implicit state in five types, among timers and streams. Its rules could be tested only through the whole simulated tree, which is forgiving:
with 14 tuning mechanisms turned off at once, one subtest noticed.

## The design

`hedge.Machine` takes events with their times, and has five named states. It reads no clock and opens nothing.

| How it tells its caller what to do | Verdict |
|---|---|
| A list of commands, as Raft's `Ready` | The caller and the machine both track which streams are open, and can disagree. Not built. |
| **It names the primary and the spare, and the caller opens and closes streams to match** | Promoting a spare, dropping a loser and retrying are all one function of 20 lines. |

The rules and their constants were carried over as they were, since each had come from a measured failure. The simulation passed on the first run, with its limits unchanged.
A case in a script takes about five lines, and all the scripts run in 0.05 s.

We had expected the machine to be much shorter than the code that it replaced. It is not: with its caller it is about as long, since the rules are the same and now have room for their reasons.

## A node at work

A leaf that evaluates an aggregate may work for seconds with nothing to send. It used to count as stuck after a second. A spare then began the same work, and if that sent anything first, the work so far was thrown away.

| Option | Verdict |
|---|---|
| Send empty frames as heartbeats | A frame is a delivery, so a spare's first heartbeat would win the race against a primary that is nearly done. Frames also need credit. |
| Longer timeouts for such queries | A hung disk would then hold them as long. |
| **A count of work in the answer to a probe** | It costs no message, and a parent that sees a child's count rise raises its own. Chosen. |

Only work that cannot be resumed midway counts. A scan that skips series reports its position, so a spare can take over from there. If that counted too, a slow disk under a sparse selector would never be replaced.
Nor is a node's speed measured while it sends only such positions, since they come at a fixed interval however fast it is.

In the simulation, a scan that works for 5 s below three tiers now causes no race. It caused 7 without the count, and 3 if the tiers did not pass it up.
