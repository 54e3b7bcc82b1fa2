# Testing each fix

**Problem.** Independent testers (models) had made the seventh release lose writes, answer wrongly and crash. Each fix came with a test that fails without it, and passed the script that had first shown its bug. We wanted to know whether that is enough.

**It is not.** Each group of fixes went to a new tester, who had 15 to 30 minutes, the change, and the real programs. Every one of them found something.

| Fixes | The first tester's finds | The second's, in the fixes of those |
|---|---|---|
| Edits, and the record of confirmed writes | 5 | 5 |
| Scopes, import's checks, gateways, excerpts and exports | 8 | 2 |
| Import's reading of tables | 7 | 1 |
| Memory | 2 | 1, in a neighbouring fix |
| Overrides, notaries and copies of a cluster | 2 | None; only read |
| Overrides of damage | 1 | 1 |
| The return to copies | 3 | Not tried |

About half of the finds were new with a fix. Three kinds came back:

- **The same mistake in the mirror.** The fix for [a field that an older release drops](bugs/an-edge-passed-for-its-whole-day.md) dropped that field itself.
- **A guess in place of a guess.** Import's checks for totals and for computed values swung between refusing ordinary files and misreading odd ones, three times each. The one change that held asks for a fact: `--replace` now needs a stated zone.
- **A new refusal behind a proxy.** A server that refused writes, and tickets that expired, were right for a client that talks to one root. Behind the manual's nginx and HAProxy they stopped sound work.

One fix was undone: a node's own word cannot tell [a move to a new address](bugs/an-added-node-could-not-change-its-address.md) from a second process of its name.

## The record

| Code | Runs | Requests | Faults | Falsified records refused | Broken |
|---|---|---|---|---|---|
| Before the fixes | 7 | 158,142 | 118 | 235 of 235 | A late edit erased a write. |
| After the first fix of edits | 4 | 54,072 | 52 | 125 of 125 | Two known bugs, once each: [old disks beside an absent server](bugs/a-loss-that-nobody-remembers.md), and [slow cancellation](bugs/cancellation-and-memory-have-remaining-gaps.md). |

One of the four later runs also raised an alarm about a late deletion. Its tester repeated the case by hand, saw the write survive, and judged the checker too strict: the deletion had landed while that write was held back. The record has not been repeated since the later fixes.

## What else failed

- **A change of timing deals the simulations new schedules.** One of them then met [a fork of the map](bugs/the-simulated-operator-ignored-a-forked-map.md) that no earlier run had.
- **A new test that had passed for its author** failed in half of its runs, and showed [a real bug](epochs-of-the-layout.md). One passing run of a test of faults says little.
- **Costs were measured on an overloaded machine,** and many not at all. None has the three turns against cb4f9845 on quiet cores that a figure in the manual needs.
