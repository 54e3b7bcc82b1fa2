# Any column of cells like `+00:05` was taken for the zone

**Class:** wrong answer. **State:** fixed.

**Found by** a model that read the code for unchecked guesses.

**How it showed.** A column of clock errors beside local times moved each reading by its cell.

**Cause.** The spelling alone decided.

**Fix.** The cells must be offsets that a zone can have, in every row, and the name must not speak of a delay. Among several such columns, one whose name speaks of a zone wins. The others are named as not read.

**Test.** `TestOnlyOffsetsOfZonesAreTakenForOne` in `internal/format/mapping`.
