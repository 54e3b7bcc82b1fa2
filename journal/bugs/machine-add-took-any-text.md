# Machine add took any text

**Class:** crash. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A rack's name of 100 KB killed a root, and `../up` passed for a host.

**Cause.** Neither was checked, and the map repeats both for each node.

**Fix.** Sizes are bounded, and a host must be a name or an address.

**Test.** `TestAMachinesTextsAreChecked`.
