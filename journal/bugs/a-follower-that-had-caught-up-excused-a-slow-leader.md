# A follower that had just caught up excused a slow leader

**Class:** promise. **State:** fixed.

**Found by** a model that put [one fault at a time on one of three machines](../one-machine-seven-faults.md).

**How it showed.** A leader's link is cut to 500 or 256 kbit/s, some seconds after a follower has caught up from a fault of its own. Writes waited 3.0 to 5.5 s, where they usually wait one.

**Cause.** It takes both followers to depose a leader, and a follower allows a ping as long as its own store has lately made an entry wait, since that is a sign of overload.
Catching up makes entries wait for a second or two as well, and that peak halves only in 10 s.

**Fix.** A follower's own wait counts for at most four times the leader's. Both apply the same entries, so an overload shows in both.

**Test.** The second case in `internal/storage/replica/leadership/testdata/slow_link`.
