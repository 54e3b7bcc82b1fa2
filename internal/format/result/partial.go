package result

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// These headers of Prometheus's API list shards with commas. A long answer has those that were known at its start,
// and repeats the whole lists as HTTP trailers. Proxies drop trailers, so only the warnings in the body are sure to have all.
const (
	MissingShardsHeader     = "X-Sluice-Missing-Shards"
	UnconfirmedShardsHeader = "X-Sluice-Unconfirmed-Shards"
)

// Clients know a partial answer by these words, so they must not change.
const (
	missingOpening     = "the answer is partial: it lacks the shards "
	unconfirmedOpening = "the shards "
	unconfirmedMiddle  = " have no quorum, so their part of the answer is unconfirmed: "
)

// PartialWarnings returns the warnings of an answer of Prometheus's API that lacks some of the cluster's shards,
// or has read some from one replica.
func PartialWarnings(missing, unconfirmed []int, shardCount int) (warnings []string) {
	name := func(shards []int) string { return fmt.Sprintf("%s (of %d)", JoinShards(shards, ", "), shardCount) }
	if len(missing) > 0 {
		warnings = append(warnings, missingOpening+name(missing)+", which have no quorum")
	}
	if len(unconfirmed) > 0 {
		warnings = append(warnings, unconfirmedOpening+name(unconfirmed)+unconfirmedMiddle+
			"it may lack later writes, and show samples that were since deleted or replaced")
	}
	return warnings
}

// SaysPartial reports whether a warning is one of PartialWarnings.
func SaysPartial(warning string) bool {
	return strings.HasPrefix(warning, missingOpening) ||
		strings.HasPrefix(warning, unconfirmedOpening) && strings.Contains(warning, unconfirmedMiddle)
}

// JoinShards lists shards in ascending order.
func JoinShards(shards []int, separator string) string {
	var numbers []string
	for _, shard := range slices.Sorted(slices.Values(shards)) {
		numbers = append(numbers, strconv.Itoa(shard))
	}
	return strings.Join(numbers, separator)
}
