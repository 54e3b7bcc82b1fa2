# Two placers overtook each other in step

**Class:** hang. **State:** fixed.

**Found by** `TestAnOperatorKeepsOneLineOfAForkedMap`, which still failed in 5 of 2,200 runs after [its first cause](a-silence-that-nobody-had-observed-counted-as-long.md) was gone.

**How it showed.** A change of the map ended with "a later round has begun".

**Cause.** A round that is overtaken waits for a random time, which was then cut to two seconds. Beside silent nodes a round itself takes two seconds, so nearly every draw was cut.
Two rivals then waited equally long, and each began again just as the other was about to finish. Traces show that for over 20 s.

**What is left.** Three of those five runs failed in the operator's rebuild, with the same message, and 2 of 3,000 still do. No trace of one was caught.
A lead: if the kept line loses sight of the other, its quick rounds would overtake every forced one.
We first blamed the round that settles a forced one. A scripted case passed without that fix: a forced round needs no settling.

**Fix.** The pause is the length of the failed round, plus a random part whose range is bounded, and not its result.

**Test.** `TestRivalsWithSlowRoundsLetEachOtherFinish` in `internal/storage/placer`. In a simulation of two such rivals, 4 of 200 runs failed before and none after.

**Cost.** From its second failure on, a round waits one round's length more.
