# Two moves still stall

**Class:** hang. **State:** open.

**Found by** a developer (a model).

**How it showed.** By reading. A drained node that is cut off from a former peer keeps its disk, and `drain` waits. A spare with room for the layout's note, but not for the next two, exits; another spare then heals the shard.

**Cause.** A disk is emptied only on the word of all three voters, and only the successor's is relayed. The spare treated those two writes as fatal.

**Fix.** Relaying every voter's word failed `TestARetiredDiskIsEmptiedOnlyOnTheWordOfThreeWholeVoters`, and was dropped. That move still stalls. The spare now writes its notes before it ends its run, and stays a spare if they do not fit.

**Test.** `TestADrainedNodeLeavesWithoutALinkToAFormerPeer`, expected to fail. For the spare, `TestASpareWithoutRoomForANoteSaysThatItCanFillNoSeat`.
