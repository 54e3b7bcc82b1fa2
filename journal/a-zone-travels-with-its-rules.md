# A zone travels with its rules

One result must follow one calendar, but a zone's name means [other rules in other releases of tzdata](bugs/nodes-with-different-tzdata-mix-calendars.md).

| Option | Verdict |
|---|---|
| Use only the tzdata in the binary | Releases still differ, and a change of the law would need a new release. |
| Send a hash, and refuse where it differs | Right, but queries fail for as long as machines differ, and a planner's laptop always may. |
| Send the changes within the query's range | Small, but `@`, offsets and subqueries reach beyond it, and a mistake in that reach would be silent. |
| Send the zone's file | Go does not give it out, and it may come from the binary. |
| **Send all changes** | Chosen. |

The calendar repeats every 400 years, and tzdata lists no single change after 2087, so the changes up to 2500 say everything.
The distances between them recur, so most take one byte. The longest text, of all zones in 2025b and 2025c, has 3,788 bytes. A test compares each zone with Go's own reading of it.

**Who chooses.** The client, since it already turns `--day` into times, and is the only one that sees all of a job's requests. A client with old tzdata therefore gets old days, but the same throughout.
A request without rules gets its root's. The response names them by a digest, with which a script can resume safely. The rules themselves could overflow a proxy's 4 KB for headers.

**Earlier releases** refuse unknown fields in a stage, but ignore what follows its JSON, so the rules go there. Such a server goes on using its own tzdata.
Making it refuse would stop every query with a zone in every upgrade. Evaluating on the root instead would take all raw samples through it. Neither seemed worth it, as an upgrade can hold tzdata still.
