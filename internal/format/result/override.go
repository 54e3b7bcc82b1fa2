package result

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// The words of an override's warning, which stand before its shards and between those and its time.
const (
	beforeShards = "an override has accepted a loss on shards ["
	beforeTime   = "], so the result may lack writes and deletions that were saved there before "
)

// WithOverrides returns warnings with one for the overrides, if there are any. They are no failure, since no later query could do better.
func WithOverrides(warnings []string, o stream.Overrides) []string {
	if len(o.Shards) == 0 {
		return warnings
	}
	return WithWarnings(warnings, overrideWarning(o))
}

// NamesLoss reports whether a warning is one of WithOverrides.
func NamesLoss(warning string) bool {
	_, ok := parseOverrides(warning)
	return ok
}

func overrideWarning(o stream.Overrides) string {
	when := "it"
	if o.Last != stream.Undated {
		when = time.UnixMilli(o.Last).UTC().Add(time.Second - time.Millisecond).Format(time.RFC3339)
	}
	return beforeShards + strings.Trim(fmt.Sprint(o.Shards), "[]") + beforeTime + when
}

// parseOverrides reads what overrideWarning writes.
func parseOverrides(warning string) (o stream.Overrides, ok bool) {
	rest, ok := strings.CutPrefix(warning, beforeShards)
	shards, when, _ := strings.Cut(rest, beforeTime)
	for text := range strings.FieldsSeq(shards) {
		shard, err := strconv.Atoi(text)
		o.Shards, ok = append(o.Shards, shard), ok && err == nil
	}
	o.Last = stream.Undated
	if last, err := time.Parse(time.RFC3339, when); err == nil {
		o.Last = last.UnixMilli()
	}
	return o, ok
}
